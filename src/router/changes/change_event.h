#pragma once

#include <optional>
#include <string>

#include "router/changes/change_merger.h"

namespace waybill::router {

// Returns the event of a change as drivers receive it. `current_document` is the fullDocument of an
// update.
std::string build_change_event(const ChangeMerger::Item& item, ValueView current_document = {});
// Returns the current version of the document of `change`. Returns no bytes if it or its
// incarnation is gone, or if it exceeds `max_bytes`.
Task<Result<std::string>> look_up_document(Context& context, const messages::Change& change,
                                           std::optional<std::size_t> max_bytes);

std::string build_invalidation_event(const ResumeToken& token);

}  // namespace waybill::router
