#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/identifiers.h"

namespace waybill::routing {

// Finds the owner of most keys with one or two CPU cache misses, where a tree of whole bounds takes
// ten. It is a static search tree over the eight bytes of each bound that follow the bounds' common
// prefix. See journal/router_steps.md.
class OwnerIndex {
 public:
  // Every bound must lie in [lowest_bound, highest_bound]. `first_owner` has the keys below them.
  OwnerIndex(std::string_view lowest_bound, std::string_view highest_bound, ShardId first_owner);

  // Call it for each further range in key order, then call finish.
  void add_range(std::string_view min, ShardId owner);
  void finish();

  // Returns nullopt if `key` lacks the common prefix, or if its eight bytes are those of a bound.
  std::optional<ShardId> find_owner(std::string_view key) const;

 private:
  static constexpr std::size_t fanout = 16;
  // Sorted, and padded with the highest value.
  struct alignas(128) Node {
    std::array<std::uint64_t, fanout> values;
  };
  using Level = std::vector<Node>;

  static void append_value(Level& level, std::size_t index, std::uint64_t value);
  std::uint64_t extract_value(std::string_view key) const;

  std::string common_prefix_;
  // levels_[0] has a value for each range, and each further level one for each node of the previous
  // level. The last has one node.
  std::vector<Level> levels_;
  // Parallel to the values of levels_[0].
  std::vector<ShardId> owners_;
};

}  // namespace waybill::routing
