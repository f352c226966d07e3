// The parcels with `_id` below 100 are on shard0, and the others on shard1. The only entry range of
// the unique index on `code` that matters is on shard2.

#include <fmt/printf.h>

#include "messages/global_index_methods.h"
#include "simulation/scenarios/scenario.h"

namespace waybill::simulation {
namespace {

namespace methods = messages::global_index_methods;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class GlobalIndexScenario : public Scenario {
 protected:
  GlobalIndexScenario()
      : Scenario([](node::Settings& settings) { settings.shard.entry_sweep_interval = 2s; }) {}

  void SetUp() override {
    Scenario::SetUp();
    ASSERT_TRUE(run_admin("{'enableSharding': 'depot', 'primaryShard': 'shard0'}").is_ok);
    ASSERT_TRUE(run_admin("{'shardCollection': 'depot.parcels', 'key': {'_id': 1}}").is_ok);
    ASSERT_TRUE(
        run_admin("{'moveRange': 'depot.parcels', 'min': {'_id': 100}, 'toShard': 'shard1'}")
            .is_ok);
    ASSERT_TRUE(run_command("{'createIndexes': 'parcels', 'indexes': [{'key': {'code': 1}, 'name': "
                            "'code', 'global': true, 'unique': true}]}")
                    .is_ok);
    entries_ = verify_index().get_reply().get("entryCollection").as_string();
    for (const char digit : std::string_view("0369be")) {
      ASSERT_TRUE(
          run_admin(fmt::sprintf("{'moveChunk': '%s', 'find': {'_id': '%c'}, 'to': 'shard2'}",
                                 entries_, digit))
              .is_ok);
    }
  }

  void TearDown() override {
    for (Process& process : cluster_.get_processes()) process.start();
    wait_for_convergence();
    EXPECT_TRUE(run_command("{'dropDatabase': 1}").is_ok);
    Scenario::TearDown();
  }

  CommandResult run_admin(const std::string& json) {
    return run_task(connect_client(0).administration.run_command("admin", json));
  }

  Task<CommandResult> start_command(const std::string& json, RetryPolicy policy = {}) {
    return connect_client(0, policy).session.run_command("depot", json, CommandKind::unrepeated);
  }

  CommandResult run_command(const std::string& json) { return run_task(start_command(json)); }
  CommandResult verify_index() {
    return run_command("{'verifyGlobalIndex': 'parcels', 'index': 'code'}");
  }

  static std::string format_insert(int id, int code) {
    return fmt::sprintf("{'insert': 'parcels', 'documents': [{'_id': %d, 'code': %d}]}", id, code);
  }

  static std::string format_delete(int id) {
    return fmt::sprintf("{'delete': 'parcels', 'deletes': [{'q': {'_id': %d}, 'limit': 1}]}", id);
  }

  std::vector<std::int64_t> find_ids(int code) {
    const CommandResult result =
        run_command(fmt::sprintf("{'find': 'parcels', 'filter': {'code': %d}}", code));
    EXPECT_TRUE(result.is_ok);
    std::vector<std::int64_t> ids;
    for (const auto& [index, found] :
         result.get_reply().get_path("cursor.firstBatch").as_document())
      ids.push_back(found.as_document().get("_id").to_int64());
    return ids;
  }

  std::int64_t count_entries() {
    return run_admin("{'dataSize': '" + entries_ + "'}").get_integer("numObjects");
  }

  std::string entries_;
};

TEST_F(GlobalIndexScenario, AnUnavailableIndexShardFailsOnlyWhatNeedsItAndIsNamed) {
  for (const int id : {1, 2}) ASSERT_EQ(run_command(format_insert(id, id)).get_integer("n"), 1);
  for (Process* member : cluster_.get_members("shard2")) member->kill();
  EXPECT_THAT(run_command(format_insert(3, 3)).reply, HasSubstr("needs shard shard2"));
  EXPECT_THAT(run_command("{'find': 'parcels', 'filter': {'code': 1}}").reply,
              HasSubstr("shard shard2"));
  EXPECT_EQ(
      run_command("{'update': 'parcels', 'updates': [{'q': {'_id': 1}, 'u': {'$set': {'a': 1}}}]}")
          .get_integer("nModified"),
      1);
  EXPECT_EQ(run_command(format_delete(2)).get_integer("n"), 1);
}

TEST_F(GlobalIndexScenario, ALookupAsksOnlyTheShardsOfItsEntryAndDocument) {
  ASSERT_EQ(run_command(format_insert(1, 7)).get_integer("n"), 1);
  for (Process* member : cluster_.get_members("shard1")) member->kill();
  EXPECT_THAT(find_ids(7), ElementsAre(1));
}

TEST_F(GlobalIndexScenario, ADelayedRemovalSparesAHolderThatWasAddedAgain) {
  ASSERT_EQ(run_command(format_insert(1, 7)).get_integer("n"), 1);
  MessageRule& removal = intercept_messages({methods::write_entries.id}, MessageAction::drop, 1);
  ASSERT_EQ(run_command(format_delete(1)).get_integer("n"), 1);
  wait_for_match(removal);
  ASSERT_EQ(run_command(format_insert(1, 7)).get_integer("n"), 1);
  ASSERT_TRUE(repeat_request(methods::write_entries, removal, "shard2").ok());
  EXPECT_THAT(find_ids(7), ElementsAre(1));
}

TEST_F(GlobalIndexScenario, ASweepRemovesTheEntryOfAWriteThatAFailoverEnded) {
  MessageRule& reply = intercept_replies(methods::write_entries.id, MessageAction::drop);
  const auto insert = start_task(start_command(format_insert(1, 7), {.max_time = 300ms}));
  wait_for_match(reply);
  Process& primary = wait_for_primary("shard0");
  primary.kill();
  EXPECT_EQ(count_entries(), 1);
  finish_task(insert);
  reply.release();
  world_.run_for(10s);
  EXPECT_THAT(find_ids(7), IsEmpty());
  EXPECT_EQ(count_entries(), 0);
}

}  // namespace
}  // namespace waybill::simulation
