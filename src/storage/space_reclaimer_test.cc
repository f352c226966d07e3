#include <filesystem>
#include <random>

#include "storage/testing/rocksdb_fixture.h"

namespace waybill::storage {
namespace {

// Starts with ten key prefixes, '0' to '9', of equal size in one table file.
class ReclamationTest : public RocksDbStoreTest {
 protected:
  static constexpr int key_count = 20'000;

  void SetUp() override {
    RocksDbStoreTest::SetUp();
    store_ = open_store("store", {.range_removal_delay = 1ms});
    std::mt19937_64 random(1);
    for (int index = 0; index < key_count; ++index) {
      std::string value;
      while (value.size() < 1000) append_little_endian(value, random());
      put_value(*store_, make_key(index), value);
    }
    ASSERT_TRUE(runtime_.run_task(store_->flush()).ok());
    initial_bytes_ = measure_files();
  }
  void TearDown() override {
    store_.reset();
    RocksDbStoreTest::TearDown();
  }

  static std::string make_key(int index) { return fmt::format("{}/{}", index % 10, index); }

  double measure_files() {
    double byte_count = 0;
    for (const auto& entry : std::filesystem::directory_iterator(directory_ + "/store/engine-1")) {
      std::error_code error;
      const std::uintmax_t size = entry.file_size(error);
      if (!error) byte_count += double(size);
    }
    return byte_count;
  }

  Task<bool> wait_for_share(double share) {
    const MonotonicTime deadline = runtime_.get_deadline_after(60s);
    while (measure_files() > initial_bytes_ * share) {
      if (runtime_.get_monotonic_time() > deadline) co_return false;
      co_await sleep_for(runtime_, 10ms);
    }
    co_return true;
  }

  std::unique_ptr<Store> store_;
  double initial_bytes_ = 0;
};

TEST_F(ReclamationTest, FreesARemovedTenthWithoutFurtherWrites) {
  WriteBatch batch;
  batch.remove_range(make_prefix_range("3"));
  store_->apply(std::move(batch), store_->get_applied_position());
  EXPECT_TRUE(runtime_.run_task(wait_for_share(0.91)));
  EXPECT_EQ(read_content(*store_).size(), key_count * 9 / 10);
}

TEST_F(ReclamationTest, FreesARangeThatWasRemovedBeforeARestart) {
  {
    // The snapshot prevents the compaction in this process.
    const Snapshot snapshot = store_->get_snapshot();
    WriteBatch batch;
    batch.remove_range(make_prefix_range("3"));
    store_->apply(std::move(batch), store_->get_applied_position());
    ASSERT_TRUE(runtime_.run_task(store_->flush()).ok());
    store_.reset();
  }
  ASSERT_GE(measure_files(), initial_bytes_);
  store_ = open_store("store");
  EXPECT_TRUE(runtime_.run_task(wait_for_share(0.91)));
}

TEST_F(ReclamationTest, FreesKeysThatWereRemovedOneByOne) {
  WriteBatch batch;
  for (int index = 0; index < key_count; index += 3) batch.remove(make_key(index));
  store_->apply(std::move(batch), store_->get_applied_position());
  ASSERT_TRUE(runtime_.run_task(store_->flush()).ok());
  EXPECT_TRUE(runtime_.run_task(wait_for_share(0.7)));
}

}  // namespace
}  // namespace waybill::storage
