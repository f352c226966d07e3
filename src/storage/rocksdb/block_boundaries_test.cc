#include <filesystem>

#include "storage/testing/rocksdb_fixture.h"

namespace waybill::storage {
namespace {

using BlockBoundariesTest = RocksDbStoreTest;

TEST_F(BlockBoundariesTest, KeysWithALongCommonPrefixDoNotStayInMemory) {
  constexpr std::size_t key_count = 2000;
  const std::string prefix(15'000, 'x');
  std::vector<std::string> keys;
  keys.reserve(key_count);
  EngineBatch batch;
  for (std::size_t index = 0; index < key_count; ++index) {
    batch.entries.push_back({keys.emplace_back(fmt::format("{}{:04}", prefix, index)), "value"});
  }
  std::filesystem::create_directory(directory_ + "/engine");
  const auto engine = make_rocksdb_engine_factory().open_engine(directory_ + "/engine", {}).value();
  ASSERT_TRUE(engine->write(batch).ok());

  EXPECT_LT(engine->get_excess_cache_bytes(), key_count * prefix.size() / 32);
  const auto snapshot = engine->create_snapshot();
  for (const std::string& key : keys) {
    ASSERT_NE(snapshot->get(key, ReadMode::blocking, CachePolicy::bypass).value(), nullptr);
  }
}

}  // namespace
}  // namespace waybill::storage
