#include "storage/engine.h"

namespace waybill::storage {

OptionalValues EngineSnapshot::get_many(std::span<const std::string> keys) const {
  OptionalValues values(keys.size());
  for (std::size_t index = 0; index < keys.size(); ++index) {
    Result<Value> value = get(keys[index], ReadMode::blocking, CachePolicy::bypass);
    if (value.ok()) values[index] = *std::move(value);
  }
  return values;
}

}  // namespace waybill::storage
