// A name is used again while the session marks of its dropped incarnation are still on their
// shards.

#include "simulation/scenarios/scenario.h"

namespace waybill::simulation {
namespace {

class InheritanceScenario : public Scenario {
 protected:
  // Stands for a million sessions: the collection of all marks does not end.
  MessageRule& stall_mark_collection() {
    const auto reads_all_marks = [](const Message& message) {
      return parse_request(shard_methods::read_marks, message).session().empty();
    };
    return intercept_messages(
        {.method_id = shard_methods::read_marks.id, .predicate = reads_all_marks},
        MessageAction::drop);
  }

  void expect_refused_retry(const LostReply& lost) {
    const Operation write = retry_write(lost);
    EXPECT_EQ(ErrorCode{write.error_code}, ErrorCode::query_plan_killed);
    cluster_.get_process("router-1").resume();
    world_.run_for(5s);
    EXPECT_EQ(count_applications(write), 0);
  }

  void wait_for_pulls(std::uint64_t count) {
    wait_until("the marks are pulled",
               [&] { return world_.get_probe_count("shard_inherited_marks_pulled") >= count; });
  }
};

TEST_F(InheritanceScenario, TwoRecreationsTakeNewWritesAndRefuseTheRetry) {
  const LostReply lost = lose_write_reply(moved_key, Action::upsert);
  MessageRule& collection_requests = stall_mark_collection();
  recreate_collection("shard1");
  recreate_collection("shard2");
  save_event(0, resident_key);
  expect_refused_retry(lost);
  collection_requests.release();
}

TEST_F(InheritanceScenario, RetryWithoutACollectionDoesNotReportNoMatch) {
  const LostReply lost = lose_write_reply(moved_key);
  MessageRule& collection_requests = stall_mark_collection();
  run_task(connect_client(0).writes.drop_collection(collection));
  EXPECT_EQ(ErrorCode{retry_write(lost).error_code}, ErrorCode::query_plan_killed);
  collection_requests.release();
}

TEST_F(InheritanceScenario, LaterOwnerPullsTheMarksAndThenNeedsNoConfigService) {
  const LostReply lost = lose_write_reply(moved_key, Action::upsert);
  MessageRule& collection_requests = stall_mark_collection();
  recreate_collection("shard0");
  wait_for_primary("config").kill();
  collection_requests.release();
  wait_for_pulls(1);
  AdministrationClient& administration = connect_client(0).administration;
  const Range range = run_task(administration.read_layout(collection)).value().ranges.at(0);
  ASSERT_TRUE(run_task(administration.move_range(collection, range.min, "shard2")).is_ok);
  wait_for_pulls(2);
  MessageRule& requests =
      intercept_requests(config_methods::read_inherited_marks.id, MessageAction::drop);
  save_event(0, moved_key + 1);
  expect_refused_retry(lost);
  EXPECT_FALSE(requests.has_matched());
}

TEST_F(InheritanceScenario, RenameKeepsMarksThatWereNotPulled) {
  const LostReply lost = lose_write_reply(moved_key, Action::upsert);
  MessageRule& collection_requests = stall_mark_collection();
  recreate_collection("shard1");
  const auto rename_collection = [&](const std::string& from, const std::string& to) {
    return connect_client(0).administration.run_command(
        "admin",
        fmt::format("{{'renameCollection': '{0}.{1}', 'to': '{0}.{2}'}}", database_name, from, to));
  };
  const auto rename = start_task(rename_collection(collection, "renamed"));
  world_.run_for(200ms);
  collection_requests.release();
  ASSERT_TRUE(finish_task(rename).is_ok);
  ASSERT_TRUE(run_task(rename_collection("renamed", collection)).is_ok);
  expect_refused_retry(lost);
}

}  // namespace
}  // namespace waybill::simulation
