#include <gtest/gtest.h>

#include "replication/testing/test_set.h"

namespace waybill::replication::testing {
namespace {

constexpr std::size_t write_bytes = 8000;
constexpr Duration write_interval = 2ms;
constexpr std::uint64_t write_bytes_per_second = write_bytes * (1s / write_interval);
constexpr std::size_t chunk_bytes = 64 * kibibyte;
// The reply's name is a chunk.
constexpr rpc::Method<Member, Member> fetch_method{198, WorkClass::maintenance};

// A primary with an open loop of writes, and maintenance that appends as fast as it may.
class MaintenancePacerTest : public ::testing::Test {
 protected:
  MaintenancePacerTest() : set_({.compression_round_trip = Duration::max()}) {
    set_.write_commands(1);
    primary_ = set_.wait_until_converged();
  }

  Replica& get_replica() { return set_.get_replica(primary_); }
  Runtime& get_runtime() { return set_.get_member(primary_).get_runtime(); }

  void set_bandwidth(std::uint64_t bytes_per_second) {
    for (const std::string& name : set_.list_others(primary_)) {
      set_.get_world().get_fabric().get_link_shaper().set_bandwidth(primary_, name,
                                                                    bytes_per_second);
    }
  }

  Task<> run_write() {
    const MonotonicTime start_time = get_runtime().get_monotonic_time();
    const LogPosition position = *get_replica().append_entry(std::string(write_bytes, 'w'));
    EXPECT_TRUE((co_await get_replica().wait_for_commit(position, no_deadline)).ok());
    max_latency_ = std::max(max_latency_, get_runtime().get_monotonic_time() - start_time);
  }

  Task<> run_writes(TaskGroup& tasks) {
    while (true) {
      tasks.spawn(run_write());
      co_await sleep_for(get_runtime(), write_interval);
    }
  }

  Task<> run_maintenance() {
    // The pacer first sees commits without maintenance.
    co_await sleep_for(get_runtime(), 100ms);
    while (true) {
      co_await get_replica().wait_for_maintenance_turn();
      get_replica().record_maintenance_bytes(chunk_bytes);
      EXPECT_TRUE(get_replica().append_entry(std::string(chunk_bytes, 'm')).ok());
      maintenance_bytes_ += chunk_bytes;
      co_await sleep_for(get_runtime(), 1ms);
    }
  }

  Task<Result<Member>> serve_fetch() {
    co_await get_replica().wait_for_maintenance_turn();
    get_replica().record_maintenance_bytes(chunk_bytes);
    maintenance_bytes_ += chunk_bytes;
    Member reply;
    reply.mutable_name()->resize(chunk_bytes, 'm');
    co_return reply;
  }

  Task<> run_fetches() {
    const Member request;
    while (true) {
      EXPECT_TRUE(
          (co_await set_.get_client().call_primary(fetch_method, request, no_deadline)).ok());
    }
  }

  void start_load(TaskGroup& tasks) {
    tasks.spawn(run_writes(tasks), WorkClass::point);
    tasks.spawn(run_maintenance(), WorkClass::maintenance);
  }

  void run_load(Duration duration) {
    TaskGroup tasks(get_runtime());
    start_load(tasks);
    set_.get_world().run_for(duration);
  }

  TestSet set_;
  std::string primary_;
  Duration max_latency_{};
  std::uint64_t maintenance_bytes_ = 0;
};

TEST_F(MaintenancePacerTest, MaintenanceTakesOnlyTheSpareBandwidth) {
  constexpr std::uint64_t spare_bytes_per_second = write_bytes_per_second / 4;
  set_bandwidth(write_bytes_per_second + spare_bytes_per_second);
  run_load(3s);
  EXPECT_LT(max_latency_, 100ms);
  EXPECT_GT(maintenance_bytes_, 3 * spare_bytes_per_second / 2);
}

TEST_F(MaintenancePacerTest, MaintenanceGetsOneTurnPerSecondUnderABacklog) {
  set_bandwidth(write_bytes_per_second * 4 / 5);
  run_load(3500ms);
  EXPECT_EQ(maintenance_bytes_, 4 * chunk_bytes);
}

TEST_F(MaintenancePacerTest, MaintenanceGetsNoTurnUntilAShrinkingBacklogHasDrained) {
  // The backlog needs 4 s to drain.
  set_bandwidth(write_bytes_per_second * 5 / 4);
  for (std::uint64_t count = 0; count < write_bytes_per_second / write_bytes; ++count) {
    ASSERT_TRUE(get_replica().append_entry(std::string(write_bytes, 'w')).ok());
  }
  TaskGroup tasks(get_runtime());
  start_load(tasks);
  set_.get_world().run_for(1500ms);
  const std::uint64_t initial_bytes = maintenance_bytes_;
  set_.get_world().run_for(2s);
  EXPECT_EQ(maintenance_bytes_, initial_bytes);
  set_.get_world().run_for(4s);
  EXPECT_GT(maintenance_bytes_, initial_bytes + mebibyte);
}

TEST_F(MaintenancePacerTest, RepliesFillASlowLinkButDoNotQueueBehindIt) {
  constexpr std::uint64_t bytes_per_second = 4 * mebibyte;
  set_.get_member(primary_).get_server().register_handler(
      fetch_method, [this](const Member& /*request*/) { return serve_fetch(); });
  simulated_runtime::LinkShaper& shaper = set_.get_world().get_fabric().get_link_shaper();
  shaper.set_bandwidth(primary_, "", bytes_per_second);
  TaskGroup tasks(set_.get_client_runtime());
  for (int count = 0; count < 64; ++count) tasks.spawn(run_fetches());
  set_.get_world().run_for(2s);
  const std::uint64_t sent_bytes = shaper.get_sent_bytes(primary_, "");
  EXPECT_GT(sent_bytes, 2 * bytes_per_second * 9 / 10);
  EXPECT_LT(maintenance_bytes_, sent_bytes + mebibyte);
}

TEST_F(MaintenancePacerTest, WindowGrowsWithALongRoundTrip) {
  set_.get_world().get_fabric().get_conditions().latency = {40ms, 41ms};
  // The pacer forgets the commits before the delay.
  for (int second = 0; second < 60; ++second) {
    set_.write_commands(1);
    set_.get_world().run_for(1s);
  }
  run_load(2s);
  EXPECT_GT(maintenance_bytes_, 8 * mebibyte);
}

}  // namespace
}  // namespace waybill::replication::testing
