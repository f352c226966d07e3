// A shard member's reports of the config service that has claimed it.

#include "replication/methods.h"
#include "simulation/scenarios/scenario.h"
#include "storage/store/store.h"

namespace waybill::simulation {
namespace {

class ClaimReportScenario : public Scenario {
 protected:
  ClaimReportScenario()
      : Scenario([](node::Settings& settings) {
          settings.replication.log_window_bytes = 4 * kibibyte;
        }) {}
};

TEST_F(ClaimReportScenario, MemberReportsNothingWhileItInstallsACheckpoint) {
  Process& member = *get_followers("shard0").front();
  member.kill();
  for (int count = 0; count < 30; ++count) save_event(0, resident_key);
  const std::uint64_t index = wait_for_primary("shard0").get_status().applied_index();
  const MessageRule& reports =
      intercept_requests(config_methods::report_claim.id, MessageAction::observe);
  // The member has read its claim, and waits for the handshakes.
  std::vector<MessageRule*> handshakes;
  for (const Process* config_member : cluster_.get_members("config")) {
    handshakes.push_back(&intercept_replies(replication::get_status_method.id, MessageAction::delay,
                                            config_member->get_name(), member.get_name()));
  }
  member.get_host().job_latency = {5ms, 5ms};
  member.start();
  wait_until("the checkpoint is installed",
             [&] { return member.get_node().get_store()->get_applied_index() >= index; });
  // Each reply arrives during another of the jobs that load the new state.
  for (MessageRule* handshake : handshakes) {
    ASSERT_TRUE(handshake->has_matched());
    handshake->release();
    world_.run_for(5ms);
  }
  world_.run_for(1s);
  for (const Message& message : reports.get_matches()) {
    EXPECT_NE(parse_request(config_methods::report_claim, message).config_set_id(), 0);
  }
}

}  // namespace
}  // namespace waybill::simulation
