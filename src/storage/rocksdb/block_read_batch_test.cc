#include <fcntl.h>
#include <sys/mman.h>

#include <random>

#include "runtime/real/posix.h"
#include "storage/testing/rocksdb_fixture.h"

namespace waybill::storage {
namespace {

// The parameter says whether look-ups use direct I/O.
class BlockReadBatchTest : public RocksDbStoreTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    RocksDbStoreTest::SetUp();
    const std::string path = directory_ + "/store/engine-1";
    ASSERT_TRUE(get_file_system().create_directories(path).ok());
    engine_ = *make_rocksdb_engine_factory().open_engine(
        path, {.cache_bytes = 16 * mebibyte, .page_cache_bytes = GetParam() ? 0 : UINT64_MAX});
    std::mt19937_64 random(1);
    for (int number = 1000; number < 3000; ++number) {
      model_[std::to_string(number)] = std::string(random() % 3000, char(random()));
    }
    model_["0"] = std::string(mebibyte, 'x');
    EngineBatch batch;
    for (const auto& [key, value] : model_) batch.entries.push_back({key, value});
    ASSERT_TRUE(engine_->write(batch).ok());
    engine_->run_maintenance(false);
    // This loads the index, so that each look-up needs one block.
    const auto snapshot = engine_->create_snapshot();
    for (const auto& [key, value] : model_) {
      ASSERT_TRUE(snapshot->get(key, ReadMode::blocking, CachePolicy::bypass).ok());
    }
    table_ = FileDescriptor(open(list_tables("store").at(0).c_str(), O_RDWR));
    evict_table();
  }

  void evict_table() const {
    ASSERT_EQ(fdatasync(table_.get()), 0);
    posix_fadvise(table_.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
  std::ptrdiff_t count_cached_pages() const {
    const auto size = std::size_t(lseek(table_.get(), 0, SEEK_END));
    void* const address = mmap(nullptr, size, PROT_READ, MAP_SHARED, table_.get(), 0);
    std::vector<unsigned char> pages(size / getpagesize() + 1);
    EXPECT_EQ(mincore(address, size, pages.data()), 0);
    munmap(address, size);
    return std::ranges::count(pages, 1);
  }

  Model model_;
  std::unique_ptr<Engine> engine_;
  FileDescriptor table_;
};

TEST_P(BlockReadBatchTest, ReadsEveryKeyOfSeveralBatchesAndLeavesALargeOne) {
  std::vector<std::string> keys = {"absent", "1000", "1000", "2999"};
  for (int number = 1001; number < 3000; number += 19) keys.push_back(std::to_string(number));
  const auto snapshot = engine_->create_snapshot();
  const std::ptrdiff_t initial_page_count = count_cached_pages();
  const OptionalValues values = snapshot->get_many(keys);
  for (std::size_t index = 0; index < keys.size(); ++index) {
    ASSERT_TRUE(values.at(index)) << keys[index];
    EXPECT_EQ(to_optional(*values[index]), find_value(model_, keys[index])) << keys[index];
  }
  // On tmpfs, every page is always cached.
  if (initial_page_count == 0) EXPECT_EQ(count_cached_pages() == 0, GetParam());
  EXPECT_FALSE(snapshot->get_many(std::vector<std::string>{"0"}).at(0));
}

TEST_P(BlockReadBatchTest, LeavesOnlyTheKeysOfADamagedOrTruncatedBlock) {
  ASSERT_EQ(pwrite(table_.get(), "damage", 6, mebibyte + 200), 6);
  ASSERT_EQ(ftruncate(table_.get(), 3 * mebibyte), 0);
  evict_table();
  // The last block is short, and so stays in the block cache.
  const std::vector<std::string> keys = {"1000", "1500", "2900"};
  const auto snapshot = engine_->create_snapshot();
  const OptionalValues values = snapshot->get_many(keys);
  ASSERT_TRUE(values.at(1));
  EXPECT_EQ(**values[1], model_.at("1500"));
  for (const std::size_t index : {0, 2}) {
    EXPECT_FALSE(values.at(index));
    EXPECT_EQ(snapshot->get(keys[index], ReadMode::blocking, CachePolicy::bypass).error().code,
              ErrorCode::corruption);
  }
}

INSTANTIATE_TEST_SUITE_P(DirectAndBuffered, BlockReadBatchTest, testing::Bool());

}  // namespace
}  // namespace waybill::storage
