#include <gtest/gtest.h>

#include "runtime/buffered_stream.h"
#include "simulated_runtime/simulated_runtime.h"

namespace waybill::simulated_runtime {
namespace {

class Capacity : public testing::Test {
 protected:
  Capacity() {
    const auto handle_accept = [this](std::unique_ptr<Stream> stream) {
      accepted_.push_back(std::make_unique<BufferedStream>(receiver_, std::move(stream)));
    };
    listener_ = receiver_.get_network().listen("receiver:1", Channel::plain, handle_accept).value();
  }

  std::unique_ptr<BufferedStream> connect() {
    auto connection = std::make_unique<BufferedStream>(
        sender_, sender_.get_network().connect("receiver:1", Channel::plain));
    world_.run_for(10ms);
    return connection;
  }

  // Returns how long the connection at `index` takes to have received `byte_count` bytes.
  Duration measure_arrival(std::size_t index, std::size_t byte_count) {
    const SimulatedTime start_time = world_.get_time();
    EXPECT_TRUE(receiver_.run_task(accepted_.at(index)->read_at_least(byte_count)).ok());
    return world_.get_time() - start_time;
  }

  Task<Status> write_file(ThreadPool pool, std::size_t byte_count) {
    co_return co_await run_in_background(
        sender_, pool, [&files = sender_.get_file_system(), byte_count] {
          return replace_file(files, "/file", std::string(byte_count, 'x'));
        });
  }

  World world_;
  SimulatedRuntime sender_{world_, "sender"};
  SimulatedRuntime receiver_{world_, "receiver"};
  std::unique_ptr<Listener> listener_;
  std::vector<std::unique_ptr<BufferedStream>> accepted_;
};

TEST_F(Capacity, ConnectionsShareALimitedLink) {
  world_.get_fabric().get_link_shaper().set_bandwidth("sender", "receiver", mebibyte);
  const auto bulk = connect();
  const auto control = connect();
  bulk->write(std::string(mebibyte, 'x'));
  control->write("ping");
  EXPECT_LT(measure_arrival(1, 4), 10ms);
  EXPECT_NEAR(to_seconds(measure_arrival(0, mebibyte)), 1, 0.03);
}

TEST_F(Capacity, SlowProcessorDelaysOutput) {
  const auto connection = connect();
  sender_.get_host().cpu_costs.per_kibibyte = 1ms;
  sender_.get_host().cpu_speed = 0.5;
  connection->write(std::string(100 * kibibyte, 'x'));
  EXPECT_NEAR(to_seconds(measure_arrival(0, 100 * kibibyte)), 0.2, 0.002);
}

TEST_F(Capacity, DiskLimitsWrites) {
  sender_.get_host().disk_bytes_per_second = mebibyte;
  ASSERT_TRUE(sender_.run_task(write_file(ThreadPool::storage, 2 * mebibyte)).ok());
  EXPECT_NEAR(to_seconds(world_.get_time()), 2, 0.01);
}

TEST_F(Capacity, HungPoolBlocksOnlyItsJobs) {
  sender_.get_host().hung_pools = {ThreadPool::storage};
  world_.get_events().schedule_at(5s, [this] { sender_.get_host().hung_pools.clear(); });
  ASSERT_TRUE(sender_.run_task(write_file(ThreadPool::log, 1)).ok());
  EXPECT_LT(world_.get_time(), 10ms);
  ASSERT_TRUE(sender_.run_task(write_file(ThreadPool::storage, 1)).ok());
  EXPECT_GE(world_.get_time(), 5s);
}

TEST_F(Capacity, FrozenHostLosesTheTimeAndReceivesLate) {
  const auto connection = connect();
  const MonotonicTime freeze_time = receiver_.get_monotonic_time();
  receiver_.get_host().clock.set_frozen(true);
  connection->write("ping");
  world_.run_for(5s);
  EXPECT_EQ(accepted_[0]->get_input(), "");
  receiver_.get_host().clock.set_frozen(false);
  world_.get_fabric().release_held_segments();
  EXPECT_LT(measure_arrival(0, 4), 1ms);
  EXPECT_LT(receiver_.get_monotonic_time() - freeze_time, 1ms);
}

}  // namespace
}  // namespace waybill::simulated_runtime
