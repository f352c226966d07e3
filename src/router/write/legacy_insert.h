#pragma once

#include <optional>

#include "router/dispatch/dispatcher.h"
#include "router/write/write_command.h"

namespace waybill::router {

// For an insert whose shard key has a generated value. Returns true if a router of commit b21c06d
// may have sent the command before the upgrade. Its retry records then lie under the keys of the
// derived `_id`s. Returns nullopt if the attempt must be repeated, and records any failure in
// `dispatcher`. Otherwise `view` is unchanged.
Task<std::optional<bool>> detect_legacy_insert(Context& context, Dispatcher& dispatcher,
                                               const CollectionView& view,
                                               const WriteCommand& command);

}  // namespace waybill::router
