#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <string>

#include "storage/delta.h"
#include "storage/engine.h"

namespace waybill::storage {

// Knows what the values of one memtable share with their versions beneath it, so that its
// write-back can store deltas. It needs no notice of other mutations: what it knows of a key holds
// only for the value that it was last given.
class DeltaTracker {
 public:
  // `delta` has turned the key's current value into `value`. `replaced_value` is the result of
  // Memtable::find before that.
  void record_delta(std::string_view key, const std::optional<Value>& replaced_value,
                    const Value& value, std::string_view delta);
  // Sets the copies of `batch`, which has the memtable's entries. They refer to this object.
  void add_copies(EngineBatch& batch) const;

 private:
  struct Version {
    // Does not keep the bytes of a replaced value.
    std::weak_ptr<const std::string> value;
    CommonSpans copies;
  };

  absl::flat_hash_map<std::string, Version> versions_;
};

}  // namespace waybill::storage
