// The balancer's moves under MongoDB's zones, and under the settings of `cluster set`.

#include "messages/settings_methods.h"
#include "node/settings_report.h"
#include "replication/replica.h"
#include "simulation/scenarios/scenario.h"

namespace waybill::simulation {
namespace {

namespace settings_methods = messages::settings_methods;
using testing::ElementsAre;
using testing::IsEmpty;

// The keys [3, 15) belong in zone eu, which has shard2.
class ZoneRangeScenario : public Scenario {
 protected:
  void SetUp() override {
    Scenario::SetUp();
    ASSERT_TRUE(run_command("{'addShardToZone': 'shard2', 'zone': 'eu'}"));
    ASSERT_TRUE(update_zone_range(3, 15, "'eu'"));
  }

  bool run_command(const std::string& json) {
    return run_task(connect_client(0).administration.run_command("admin", json)).is_ok;
  }

  bool update_zone_range(Key min, Key max, std::string_view zone) {
    return run_command(fmt::format(
        "{{'updateZoneKeyRange': 'ravelo.{}', 'min': {{'_id': {}}}, 'max': {{'_id': {}}}, "
        "'zone': {}}}",
        collection, min, max, zone));
  }

  // Adjacent ranges of one shard count once.
  std::vector<std::string> list_owners() {
    const auto layout = run_task(connect_client(0).administration.read_layout(collection));
    std::vector<std::string> owners;
    for (const Range& range : layout.value().ranges) {
      if (owners.empty() || owners.back() != range.shard) owners.push_back(range.shard);
    }
    return owners;
  }

  void set_setting(const std::string& name, const std::string& value) {
    messages::ChangeSettingsRequest request;
    request.add_values()->set_name(name);
    request.mutable_values(0)->set_value(value);
    ASSERT_TRUE(run_task(run_catalog_command(settings_methods::change_settings, request)).ok());
  }

  // Returns a window of an hour that starts `offset` from now.
  std::string make_window(std::chrono::minutes offset) {
    const auto start = cluster_.get_client_runtime().get_wall_time().time_since_epoch() + offset;
    return fmt::format("{0:02}:{2:02}-{1:02}:{2:02}", start / 1h % 24, (start / 1h + 1) % 24,
                       start / 1min % 60);
  }

  messages::ListSettingsReply list_settings() {
    return send_request(settings_methods::list_settings, {}, "config").value();
  }
};

TEST_F(ZoneRangeScenario, BalancerMovesExactlyTheRangeAndReturnsItAfterAManualMove) {
  world_.run_for(10s);
  EXPECT_THAT(list_owners(), ElementsAre("shard0", "shard1"));
  ASSERT_TRUE(run_command("{'balancerStart': 1}"));
  wait_for_primary("config").kill();
  world_.run_for(20s);
  EXPECT_THAT(list_owners(), ElementsAre("shard0", "shard2", "shard1"));
  ASSERT_TRUE(run_task(move_range(moved_min, "shard0")).is_ok);
  world_.run_for(10s);
  EXPECT_THAT(list_owners(), ElementsAre("shard0", "shard2", "shard1"));
}

TEST_F(ZoneRangeScenario, RemovedShardDrainsIntoItsZone) {
  ASSERT_TRUE(run_command("{'balancerStart': 1}"));
  world_.run_for(15s);
  EXPECT_FALSE(run_command("{'removeShard': 'shard2'}"));
  EXPECT_FALSE(run_command("{'removeShardFromZone': 'shard2', 'zone': 'eu'}"));
  ASSERT_TRUE(run_command("{'balancerStop': 1}"));
  ASSERT_TRUE(run_command("{'addShardToZone': 'shard1', 'zone': 'eu'}"));
  ASSERT_TRUE(run_command("{'removeShard': 'shard2'}"));
  world_.run_for(15s);
  const auto layout = run_task(connect_client(0).administration.read_layout(collection));
  EXPECT_EQ(std::ranges::count(layout.value().ranges, "shard0", &Range::shard), 1);
  EXPECT_THAT(list_owners(), ElementsAre("shard0", "shard1"));
}

TEST_F(ZoneRangeScenario, RangesMayTouchButNotOverlap) {
  EXPECT_TRUE(update_zone_range(3, 15, "'eu'"));
  EXPECT_FALSE(update_zone_range(14, 16, "'eu'"));
  EXPECT_FALSE(update_zone_range(0, 20, "'eu'"));
  EXPECT_FALSE(update_zone_range(15, 16, "'us'"));
  EXPECT_TRUE(update_zone_range(15, 16, "'eu'"));
  EXPECT_TRUE(update_zone_range(1, 3, "'eu'"));
  EXPECT_TRUE(update_zone_range(3, 15, "null"));
  EXPECT_TRUE(update_zone_range(4, 15, "'eu'"));
}

TEST_F(ZoneRangeScenario, BalancerMovesOnlyInItsWindow) {
  set_setting("balancer_window", make_window(30min));
  ASSERT_TRUE(run_command("{'balancerStart': 1}"));
  for (Process& process : cluster_.get_processes()) process.lose_power();
  for (Process& process : cluster_.get_processes()) process.start();
  world_.run_for(30s);
  EXPECT_THAT(list_owners(), ElementsAre("shard0", "shard1"));
  set_setting("balancer_window", make_window(-30min));
  world_.run_for(15s);
  EXPECT_THAT(list_owners(), ElementsAre("shard0", "shard2", "shard1"));
}

TEST_F(ZoneRangeScenario, MemberKeepsSettingsWithoutTheConfigService) {
  Process& member = cluster_.get_process("shard0-1");
  member.pause();
  set_setting("log_retention_ms", "7200000");
  world_.run_for(100ms);
  EXPECT_THAT(node::find_setting_differences(list_settings()),
              ElementsAre(testing::StartsWith("log_retention_ms is '")));
  member.resume();
  world_.run_for(3s);
  EXPECT_THAT(node::find_setting_differences(list_settings()), IsEmpty());
  for (Process* config_member : cluster_.get_members("config")) config_member->kill();
  member.lose_power();
  member.start();
  EXPECT_EQ(member.get_node().get_replica()->get_options().log_retention, 2h);
}

}  // namespace
}  // namespace waybill::simulation
