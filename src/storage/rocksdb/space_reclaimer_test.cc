#include <algorithm>
#include <filesystem>
#include <random>
#include <thread>

#include "storage/testing/rocksdb_fixture.h"

namespace waybill::storage {
namespace {

// Starts with ten key prefixes, '0' to '9', of equal size in one table file.
class ReclamationTest : public RocksDbStoreTest {
 protected:
  static constexpr int key_count = 20'000;

  void SetUp() override {
    RocksDbStoreTest::SetUp();
    store_ = open_store("store", {.range_removal_delay = 1ms, .min_file_value_bytes = mebibyte});
    std::mt19937_64 random(1);
    for (int index = 0; index < key_count; ++index) {
      std::string value;
      while (value.size() < 1000) append_little_endian(value, random());
      put_value(*store_, make_key(index), value);
    }
    ASSERT_TRUE(runtime_.run_task(store_->flush()).ok());
    initial_bytes_ = measure_files();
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
  // Bytes that a compaction freed before the restart do not count toward the share.
  initial_bytes_ = std::min(initial_bytes_, measure_files());
  store_ = open_store("store");
  EXPECT_TRUE(runtime_.run_task(wait_for_share(0.91)));
}

TEST_F(ReclamationTest, AFileNamedCompactStartsAFullCompaction) {
  for (int index = 0; index < key_count; index += 2) put_value(*store_, make_key(index), "short");
  ASSERT_TRUE(runtime_.run_task(store_->flush()).ok());
  const std::string request_path = directory_ + "/store/compact";
  ASSERT_TRUE(get_file_system().open_file(request_path, OpenMode::read_write).ok());
  EXPECT_TRUE(runtime_.run_task(wait_for_share(0.6)));
  EXPECT_FALSE(*get_file_system().path_exists(request_path));
  EXPECT_EQ(read_content(*store_).size(), key_count);
}

TEST_F(ReclamationTest, FreesKeysThatWereRemovedOneByOne) {
  WriteBatch batch;
  for (int index = 0; index < key_count; index += 3) batch.remove(make_key(index));
  store_->apply(std::move(batch), store_->get_applied_position());
  ASSERT_TRUE(runtime_.run_task(store_->flush()).ok());
  EXPECT_TRUE(runtime_.run_task(wait_for_share(0.7)));
}

TEST_F(ReclamationTest, FreesAFewLargeValuesAmongManySmallOnes) {
  std::mt19937_64 random(1);
  WriteBatch removals;
  for (int index = 0; index < key_count; index += 201) {
    std::string value;
    while (value.size() < 200'000) append_little_endian(value, random());
    put_value(*store_, make_key(index) + "/large", value);
    removals.remove(make_key(index) + "/large");
  }
  ASSERT_TRUE(runtime_.run_task(store_->flush()).ok());
  ASSERT_GT(measure_files(), 1.9 * initial_bytes_);
  store_->apply(std::move(removals), store_->get_applied_position());
  ASSERT_TRUE(runtime_.run_task(store_->flush()).ok());
  EXPECT_TRUE(runtime_.run_task(wait_for_share(1.1)));
}

// Small files, so that a range covers several of them.
TEST_F(RocksDbStoreTest, DeletingCoveredFilesSparesSnapshotsAndLaterValues) {
  const auto engine = *make_rocksdb_engine_factory("target_file_size_base=65536")
                           .open_engine(directory_, {mebibyte});
  std::mt19937_64 random(1);
  Model expected;
  const auto put_values = [&](int first, int last) {
    EngineBatch batch{.entries = {{"", "metadata"}}};
    for (int number = first; number < last; ++number) {
      auto& [key, value] = *expected.insert_or_assign(std::to_string(number), "").first;
      while (value.size() < 1000) append_little_endian(value, random());
      batch.entries.push_back({key, value});
    }
    ASSERT_TRUE(engine->write(batch).ok());
  };
  const auto read_snapshot = [](const EngineSnapshot& snapshot) {
    Model content;
    const auto add_entry = [&](auto key, auto value) { return content.emplace(key, value).second; };
    EXPECT_TRUE(
        snapshot.visit_range({"0"}, Direction::ascending, ReadMode::blocking, add_entry).ok());
    return content;
  };
  const auto maintain_until = [&](auto is_done) {
    for (int count = 0; count < 60'000; ++count) {
      if (is_done(engine->run_maintenance(false))) return true;
      std::this_thread::sleep_for(1ms);
    }
    return false;
  };
  for (int first = 10'000; first < 20'000; first += 1000) put_values(first, first + 1000);
  ASSERT_TRUE(maintain_until([&](auto) { return engine->list_files().size() > 50; }));

  std::unique_ptr<EngineSnapshot> old_snapshot = engine->create_snapshot();
  const Model old_content = expected;
  ASSERT_TRUE(engine->write({.removed_ranges = {{"11000", "17000"}}}).ok());
  expected.erase(expected.find("11000"), expected.find("17000"));
  put_values(13'000, 14'000);
  maintain_until([count = 0](auto) mutable { return ++count > 100; });
  EXPECT_EQ(read_snapshot(*old_snapshot), old_content);

  old_snapshot.reset();
  EXPECT_TRUE(maintain_until([](const auto& sizes) { return sizes.file_bytes < 5'500'000; }));
  EXPECT_EQ(read_snapshot(*engine->create_snapshot()), expected);
}

}  // namespace
}  // namespace waybill::storage
