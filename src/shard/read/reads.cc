#include "shard/read/reads.h"

#include <algorithm>

#include "shard/ownership/ownership_check.h"
#include "shard/state/overlay.h"

namespace waybill::shard {

bool ReadContext::has_pending_write(const messages::RequestHeader& header,
                                    const KeyAccess& access) {
  const Collection* collection = catalog.find_collection(IncarnationId{header.incarnation()});
  // The ownership check waits for the entry that adds it, and so for all earlier ones.
  if (collection == nullptr) return false;
  const Schema& schema = *collection->schema;
  const auto is_pending = [&](std::string_view key) {
    return overlay.find_value(schema.make_lookup_key(key)).has_value();
  };
  if (!access.keys.empty()) return std::ranges::any_of(access.keys, is_pending);
  KeyInterval bounds;
  if (!access.intervals.empty())
    bounds = {access.intervals.front().min, access.intervals.back().max};
  return !overlay.find_changes(make_interval_range(schema.document_prefix, bounds)).empty();
}

}  // namespace waybill::shard
