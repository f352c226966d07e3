#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "document/key_interval.h"
#include "messages/global_index.h"

namespace waybill::shard {

// Counts the removals of holders that this process has staged, by the value of the entry's first
// field. Several values share a counter.
class RemovalCounters {
 public:
  void record_removal(std::string_view entry_key) {
    counts_.resize(counter_count);
    ++counts_[get_counter_index(entry_key)];
  }

  // Rises with each removal from `intervals`, each of which must have one value of the first field.
  std::uint64_t sum_counts(std::span<const document::KeyInterval> intervals) const {
    if (counts_.empty()) return 0;
    std::uint64_t sum = 0;
    for (const document::KeyInterval& interval : intervals)
      sum += counts_[get_counter_index(interval.min)];
    return sum;
  }

 private:
  static constexpr std::size_t counter_count = 16384;

  static std::size_t get_counter_index(std::string_view entry_key) {
    // The type of `_id`, and the digits of the first field's hash.
    constexpr std::size_t prefix_bytes = 1 + 2 * messages::entry_hash_bytes;
    return compute_checksum(entry_key.substr(0, prefix_bytes)) % counter_count;
  }

  // Empty until the first removal.
  std::vector<std::uint64_t> counts_;
};

}  // namespace waybill::shard
