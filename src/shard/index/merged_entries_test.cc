#include "shard/index/merged_entries.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>
#include <vector>

namespace waybill::shard {
namespace {

using document::Direction;
using document::KeyInterval;

TEST(MergedEntriesTest, VisitsEachMergedEntryOfAnIntervalOnceInOrder) {
  std::set<std::string> stored;
  std::vector<std::string> expected;
  for (int number = 0; number < 3000; ++number) {
    const std::string suffix = fmt::format("{:04}", number);
    // The prefixes have different densities, and "d" is not merged.
    const std::vector<bool> is_stored{number % 7 == 0, number > 2000, number % 3 == 0, true};
    for (std::size_t index = 0; index < is_stored.size(); ++index) {
      if (is_stored[index]) stored.insert(std::array{"a", "bbb", "c", "d"}[index] + suffix);
    }
    if (number >= 100 && number < 2900 && (is_stored[0] || is_stored[1] || is_stored[2]))
      expected.push_back("i/c" + suffix);
  }
  for (const Direction direction : {Direction::ascending, Direction::descending}) {
    const auto read_entries = [&](const KeyInterval& interval, const storage::Visitor& visitor) {
      std::vector entries(stored.lower_bound(interval.min), stored.lower_bound(interval.max));
      if (direction == Direction::descending) std::ranges::reverse(entries);
      for (const std::string& entry : entries) {
        if (!visitor("i/" + entry, "")) break;
      }
      return Status();
    };
    const ScanPlan plan{
        .direction = direction, .common_prefix = "c", .merged_prefixes = {"a", "bbb"}};
    std::vector<std::string> visited;
    const auto add_entry = [&](std::string_view key, std::string_view /*value*/) {
      visited.emplace_back(key);
      return true;
    };
    ASSERT_TRUE(visit_merged_entries(plan, "i/", {"c0100", "c2900"}, read_entries, add_entry).ok());
    if (direction == Direction::descending) std::ranges::reverse(visited);
    EXPECT_EQ(visited, expected);
  }
}

}  // namespace
}  // namespace waybill::shard
