#include "shard/index/entry_sorter.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace waybill::shard {
namespace {

TEST(EntrySorterTest, SortsKeysWithLongCommonPrefixesAndTrailingZeros) {
  EntrySorter sorter;
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    std::mt19937_64 random(seed);
    std::map<std::string, std::string> expected;
    for (int count = 0; count < 300; ++count) {
      std::string key(1 + random() % 4 * 100, 'k');
      for (std::uint64_t size = random() % 16; size > 0; --size) key += char(random() % 3 * 127);
      const auto [entry, is_new] = expected.emplace(key, std::to_string(count));
      if (is_new) sorter.add_entry({entry->first, entry->second});
    }
    sorter.sort_entries();
    for (const auto& [key, value] : expected) {
      const EntrySorter::Entry entry = sorter.take_entry();
      ASSERT_EQ(entry.key, key);
      ASSERT_EQ(entry.value, value);
    }
    ASSERT_TRUE(sorter.empty());
  }
}

}  // namespace
}  // namespace waybill::shard
