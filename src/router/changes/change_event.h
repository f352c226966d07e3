#pragma once

#include <optional>
#include <string>

#include "router/changes/change_merger.h"

namespace waybill::router {

// Returns the event of a change as drivers receive it. `current_document` is the fullDocument of an
// update.
std::string build_change_event(const ChangeMerger::Item& item, ValueView current_document = {});
// The event of an update has the current document, or null if there is none.
Task<Result<std::string>> build_event_with_lookup(Context& context, ChangeMerger::Item item);

std::string build_invalidation_event(const ResumeToken& token);

}  // namespace waybill::router
