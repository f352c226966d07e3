// The balancer's reaction to the load that real shards report.

#include "simulation/scenarios/scenario.h"

namespace waybill::simulation {
namespace {

// The balancer runs, and each of the three shards serves 200 reads per second of six keys.
class BalancerScenario : public Scenario {
 protected:
  static constexpr Key read_key_count = 6;

  BalancerScenario()
      : Scenario([](node::Settings& settings) {
          settings.config.balancer.min_load_difference = 10;
          // No report of a new primary falls between two rounds.
          settings.config.balancer.idle_round_interval = settings.shard.statistics_interval / 4;
        }) {}

  void SetUp() override {
    Scenario::SetUp();
    ASSERT_TRUE(run_task(move_range(moved_min, "shard2")).is_ok);
    for (const Key first_key : {Key{0}, moved_min, Key{12}}) {
      start_task(read_keys(connect_client(0), first_key));
    }
    world_.run_for(5s);
    ASSERT_TRUE(
        run_task(connect_client(0).administration.run_command("admin", "{'balancerStart': 1}"))
            .is_ok);
    world_.run_for(10s);
    ASSERT_EQ(count_moves(), 0);
  }

  // Returns true when `first_key` becomes idle_first_key_.
  Task<bool> read_keys(Client& client, Key first_key) {
    Runtime& runtime = cluster_.get_client_runtime();
    for (Key offset = 0; first_key != idle_first_key_; offset = (offset + 1) % read_key_count) {
      const MonotonicTime next_time = runtime.get_deadline_after(5ms);
      co_await read_key(client, first_key + offset);
      co_await sleep_until(runtime, next_time);
    }
    co_return true;
  }

  std::uint64_t count_moves() const { return world_.get_probe_count("balancer_range_moved"); }

  std::optional<Key> idle_first_key_;
};

TEST_F(BalancerScenario, ChangeOfPrimaryMovesNoRange) {
  transfer_leadership(*get_followers("shard0").front());
  world_.run_for(15s);
  EXPECT_EQ(count_moves(), 0) << "after a step-down";

  Process& primary = wait_for_primary("shard1");
  primary.kill();
  wait_for_primary("shard1", &primary);
  world_.run_for(15s);
  EXPECT_EQ(count_moves(), 0) << "after a crash";
}

TEST_F(BalancerScenario, IdleShardReceivesARangeAfterAChangeOfPrimary) {
  idle_first_key_ = 0;
  transfer_leadership(*get_followers("shard0").front());
  world_.run_for(15s);
  EXPECT_GT(count_moves(), 0);
}

}  // namespace
}  // namespace waybill::simulation
