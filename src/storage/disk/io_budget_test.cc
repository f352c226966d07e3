#include "storage/disk/io_budget.h"

#include <gtest/gtest.h>

#include "simulated_runtime/simulated_runtime.h"

namespace waybill::storage {
namespace {

constexpr std::uint64_t max_rate = 80 * mebibyte;

class IoBudgetTest : public testing::Test {
 protected:
  IoBudgetTest() {
    budget_.watch_latency(sync_durations_);
    tasks_.spawn(run_syncs());
    world_.run_for(1s);
  }

  Task<> run_syncs() {
    while (true) {
      co_await sleep_for(runtime_, 10ms);
      sync_durations_.record_duration(sync_duration_);
    }
  }

  Task<> run_job() {
    while (true) {
      co_await budget_.acquire_bytes(IoConsumer::scan, mebibyte);
      transferred_bytes_ += mebibyte;
    }
  }

  // Each transfer takes 100 us, during which the consumer has no request waiting.
  Task<> run_consumer(IoConsumer consumer, std::uint64_t transfer_bytes,
                      std::uint64_t& total_bytes) {
    while (true) {
      co_await budget_.acquire_bytes(consumer, transfer_bytes);
      total_bytes += transfer_bytes;
      co_await sleep_for(runtime_, 100us);
    }
  }

  double measure_rate() {
    world_.run_for(2s);
    transferred_bytes_ = 0;
    world_.run_for(10s);
    return double(transferred_bytes_) / 10;
  }

  simulated_runtime::World world_{1};
  simulated_runtime::SimulatedRuntime runtime_{world_, "host"};
  Histogram sync_durations_;
  Duration sync_duration_ = 1ms;
  std::uint64_t transferred_bytes_ = 0;
  IoBudget budget_{runtime_, std::make_shared<RateLimiter>(), max_rate};
  TaskGroup tasks_{runtime_};
};

TEST_F(IoBudgetTest, AMigrationYieldsOnlyToMoreThanItsOwnEntriesAdd) {
  tasks_.spawn(run_consumer(IoConsumer::migration, mebibyte / 4, transferred_bytes_));
  sync_duration_ = 2900us;
  EXPECT_NEAR(measure_rate(), max_rate, max_rate / 10.0);
  sync_duration_ = 3500us;
  EXPECT_NEAR(measure_rate(), max_rate / 8.0, max_rate / 80.0);
}

TEST_F(IoBudgetTest, JobsShareTheMaximumAndYieldWhileSyncsAreSlow) {
  for (int count = 0; count < 3; ++count) tasks_.spawn(run_job());
  EXPECT_NEAR(measure_rate(), max_rate, mebibyte);
  sync_duration_ = 3ms;
  EXPECT_NEAR(measure_rate(), double(max_rate) / 8, mebibyte);
  sync_duration_ = 1ms;
  EXPECT_NEAR(measure_rate(), max_rate, mebibyte);
}

TEST_F(IoBudgetTest, ConsumersGetEqualBytesWhateverTheSizeAndNumberOfTheirTransfers) {
  std::array<std::uint64_t, 3> totals{};
  tasks_.spawn(run_consumer(IoConsumer::migration, 16 * kibibyte, totals[0]));
  tasks_.spawn(run_consumer(IoConsumer::scan, 4 * mebibyte, totals[1]));
  for (int count = 0; count < 32; ++count)
    tasks_.spawn(run_consumer(IoConsumer::checkpoint, mebibyte, totals[2]));
  world_.run_for(2s);
  totals = {};
  world_.run_for(9s);
  for (const std::uint64_t total : totals) EXPECT_NEAR(total, 3 * max_rate, 5 * mebibyte);
}

TEST_F(IoBudgetTest, ASlowConsumerLeavesItsShareToTheOthers) {
  std::uint64_t slow_bytes = 0;
  tasks_.spawn(run_consumer(IoConsumer::scrub, 10, slow_bytes));
  tasks_.spawn(run_job());
  EXPECT_NEAR(measure_rate(), max_rate, mebibyte);
  EXPECT_GT(slow_bytes, 500'000);
}

TEST_F(IoBudgetTest, SyncsThatAreSlowWithoutMaintenanceDoNotLowerTheRate) {
  sync_duration_ = 10ms;
  world_.run_for(5s);
  tasks_.spawn(run_job());
  EXPECT_NEAR(measure_rate(), max_rate, mebibyte);
}

}  // namespace
}  // namespace waybill::storage
