#pragma once

#include <functional>
#include <memory>
#include <string>

#include "config/catalog/catalog.h"
#include "runtime/condition.h"

namespace waybill::config {

// Encodes the deltas and full maps that would take too long for one turn of the loop. It copies the
// ranges in slices, corrects the copy by the changes meanwhile, and serializes it in the
// background.
class LargeDeltaEncoder {
 public:
  struct Encoding {
    // The table's position when the copy was complete, and the catalog's time then.
    routing::RoutingPosition position;
    HybridTime catalog_time{};
    RoutingVersion from_version{};
    std::string bytes;
  };

  LargeDeltaEncoder(Runtime& runtime, const Catalog& catalog,
                    std::function<HybridTime()> get_catalog_time)
      : runtime_(runtime),
        catalog_(catalog),
        get_catalog_time_(std::move(get_catalog_time)),
        mutex_(runtime) {}

  static bool is_large(const RangeMap& ranges, RoutingVersion from_version);

  // As RangeMap::encode_delta_since, for a version of `collection` that is at least the current
  // one. Concurrent calls share an encoding. Returns null if the name gets another table meanwhile.
  Task<std::shared_ptr<const Encoding>> encode_delta(const Collection& collection,
                                                     RoutingVersion from_version);

 private:
  Task<std::shared_ptr<const Encoding>> make_encoding(messages::CollectionReference reference,
                                                      RoutingVersion from_version);

  Runtime& runtime_;
  const Catalog& catalog_;
  std::function<HybridTime()> get_catalog_time_;
  Mutex mutex_;
  std::shared_ptr<const Encoding> last_encoding_;
};

}  // namespace waybill::config
