#include "storage/cache/value_cache.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/bytes.h"

namespace waybill::storage {
namespace {

void put_cold_values(ValueCache& cache, std::string_view prefix, int count) {
  for (int number = 0; number < count; ++number) {
    cache.put(fmt::format("{}{}", prefix, number), make_value(std::string(1000, 'x')));
  }
}

TEST(ValueCacheTest, KeepsAUsedValueWhileManyUnusedOnesPass) {
  ValueCache cache(mebibyte, 1);
  cache.put("hot", make_value("1"));
  ASSERT_TRUE(cache.find("hot"));
  put_cold_values(cache, "cold", 10'000);
  EXPECT_TRUE(cache.find("hot"));
  EXPECT_FALSE(cache.find("cold0"));
  EXPECT_LE(cache.get_byte_count(), mebibyte);
}

TEST(ValueCacheTest, PrefetchesTheEntryOfADeletedKey) {
  ValueCache cache(mebibyte, 1);
  cache.put("deleted", nullptr);
  cache.queue_prefetch("deleted", PrefetchTarget::value);
  cache.run_prefetches();
  EXPECT_EQ(cache.find("deleted"), std::optional(Value()));
}

TEST(ValueCacheTest, KeepsAValueThatReturnsSoonAfterItsEviction) {
  ValueCache cache(mebibyte, 1);
  cache.put("returning", make_value("1"));
  cache.set_capacity(0);
  cache.set_capacity(mebibyte);
  ASSERT_FALSE(cache.find("returning"));
  cache.put("returning", make_value("1"));
  put_cold_values(cache, "cold", 10'000);
  EXPECT_TRUE(cache.find("returning"));
}

TEST(ValueCacheTest, ReusesTheMemoryOfARemovedRangeBeforeItIsFull) {
  ValueCache cache(gibibyte, 4);
  cache.put("kept", make_value("1"));
  put_cold_values(cache, "old", 1000);
  const std::uint64_t byte_count = cache.get_byte_count();
  cache.invalidate_range(make_prefix_range("old"));
  put_cold_values(cache, "new", 1000);
  EXPECT_EQ(cache.get_byte_count(), byte_count);
  EXPECT_TRUE(cache.find("kept"));
  EXPECT_TRUE(cache.find("new0"));
}

TEST(ValueCacheTest, ViewFindsOnlyValuesThatWereCurrentAtItsCreation) {
  ValueCache cache(mebibyte, 4);
  for (const char* key : {"changed", "removed", "unchanged"}) cache.put(key, make_value("old"));
  cache.invalidate_range(make_prefix_range("removed"));
  const ValueCache::View view = cache.create_view();
  cache.put("changed", make_value("new"));
  EXPECT_FALSE(view.find("changed"));
  EXPECT_FALSE(view.find("removed"));
  EXPECT_EQ(*view.find("unchanged").value(), "old");
}

// Like a document, it shares most of its text with the others but has no repetition of its own.
std::string make_similar_value(int number, int version) {
  std::mt19937 random(1);
  std::string value = fmt::format("{}/{}", number, version);
  while (value.size() < 2000) value += std::to_string(random());
  return value;
}

TEST(ValueCacheTest, HoldsMoreUsedValuesThanFitUncompressedAndReturnsTheirNewestVersions) {
  constexpr int key_count = 1500;
  ValueCache cache(mebibyte, 1);
  for (int version = 0; version < 3; ++version) {
    for (int number = 0; number < key_count; ++number) {
      cache.put(std::to_string(number), make_value(make_similar_value(number, version)));
      ASSERT_TRUE(cache.find(std::to_string(number)));
    }
    const ValueCache::View view = cache.create_view();
    for (int number = 0; number < key_count; ++number) {
      const std::string expected = make_similar_value(number, version);
      ASSERT_EQ(*cache.find(std::to_string(number)).value(), expected);
      ASSERT_EQ(*view.find(std::to_string(number)).value(), expected);
    }
    EXPECT_LE(cache.get_byte_count(), mebibyte);
  }
  cache.set_capacity(0);
  EXPECT_EQ(cache.get_byte_count(), 0);
}

TEST(ValueCacheTest, AdoptsTheBlockOfTheCurrentValueOnly) {
  const auto dictionary = std::make_shared<const std::string>(make_similar_value(0, 0));
  const auto compress_value = [&](const Value& value) {
    std::string block(Lz4Encoder::bound_compressed_bytes(value->size()), '\0');
    block.resize(Lz4Encoder(*dictionary).compress_value(*value, block.data()));
    block.shrink_to_fit();
    return make_compressed_value(std::move(block), dictionary, value->size());
  };
  ValueCache cache(mebibyte, 1);
  const Value old_value = make_value(make_similar_value(1, 1));
  const Value new_value = make_value(make_similar_value(1, 2));
  cache.put("key", old_value, /*awaits_block=*/true);
  cache.put("key", new_value, /*awaits_block=*/true);
  cache.adopt_block("key", *old_value, compress_value(old_value));
  EXPECT_EQ(cache.find("key").value(), new_value);
  cache.adopt_block("key", *new_value, compress_value(new_value));
  EXPECT_LT(cache.get_byte_count(), new_value->size());
  EXPECT_EQ(*cache.find("key").value(), *new_value);
}

TEST(ValueCacheTest, KeepsIncompressibleAndAbsentValuesAsTheyAre) {
  ValueCache cache(mebibyte, 1);
  std::mt19937 random(1);
  std::vector<Value> values(40);
  for (std::size_t index = 0; index < values.size(); ++index) {
    std::string bytes(2000, 0);
    std::ranges::generate(bytes, std::ref(random));
    if (index % 4 != 0) values[index] = make_value(std::move(bytes));
    cache.put(std::to_string(index), values[index]);
    ASSERT_TRUE(cache.find(std::to_string(index)));
  }
  put_cold_values(cache, "cold", 10'000);
  for (std::size_t index = 0; index < values.size(); ++index) {
    EXPECT_EQ(cache.find(std::to_string(index)).value(), values[index]);
  }
}

}  // namespace
}  // namespace waybill::storage
