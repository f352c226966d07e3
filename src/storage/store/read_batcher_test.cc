#include "storage/store/read_batcher.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulated_runtime/simulated_runtime.h"

namespace waybill::storage {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

// Each key's value is the snapshot's prefix and the key. The key "damaged" fails.
class RecordingSnapshot final : public EngineSnapshot {
 public:
  explicit RecordingSnapshot(std::string prefix = {}) : prefix_(std::move(prefix)) {}

  Result<Value> get(std::string_view key, ReadMode /*mode*/,
                    CachePolicy /*policy*/) const override {
    if (key == "damaged") return Error{ErrorCode::corruption};
    return make_value(prefix_ + std::string(key));
  }
  OptionalValues get_many(std::span<const std::string> keys) const override {
    batch_sizes.push_back(keys.size());
    return EngineSnapshot::get_many(keys);
  }
  Status visit_range(const KeyRange& /*range*/, Direction /*direction*/, ReadMode /*mode*/,
                     const Visitor& /*visitor*/) const override {
    return {};
  }

  mutable std::vector<std::size_t> batch_sizes;

 private:
  std::string prefix_;
};

class ReadBatcherTest : public testing::Test {
 protected:
  Task<> read_key(std::shared_ptr<const EngineSnapshot> base, std::string key) {
    const std::vector<std::string> keys = {key};
    const OptionalValues values = co_await batcher_.read_keys(std::move(base), keys);
    results_.push_back(values.at(0) ? **values.at(0) : "unread");
  }
  void start_reads(const std::vector<std::string>& keys) {
    for (const std::string& key : keys) tasks_.spawn(read_key(snapshot_, key));
    world_.run_for(1s);
  }

  simulated_runtime::World world_{1};
  simulated_runtime::SimulatedRuntime runtime_{world_, "host"};
  std::shared_ptr<RecordingSnapshot> snapshot_ = std::make_shared<RecordingSnapshot>();
  std::vector<std::string> results_;
  ReadBatcher batcher_{runtime_};
  TaskGroup tasks_{runtime_};
};

TEST_F(ReadBatcherTest, TheMissesOfOneTurnShareABatchAndFailSeparately) {
  start_reads({"a"});
  start_reads({"b", "damaged", "c"});
  EXPECT_THAT(results_, ElementsAre("a", "b", "unread", "c"));
  EXPECT_THAT(snapshot_->batch_sizes, ElementsAre(1, 3));
}

TEST_F(ReadBatcherTest, AFullBatchTakesNoFurtherRequest) {
  start_reads(std::vector<std::string>(ReadBatcher::full_key_count + 1, "a"));
  EXPECT_THAT(snapshot_->batch_sizes, UnorderedElementsAre(ReadBatcher::full_key_count, 1));
}

TEST_F(ReadBatcherTest, ABatchReadsTheNewestSnapshotAndOutlivesACancelledRequest) {
  TaskGroup cancelled(runtime_);
  cancelled.spawn_inline(read_key(snapshot_, "cancelled"));
  tasks_.spawn_inline(read_key(std::make_shared<RecordingSnapshot>("new "), "a"));
  cancelled.cancel_all();
  world_.run_for(1s);
  EXPECT_THAT(results_, ElementsAre("new a"));
}

}  // namespace
}  // namespace waybill::storage
