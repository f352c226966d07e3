// Readers of changes at the start of a short log.

#include "messages/change_reader.h"
#include "replication/methods.h"
#include "replication/protocol.h"
#include "simulation/scenarios/scenario.h"

namespace waybill::simulation {
namespace {

class ChangeHistoryScenario : public Scenario {
 protected:
  ChangeHistoryScenario()
      : Scenario([](node::Settings& settings) {
          settings.replication.log_window_bytes = 64 * kibibyte;
          settings.shard.large_document_bytes = kibibyte;
          settings.shard.slice_bytes = kibibyte;
        }) {}

  Result<messages::ChangesReply> fetch_changes(replication::ReplicaSetClient& set,
                                               std::uint64_t after_time, bool accepts_gap = false) {
    Runtime& runtime = cluster_.get_client_runtime();
    messages::ChangesRequest request;
    request.set_after_time(after_time);
    request.set_accepts_gap(accepts_gap);
    request.set_max_bytes(accepts_gap ? 1 : mebibyte);
    return run_task(messages::fetch_changes(runtime, cluster_.get_rpc_client(), set, request,
                                            runtime.get_deadline_after(5s)));
  }

  // Its fragments take more than the log window.
  void write_large_document() {
    Client& client = connect_client(0);
    ASSERT_EQ(run_task(write_key(client, resident_key, Action::remove)).outcome,
              Outcome::completed);
    const WriteOptions options = {.padding_bytes = 100 * kibibyte};
    ASSERT_EQ(run_task(write_key(client, resident_key, Action::insert, options)).outcome,
              Outcome::completed);
    world_.run_for(1s);
  }
};

TEST_F(ChangeHistoryScenario, MemberThatTheReaderDoesNotKnowMayHoldTheChanges) {
  transfer_leadership(cluster_.get_process("shard0-0"));
  replication::ReplicaSetClient stale_set(cluster_.get_client_runtime(), cluster_.get_rpc_client(),
                                          cluster_.get_set_client("shard0").get_replica_set());
  Process& added = cluster_.start_successor("shard0");
  replication::ChangeMembersRequest request;
  request.mutable_added()->set_name(added.get_name());
  request.mutable_added()->set_address(added.get_address());
  request.set_removed_name("shard0-2");
  request.set_timeout_ms(500);
  // The set keeps all four members until the new one has caught up.
  added.kill();
  ASSERT_FALSE(send_request(replication::change_members_method, request, "shard0").ok());
  ASSERT_EQ(wait_for_primary("shard0").get_status().replica_set().members_size(), 4);
  write_large_document();

  const Result<messages::ChangesReply> reply = fetch_changes(stale_set, 1);
  ASSERT_FALSE(reply.ok());
  EXPECT_EQ(reply.error().code, ErrorCode::unavailable) << reply.error().message;
  added.start();
}

TEST_F(ChangeHistoryScenario, MemberWhoseAdditionIsUncommittedMayHoldTheChanges) {
  write_large_document();
  replication::ReplicaSetClient& set = cluster_.get_set_client("shard0");
  ASSERT_EQ(fetch_changes(set, 1).error().code, ErrorCode::change_stream_history_lost);
  Process& added = cluster_.start_successor("shard0");
  replication::ChangeMembersRequest request;
  request.mutable_added()->set_name(added.get_name());
  request.mutable_added()->set_address(added.get_address());
  request.set_removed_name("shard0-2");
  request.set_timeout_ms(20);
  MessageRule entries(cluster_.get_message_tap(),
                      {.method_id = replication::pull_method.id,
                       .direction = MessageDirection::reply,
                       .source = "shard0"},
                      MessageAction::delay);
  ASSERT_FALSE(send_request(replication::change_members_method, request, "shard0").ok());

  EXPECT_EQ(fetch_changes(set, 1).error().code, ErrorCode::unavailable);
  entries.release();
}

TEST_F(ChangeHistoryScenario, OneGapSkipsAWriteWhoseFragmentsAreTrimmed) {
  write_large_document();
  save_event(0, resident_key);
  replication::ReplicaSetClient& set = cluster_.get_set_client("shard0");
  // Reads as the archiver does. The first gap ends at the start of the log.
  std::uint64_t time = 1;
  int gap_count = 0;
  int change_count = 0;
  for (int count = 0; count < 10 && change_count == 0; ++count) {
    if (const Result<messages::ChangesReply> reply = fetch_changes(set, time); reply.ok()) {
      time = reply->complete_time();
      change_count = reply->changes_size();
    } else {
      ++gap_count;
      time = std::max(time + 1, fetch_changes(set, time + 1, true).value().gap_end_time());
    }
  }
  EXPECT_EQ(gap_count, 2);
  EXPECT_EQ(change_count, 1);
}

}  // namespace
}  // namespace waybill::simulation
