#include "storage/store/memtable.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace waybill::storage {
namespace {

// Few distinct bytes, zero among them, give keys that differ only in length or far from their
// start.
std::string draw_key(std::mt19937_64& random) {
  std::string key(1 + random() % 3 * 30, 'k');
  for (std::uint64_t count = random() % 12; count > 0; --count) key += "\0a\xff"[random() % 3];
  return key;
}

TEST(MemtableTest, MatchesAnOrderedMapWithManyPages) {
  for (const std::size_t page_entries : {2, 7, 64}) {
    std::mt19937_64 random(page_entries);
    Memtable memtable(page_entries);
    std::map<std::string, Value> expected;
    for (int step = 0; step < 20'000; ++step) {
      const std::string key = draw_key(random);
      const auto found = expected.find(key);
      ASSERT_EQ(memtable.find(key).value_or(nullptr),
                found == expected.end() ? nullptr : found->second);
      memtable.put(key, expected[key] = make_value(std::to_string(step)), {});
      if (step % 1000 != 0) continue;
      const KeyRange range{key, key + "\xff"};
      std::erase_if(expected, [&](const auto& entry) { return range.contains(entry.first); });
      memtable.remove_range(range);
    }
    const Memtable copy = memtable;
    memtable.free_content({});
    EXPECT_TRUE(memtable.to_engine_batch().entries.empty());
    const EngineBatch batch = copy.to_engine_batch();
    EXPECT_TRUE(
        std::ranges::equal(batch.entries, expected, [](const auto& entry, const auto& pair) {
          return entry.key == pair.first && entry.value == *pair.second;
        }));
  }
}

}  // namespace
}  // namespace waybill::storage
