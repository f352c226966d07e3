// The parcels with `_id` below 100 are on shard0, and the others on shard1. The only entry range of
// the unique index on `code` that matters is on shard2.

#include "messages/global_index.h"

#include <fmt/printf.h>

#include "document/key_encoding.h"
#include "messages/global_index_methods.h"
#include "simulation/scenarios/scenario.h"
#include "simulation/transactions/transaction_client.h"

namespace waybill::simulation {
namespace {

namespace methods = messages::global_index_methods;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class GlobalIndexScenario : public Scenario {
 protected:
  GlobalIndexScenario()
      : Scenario([](node::Settings& settings) {
          settings.shard.entry_sweep_interval = 2s;
          settings.shard.entry_removal_delay = 10ms;
        }) {}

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

  // Inserts a parcel with code 7, whose entry shard2 then loses. The returned rule delays the
  // rebuild.
  MessageRule& lose_entry() {
    const std::vector<Process*> members = cluster_.get_members("shard2");
    world_.run_for(1s);
    std::vector<simulated_runtime::DiskImage> old_disks;
    old_disks.reserve(members.size());
    for (Process* member : members) old_disks.push_back(member->capture_disk());
    EXPECT_EQ(run_command(format_insert(1, 7)).get_integer("n"), 1);
    world_.run_for(5s);
    MessageRule& rebuild =
        intercept_requests(shard_methods::set_indexes.id, MessageAction::drop, "config", "shard0");
    recorder_.add_lost_set("shard2", SetLoss::emptied);
    for (Process* member : members) member->lose_power();
    for (std::size_t index = 0; index < members.size(); ++index) {
      members[index]->restore_disk(old_disks[index]);
      members[index]->start();
    }
    elect_with_consent("shard2");
    wait_for_match(rebuild);
    return rebuild;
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

TEST_F(GlobalIndexScenario, ALookupFailsRatherThanMissesAWriteThatAParticipantHasAborted) {
  TransactionClient client(cluster_, recorder_, {}, "depot");
  client.start_transaction(0);
  ASSERT_TRUE(is_success(run_task(
      client.run_statement("'insert': 'parcels', 'documents': [{'_id': 101, 'code': 7}]"))));
  Process& primary = wait_for_primary("shard1");
  primary.kill();
  world_.run_for(10s);
  ASSERT_EQ(count_entries(), 0);
  EXPECT_THAT(run_task(client.run_statement("'find': 'parcels', 'filter': {'code': 7}")).reply,
              HasSubstr("TransientTransactionError"));
}

TEST_F(GlobalIndexScenario, AnIndexShardThatHasLostEntriesRefusesUniqueKeysUntilTheRebuild) {
  MessageRule& rebuild = lose_entry();
  EXPECT_THAT(run_command(format_insert(101, 7)).reply, HasSubstr("needs its rebuild"));
  EXPECT_THAT(find_ids(7), ElementsAre(1));
  rebuild.release();
  world_.run_for(30s);
  EXPECT_TRUE(verify_index().get_reply().get("complete").is_truthy());
  EXPECT_THAT(run_command(format_insert(101, 7)).reply, HasSubstr("E11000"));
  EXPECT_EQ(run_command(format_insert(101, 8)).get_integer("n"), 1);
}

TEST_F(GlobalIndexScenario, ARebuildContinuesAfterAFullDiskOfTheIndexShard) {
  MessageRule& rebuild = lose_entry();
  const auto set_is_full = [this](bool is_full) {
    for (Process* member : cluster_.get_members("shard2"))
      member->get_host().disk.get_faults().is_full = is_full;
  };
  world_.run_for(1s);
  set_is_full(true);
  world_.run_for(3s);
  rebuild.release();
  world_.run_for(10s);
  set_is_full(false);
  world_.run_for(30s);
  EXPECT_TRUE(verify_index().get_reply().get("complete").is_truthy());
}

// The entry of low_code_ is on shard2, and that of high_code_ on shard1.
class TwoIndexShardsScenario : public GlobalIndexScenario {
 protected:
  void SetUp() override {
    GlobalIndexScenario::SetUp();
    ASSERT_TRUE(run_admin(fmt::sprintf("{'moveChunk': '%s', 'find': {'_id': 'e'}, 'to': 'shard1'}",
                                       entries_))
                    .is_ok);
    ASSERT_EQ(run_command(format_insert(1, low_code_)).get_integer("n"), 1);
    ASSERT_THAT(find_ids(high_code_), IsEmpty());
  }

  // Returns a code whose entry's `_id` starts with `digit`.
  static int find_code(char digit) {
    for (int code = 0;; ++code) {
      const std::string encoding = document::encode_key(document::Value::make_int32(code));
      if (to_hex(messages::hash_entry_part(encoding)).front() == digit) return code;
    }
  }

  void set_code(int code) {
    ASSERT_TRUE(run_command(fmt::sprintf("{'update': 'parcels', 'updates': [{'q': {'_id': 1}, 'u': "
                                         "{'$set': {'code': %d}}}]}",
                                         code))
                    .is_ok);
    world_.run_for(100ms);
    ASSERT_EQ(count_entries(), 1);
  }

  // Runs the command, in which %s is a filter for both codes. Whenever it reads the entry of one,
  // the document has the other.
  CommandResult run_beside_code_changes(const std::string& format) {
    const auto delay_lookup = [&](const std::string& shard) {
      return &intercept_requests(methods::find_entries.id, MessageAction::delay, "router", shard);
    };
    MessageRule* low_lookup = delay_lookup("shard2");
    MessageRule* high_lookup = delay_lookup("shard1");
    const auto result = start_task(start_command(
        fmt::sprintf(format, fmt::sprintf("{'code': {'$in': [%d, %d]}}", low_code_, high_code_))));
    int pass_count = 0;
    for (;; ++pass_count) {
      wait_until("a pass begins or the command ends", [&] {
        return result->has_value() || (low_lookup->has_matched() && high_lookup->has_matched());
      });
      if (result->has_value()) break;
      set_code(high_code_);
      std::exchange(low_lookup, delay_lookup("shard2"))->release();
      world_.run_for(20ms);
      set_code(low_code_);
      std::exchange(high_lookup, delay_lookup("shard1"))->release();
    }
    EXPECT_GT(pass_count, 1);
    low_lookup->release();
    high_lookup->release();
    return **result;
  }

  const int low_code_ = find_code('0');
  const int high_code_ = find_code('f');
};

TEST_F(TwoIndexShardsScenario, AReadFindsADocumentThatChangesBetweenItsValues) {
  EXPECT_EQ(run_beside_code_changes("{'count': 'parcels', 'query': %s}").get_integer("n"), 1);
}

TEST_F(TwoIndexShardsScenario, AWriteFindsADocumentThatChangesBetweenItsValues) {
  for (const std::string is_multi : {"false", "true"}) {
    EXPECT_EQ(run_beside_code_changes(
                  "{'update': 'parcels', 'updates': [{'q': %s, 'u': {'$inc': {'a': 1}}, 'multi': " +
                  is_multi + "}]}")
                  .get_integer("n"),
              1);
  }
}

TEST_F(TwoIndexShardsScenario, AReadWithoutRemovalsKeepsUsingTheIndex) {
  const MessageRule& passes =
      intercept_requests(methods::find_entries.id, MessageAction::observe, "router", "shard2");
  EXPECT_EQ(run_command(fmt::sprintf("{'count': 'parcels', 'query': {'code': {'$in': [%d, %d]}}}",
                                     low_code_, high_code_))
                .get_integer("n"),
            1);
  EXPECT_EQ(passes.get_matches().size(), 2);
}

}  // namespace
}  // namespace waybill::simulation
