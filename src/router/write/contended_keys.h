#pragma once

#include <array>
#include <string_view>

#include "base/bytes.h"

namespace waybill::router {

// Finds the documents that many clients write at once. Such clients wait for the same commits, so
// their requests come in bursts, which must not queue ahead of other requests. See
// journal/router_neighbours.md.
class ContendedKeys {
 public:
  static constexpr std::size_t max_uncontended_write_count = 32;

  // Returns the counter of the key's writes in progress. A few other keys share it.
  std::size_t& get_write_count(std::string_view key) {
    return write_counts_[compute_checksum(key) % write_counts_.size()];
  }

 private:
  std::array<std::size_t, 4096> write_counts_{};
};

}  // namespace waybill::router
