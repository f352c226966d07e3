#pragma once

#include <optional>
#include <string>

#include "router/changes/change_merger.h"

namespace waybill::router {

// Returns the event of a change as drivers receive it. With `looks_up_updates`, the event of an
// update has the current document, or null if there is none.
Task<Result<std::string>> build_change_event(Context& context, ChangeMerger::Item item,
                                             bool looks_up_updates);

std::string build_invalidation_event(const ResumeToken& token);

}  // namespace waybill::router
