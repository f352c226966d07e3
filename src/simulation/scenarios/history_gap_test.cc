// Readers of changes that pass a shard's recovery.

#include <fmt/printf.h>

#include "document/json.h"
#include "messages/change_reader.h"
#include "simulation/scenarios/scenario.h"

namespace waybill::simulation {
namespace {

using document::DocumentView;

class HistoryGapScenario : public Scenario {
 protected:
  using Disks = std::vector<simulated_runtime::DiskImage>;

  // The disks are equal, so a recovery from them looks like that after a power cut.
  Disks capture_disks() {
    world_.run_for(500ms);
    Disks disks;
    for (Process* member : cluster_.get_members("shard0")) disks.push_back(member->capture_disk());
    return disks;
  }

  // Without `disks`, loses no entry.
  void reboot_shard(const Disks& disks = {}) {
    const std::vector<Process*> members = cluster_.get_members("shard0");
    if (!disks.empty()) recorder_.add_lost_set("shard0", SetLoss::emptied);
    for (Process* member : members) member->lose_power();
    for (std::size_t index = 0; index < members.size(); ++index) {
      if (!disks.empty()) members[index]->restore_disk(disks[index]);
      members[index]->start();
    }
    if (!disks.empty()) elect_with_consent("shard0");
    wait_for_primary("shard0");
  }

  CommandResult run_command(const std::string& command) {
    // A cursor belongs to its session.
    if (consumer_ == nullptr) consumer_ = &connect_client(1);
    return run_task(consumer_->administration.run_command(database_name, command));
  }

  CommandResult open_stream(const std::string& options) {
    const std::string command =
        fmt::sprintf("{'aggregate': '%s', 'cursor': {}, 'pipeline': [{'$changeStream': {%s}}]}",
                     collection, options);
    return run_command(command);
  }

  // Returns the option that resumes after every acknowledged write.
  std::string read_position() {
    const CommandResult result = open_stream("");
    return "'resumeAfter': " +
           document::to_json(
               result.get_reply().get_path("cursor.postBatchResumeToken").as_document());
  }

  // Returns the number of events after `position`, or nullopt after code 286.
  std::optional<int> count_events(const std::string& position) {
    CommandResult result = open_stream(position);
    int event_count = 0;
    for (int batch = 0; batch < 4 && result.is_ok; ++batch) {
      const DocumentView cursor = result.get_reply().get("cursor").as_document();
      for ([[maybe_unused]] const auto& event : cursor.get_first_field().value.as_document())
        ++event_count;
      const std::string command =
          fmt::sprintf("{'getMore': {'$numberLong': '%d'}, 'collection': '%s', 'maxTimeMS': 200}",
                       cursor.get("id").as_int64(), collection);
      result = run_command(command);
    }
    if (result.is_ok) return event_count;
    EXPECT_EQ(ErrorCode{result.error_code}, ErrorCode::change_stream_history_lost);
    return std::nullopt;
  }

  // Returns a position from before a write that is live on shard2, but in no log.
  std::string write_and_move(Disks& disks) {
    const std::string position = read_position();
    disks = capture_disks();
    save_event(0, moved_key);
    EXPECT_TRUE(run_task(move_range(moved_min, "shard2")).is_ok);
    return position;
  }

  // Reads shard0's log from its start until a request fails.
  ErrorCode read_until_error() {
    messages::ChangesRequest request;
    request.set_max_bytes(mebibyte);
    while (true) {
      const auto reply = send_request(messages::read_changes_method, request, "shard0");
      if (!reply.ok()) return reply.error().code;
      if (!reply->is_truncated()) return ErrorCode{};
      request.set_next_index(reply->next_index());
    }
  }

  Client* consumer_ = nullptr;
};

TEST_F(HistoryGapScenario, LostMigrationLeavesAGap) {
  Disks disks;
  const std::string position = write_and_move(disks);
  reboot_shard(disks);
  EXPECT_EQ(count_events(position), std::nullopt);
  const std::string later_position = read_position();
  save_event(0, resident_key);
  EXPECT_EQ(count_events(later_position), 1);
  // The repair has erased the evidence by now.
  reboot_shard();
  EXPECT_EQ(count_events(position), std::nullopt);
  EXPECT_EQ(count_events(later_position), 1);
}

TEST_F(HistoryGapScenario, NoReaderPassesARecoveryBeforeItsConfirmation) {
  Disks disks;
  write_and_move(disks);
  MessageRule& confirmations =
      intercept_requests(config_methods::confirm_shard.id, MessageAction::delay);
  reboot_shard(disks);
  EXPECT_EQ(read_until_error(), ErrorCode::shard_behind);
  confirmations.release();
  save_event(0, resident_key);
  EXPECT_EQ(read_until_error(), ErrorCode::change_stream_history_lost);
}

TEST_F(HistoryGapScenario, PowerCutOfAFencedDonorLeavesNoGap) {
  const std::string position = read_position();
  save_event(0, moved_key);
  const std::vector<MessageRule*> decisions = delay_decision(wait_for_primary("shard0").get_name());
  const auto move = start_task(move_range(moved_min, "shard2"));
  wait_for_match(*decisions.front());
  reboot_shard();
  for (MessageRule* rule : decisions) rule->release();
  ASSERT_TRUE(finish_task(move).is_ok);
  EXPECT_EQ(count_events(position), 1);
}

TEST_F(HistoryGapScenario, CreationThatOvertakesTheComparisonLeavesNoGap) {
  const std::string position = read_position();
  ASSERT_TRUE(run_task(connect_client(0).administration.run_command(
                           "admin", "{'enableSharding': 'depot', 'primaryShard': 'shard0'}"))
                  .is_ok);
  MessageRule& confirmations =
      intercept_requests(config_methods::confirm_shard.id, MessageAction::delay);
  reboot_shard();
  wait_for_match(confirmations);
  ASSERT_TRUE(
      run_task(connect_client(0).administration.run_command("depot", "{'create': 'scans'}")).is_ok);
  confirmations.release();
  save_event(0, resident_key);
  EXPECT_EQ(count_events(position), 1);
}

TEST_F(HistoryGapScenario, TokenAfterAGivenUpWriteIsRefusedWithinTheSameSecond) {
  // While cluster time leads the wall clock, consecutive entries are only ticks apart.
  const HybridTime future_time{
      make_hybrid_time(cluster_.get_client_runtime().get_wall_time() + 30s)};
  for (Process* member : cluster_.get_members("shard0"))
    member->get_runtime().get_hybrid_clock().observe_time(future_time);
  save_event(0, resident_key);
  const Disks disks = capture_disks();
  // The history does not record this write, whose loss would violate it.
  ASSERT_TRUE(
      run_command(
          fmt::sprintf(
              "{'update': '%s', 'updates': [{'q': {'_id': %d}, 'u': {'$set': {'note': 1}}}]}",
              collection, resident_key))
          .is_ok);
  const std::string position = read_position();
  reboot_shard(disks);
  EXPECT_EQ(count_events(position), std::nullopt);
}

}  // namespace
}  // namespace waybill::simulation
