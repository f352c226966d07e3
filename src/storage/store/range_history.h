#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "storage/types.h"

namespace waybill::storage {

// A union of key ranges. It forgets all of them when they exceed `max_bytes`.
class RangeHistory {
 public:
  explicit RangeHistory(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  void add_range(KeyRange range);
  bool contains(std::string_view key) const;

 private:
  std::size_t max_bytes_;
  std::size_t byte_count_ = 0;
  // The end of each disjoint range by its beginning; empty for no upper bound.
  std::map<std::string, std::string, std::less<>> ends_;
};

}  // namespace waybill::storage
