// Account 0 is on shard2, which has no other range, account 1 on shard1 and account 2 on shard0.
// A transfer from account 0 to account 1 thus has shard2 as its coordinator.

#include <fmt/printf.h>

#include "document/json.h"
#include "messages/transaction_methods.h"
#include "simulation/scenarios/scenario.h"
#include "simulation/transactions/transfer_observers.h"
#include "wire/reply.h"

namespace waybill::simulation {
namespace {

namespace methods = messages::transaction_methods;
using document::DocumentView;
using testing::ElementsAre;
using testing::IsEmpty;

class TransactionScenario : public Scenario {
 protected:
  using Scenario::Scenario;

  void SetUp() override {
    Scenario::SetUp();
    client_ = &connect_client(0);
    ASSERT_TRUE(run_admin("{'enableSharding': 'bank', 'primaryShard': 'shard0'}").is_ok);
    ASSERT_TRUE(run_admin("{'shardCollection': 'bank.accounts', 'key': {'_id': 1}}").is_ok);
    for (const int bound : {0, 1, 2}) {
      ASSERT_TRUE(
          run_admin(fmt::sprintf("{'split': 'bank.accounts', 'middle': {'_id': %d}}", bound))
              .is_ok);
    }
    ASSERT_TRUE(run_task(move_account(0, "shard2")).is_ok);
    ASSERT_TRUE(run_task(move_account(1, "shard1")).is_ok);
    ASSERT_TRUE(run_task(TransferWorkload::create_accounts(client_->session)));
  }

  void TearDown() override {
    release_rules();
    for (Process& process : cluster_.get_processes()) process.start();
    wait_for_convergence();
    EXPECT_TRUE(run_plain("{'dropDatabase': 1}").is_ok);
    Scenario::TearDown();
  }

  CommandResult run_admin(const std::string& json) {
    return run_task(connect_client(0).administration.run_command("admin", json));
  }

  CommandResult run_plain(const std::string& json) {
    return run_task(
        connect_client(0).session.run_command(transaction_database, json, CommandKind::unrepeated));
  }

  Task<CommandResult> move_account(int account, const std::string& shard) {
    return connect_client(0).administration.run_command(
        "admin", fmt::sprintf("{'moveRange': 'bank.accounts', 'min': {'_id': %d}, 'toShard': '%s'}",
                              account, shard));
  }

  TransactionClient& start_transaction(std::size_t router_index = 1, RetryPolicy policy = {}) {
    TransactionClient& client = transactions_.emplace_back(cluster_, recorder_, policy);
    client.start_transaction(router_index);
    return client;
  }

  static std::string format_update(int account, const std::string& update) {
    return fmt::sprintf("'update': 'accounts', 'updates': [{'q': {'_id': %d}, 'u': %s}]", account,
                        update);
  }

  static std::string format_deposit(int account, int amount) {
    return format_update(account, fmt::sprintf("{'$inc': {'balance': %d}}", amount));
  }

  // Returns the code of the command's or the first statement's error, or 0.
  int run_statement(TransactionClient& client, const std::string& fields) {
    last_result_ = run_task(client.run_statement(fields));
    const document::ValueView errors = last_result_.get_reply().get("writeErrors");
    if (errors.is_missing()) return last_result_.error_code;
    return static_cast<int>(
        errors.as_document().get_first_field().value.as_document().get("code").to_int64());
  }

  TransactionClient& write_transfer(RetryPolicy policy = {}) {
    TransactionClient& client = start_transaction(1, policy);
    EXPECT_EQ(run_statement(client, format_deposit(0, -10)), 0);
    EXPECT_EQ(run_statement(client, format_deposit(1, 10)), 0);
    return client;
  }

  static std::int64_t get_balance(const CommandResult& result) {
    const DocumentView batch = result.get_reply().get_path("cursor.firstBatch").as_document();
    return batch.empty() ? -1
                         : batch.get_first_field().value.as_document().get("balance").to_int64();
  }

  static std::string format_find(int account) {
    return fmt::sprintf("'find': 'accounts', 'filter': {'_id': %d}", account);
  }

  static Task<CommandResult> read_account(Session& session, int account,
                                          CommandKind kind = CommandKind::primary_read) {
    return session.run_command(transaction_database, "{" + format_find(account) + "}", kind);
  }

  std::vector<std::int64_t> read_balances() {
    return {get_balance(run_task(read_account(client_->session, 0))),
            get_balance(run_task(read_account(client_->session, 1)))};
  }

  static bool is_transient(const CommandResult& result) {
    return wire::has_error_label(result.get_reply(), "TransientTransactionError");
  }

  MessageRule& hold_rule(MessageRule& rule) { return *rules_.emplace_back(&rule); }

  void release_rules() {
    for (MessageRule* rule : rules_) rule->release();
  }

  // Commits a transfer, of which shard1 stays prepared until release_rules.
  TransactionClient& commit_without_finish() {
    hold_rule(intercept_requests(methods::finish_transaction.id, MessageAction::drop, "shard2"));
    hold_rule(intercept_requests(methods::resolve_transaction.id, MessageAction::drop, "shard1"));
    TransactionClient& client = write_transfer();
    EXPECT_TRUE(run_task(client.send_commit(1)).is_ok);
    return client;
  }

  // Returns the JSON of a resume token.
  std::string open_stream() {
    const CommandResult opened =
        run_plain("{'aggregate': 'accounts', 'cursor': {}, 'pipeline': [{'$changeStream': {}}]}");
    return document::to_json(
        opened.get_reply().get_path("cursor.postBatchResumeToken").as_document());
  }

  std::vector<std::string> read_stream(const std::string& token) {
    Session& session = connect_client(2).session;
    CommandResult result = run_task(session.run_command(
        transaction_database,
        "{'aggregate': 'accounts', 'cursor': {'batchSize': 0}, 'pipeline': [{'$changeStream': "
        "{'resumeAfter': " +
            token + "}}]}",
        CommandKind::unrepeated));
    const std::string get_more =
        fmt::sprintf("{'getMore': {'$numberLong': '%d'}, 'collection': 'accounts'}",
                     result.get_integer("cursor.id"));
    std::vector<std::string> events;
    for (int count = 0; count < 3; ++count) {
      result =
          run_task(session.run_command(transaction_database, get_more, CommandKind::unrepeated));
      EXPECT_TRUE(result.is_ok) << session.get_last_failure();
      for (const auto& [index, event] :
           result.get_reply().get_path("cursor.nextBatch").as_document()) {
        events.emplace_back(event.as_document().bytes());
      }
    }
    return events;
  }

  void fail_over(const std::string& set_name) {
    Process& primary = wait_for_primary(set_name);
    primary.kill();
    wait_for_primary(set_name, &primary);
    primary.start();
  }

  Client* client_ = nullptr;
  CommandResult last_result_;

 private:
  std::deque<TransactionClient> transactions_;
  std::vector<MessageRule*> rules_;
};

TEST_F(TransactionScenario, AnotherRouterReportsACommitAfterEveryShardHasFailedOver) {
  TransactionClient& client = write_transfer({.attempt_timeout = 1s});
  ASSERT_EQ(run_statement(client, format_find(2)), 0);
  MessageRule& reply =
      hold_rule(intercept_replies(methods::commit_transaction.id, MessageAction::drop));
  ASSERT_FALSE(run_task(client.send_commit(1)).is_ok);
  ASSERT_TRUE(has_success(reply));
  client.get_session().set_policy({});
  for (const char* name : {"shard0", "shard1", "shard2"}) {
    fail_over(name);
    EXPECT_TRUE(run_task(client.send_commit(2)).is_ok) << name;
  }
  EXPECT_EQ(ErrorCode{run_task(client.send_abort(0)).error_code}, ErrorCode::transaction_committed);
  EXPECT_THAT(read_balances(), ElementsAre(90, 110));
}

TEST_F(TransactionScenario, ACommitThroughAnotherRouterAbortsForGood) {
  TransactionClient& client = write_transfer();
  EXPECT_TRUE(is_transient(run_task(client.send_commit(2))));
  EXPECT_TRUE(is_transient(run_task(client.send_commit(1))));
  EXPECT_THAT(read_balances(), ElementsAre(100, 100));
}

TEST_F(TransactionScenario, AFailoverOfEitherWriterAborts) {
  for (const char* name : {"shard1", "shard2"}) {
    TransactionClient& client = write_transfer();
    fail_over(name);
    EXPECT_TRUE(is_transient(run_task(client.send_commit(1)))) << name;
    EXPECT_THAT(read_balances(), ElementsAre(100, 100));
  }
}

TEST_F(TransactionScenario, AParticipantAbortsWhatItsCoordinatorLostBeforeTheDecision) {
  MessageRule& reply =
      hold_rule(intercept_replies(methods::prepare_transaction.id, MessageAction::drop));
  TransactionClient& client = write_transfer();
  const Pending<CommandResult> commit = start_task(client.send_commit(1));
  wait_until("shard1 has prepared", [&] { return has_success(reply); });
  // Otherwise the router tells the participant.
  hold_rule(intercept_requests(methods::finish_transaction.id, MessageAction::drop));
  fail_over("shard2");
  EXPECT_TRUE(is_transient(finish_task(commit)));
  EXPECT_THAT(read_balances(), ElementsAre(100, 100));
}

TEST_F(TransactionScenario, ReadsOfAPreparedDocumentWaitThroughItsFailover) {
  Session& session = commit_without_finish().get_session();
  fail_over("shard1");
  const Pending<CommandResult> primary_read = start_task(read_account(client_->session, 1));
  const Pending<CommandResult> causal_read =
      start_task(read_account(session, 1, CommandKind::follower_read));
  const Pending<CommandResult> snapshot_read =
      start_task(start_transaction(2).run_statement(format_find(1)));
  // Another key of the shard does not wait.
  save_event(0, 12);
  world_.run_for(500ms);
  EXPECT_FALSE(*primary_read || *causal_read || *snapshot_read);
  release_rules();
  for (const Pending<CommandResult>& read : {primary_read, causal_read, snapshot_read})
    EXPECT_EQ(get_balance(finish_task(read)), 110);
}

TEST_F(TransactionScenario, ABackupHasThePreparedHalfOfACommit) {
  simulated_runtime::Random random(0);
  TransferWorkload transfers(cluster_, random);
  commit_without_finish();
  Runtime& runtime = cluster_.get_client_runtime();
  backup::Progress progress;
  const Result<backup::Manifest> manifest = run_task(
      backup::create_backup({runtime, cluster_.get_rpc_client(), cluster_.get_set_client("config")},
                            "/backup", progress));
  ASSERT_TRUE(
      add_backup_snapshot(runtime.get_file_system(), "/backup", manifest.value(), {}, transfers)
          .ok());
  std::map<std::size_t, std::int64_t> balances;
  for (const auto& [account, balance] : transfers.get_history().snapshots.at(0).balances)
    balances[account] = balance;
  EXPECT_EQ(balances.at(0), 90);
  EXPECT_EQ(balances.at(1), 110);
}

TEST_F(TransactionScenario, AStreamHasBothHalvesOfACommitAtOneTimeBeforeLaterWrites) {
  const std::string token = open_stream();
  const auto read_events = [&] {
    std::vector<std::pair<std::int64_t, std::uint64_t>> events;
    for (const std::string& event : read_stream(token)) {
      events.emplace_back(DocumentView(event).get_path("documentKey._id").to_int64(),
                          DocumentView(event).get("clusterTime").as_timestamp());
    }
    return events;
  };
  Session& session = commit_without_finish().get_session();
  const std::uint64_t commit_time = session.get_operation_time();
  ASSERT_TRUE(run_task(session.run_command(transaction_database, "{" + format_deposit(2, 1) + "}",
                                           CommandKind::unrepeated))
                  .is_ok);
  EXPECT_THAT(read_events(), IsEmpty());
  release_rules();
  ASSERT_THAT(read_balances(), ElementsAre(90, 110));
  EXPECT_THAT(read_events(), ElementsAre(std::pair(0, commit_time), std::pair(1, commit_time),
                                         std::pair(2, session.get_operation_time())));
}

TEST_F(TransactionScenario, AParticipantsSuccessorLogsTheEventOfEachWrite) {
  ASSERT_TRUE(
      run_plain("{" + format_update(2, "{'$set': {'owner': {'a': 1, 'b': 1}}}") + "}").is_ok);
  const std::string token = open_stream();
  hold_rule(intercept_requests(methods::finish_transaction.id, MessageAction::drop, "shard2"));
  for (const char* participant : {"shard0", "shard1"})
    hold_rule(
        intercept_requests(methods::resolve_transaction.id, MessageAction::drop, participant));
  TransactionClient& client = write_transfer();
  for (const std::string& statement : {format_update(2, "{'$set': {'owner': {'a': 1, 'b': 2}}}"),
                                       format_deposit(1, 5), format_deposit(0, -5)}) {
    ASSERT_EQ(run_statement(client, statement), 0);
  }
  ASSERT_TRUE(run_task(client.send_commit(1)).is_ok);
  for (const char* participant : {"shard0", "shard1"}) fail_over(participant);
  release_rules();
  ASSERT_THAT(read_balances(), ElementsAre(85, 115));
  std::vector<std::int64_t> values;
  for (const std::string& event : read_stream(token)) {
    const document::Field field = DocumentView(event)
                                      .get_path("updateDescription.updatedFields")
                                      .as_document()
                                      .get_first_field();
    values.push_back(
        (field.name == "owner" ? field.value.as_document().get("a") : field.value).to_int64());
  }
  EXPECT_THAT(values, ElementsAre(90, 110, 1, 115, 85));
}

TEST_F(TransactionScenario, AMoveAbortsAnActiveWriterAndRefusesAnEarlierSnapshot) {
  TransactionClient& writer = write_transfer();
  TransactionClient& reader = start_transaction();
  ASSERT_EQ(run_statement(reader, format_find(2)), 0);
  ASSERT_TRUE(run_task(move_account(1, "shard0")).is_ok);
  EXPECT_TRUE(is_transient(run_task(writer.send_commit(1))));
  EXPECT_EQ(run_statement(reader, format_find(2)), 0);
  EXPECT_EQ(ErrorCode{run_statement(reader, format_find(1))}, ErrorCode::snapshot_unavailable);
  EXPECT_TRUE(is_transient(last_result_));
  EXPECT_THAT(read_balances(), ElementsAre(100, 100));
}

TEST_F(TransactionScenario, NeitherAPreparedRangeNorACoordinatorsLastRangeMoves) {
  commit_without_finish();
  for (const int account : {1, 0}) {
    const CommandResult moved = run_task(move_account(account, "shard0"));
    EXPECT_FALSE(moved.is_ok) << account;
  }
  release_rules();
  ASSERT_THAT(read_balances(), ElementsAre(90, 110));
  for (const int account : {1, 0}) EXPECT_TRUE(run_task(move_account(account, "shard0")).is_ok);
  EXPECT_THAT(read_balances(), ElementsAre(90, 110));
}

TEST_F(TransactionScenario, ASnapshotDoesNotTakeADroppedOrRecreatedCollectionForEmpty) {
  TransactionClient& before_drop = start_transaction();
  TransactionClient& before_creation = start_transaction();
  for (TransactionClient* client : {&before_drop, &before_creation})
    ASSERT_EQ(run_statement(*client, "'find': 'absent'"), 0);
  ASSERT_TRUE(run_plain("{'drop': 'accounts'}").is_ok);
  EXPECT_EQ(ErrorCode{run_statement(before_drop, format_find(0))}, ErrorCode::snapshot_unavailable);
  ASSERT_TRUE(run_plain("{'insert': 'accounts', 'documents': [{'_id': 5}]}").is_ok);
  EXPECT_EQ(ErrorCode{run_statement(before_creation, format_find(0))},
            ErrorCode::snapshot_unavailable);
}

TEST_F(TransactionScenario, AWriteDoesNotCreateACollectionThatWasCreatedAndDroppedMeanwhile) {
  TransactionClient& client = start_transaction();
  ASSERT_EQ(run_statement(client, "'find': 'ledgers'"), 0);
  ASSERT_TRUE(run_plain("{'insert': 'ledgers', 'documents': [{'_id': 5}]}").is_ok);
  ASSERT_TRUE(run_plain("{'drop': 'ledgers'}").is_ok);
  EXPECT_EQ(ErrorCode{run_statement(client, "'insert': 'ledgers', 'documents': [{'_id': 5}]")},
            ErrorCode::snapshot_unavailable);
}

TEST_F(TransactionScenario, AReadFailsAfterTheDropOfACollectionThatItsTransactionCreated) {
  TransactionClient& client = start_transaction();
  ASSERT_EQ(run_statement(client, "'insert': 'ledgers', 'documents': [{'_id': 5}]"), 0);
  ASSERT_TRUE(run_plain("{'drop': 'ledgers'}").is_ok);
  // Removes the collection from each router's cache, so that the read reaches no participant.
  for (const int router_index : {0, 1}) {
    ASSERT_TRUE(
        run_task(
            connect_client(router_index).administration.run_command("bank", "{'find': 'ledgers'}"))
            .is_ok);
  }
  EXPECT_EQ(ErrorCode{run_statement(client, "'find': 'ledgers'")}, ErrorCode::snapshot_unavailable);
}

TEST_F(TransactionScenario, AWriteAbortsAnAbandonedTransaction) {
  TransactionClient& abandoned = write_transfer();
  EXPECT_EQ(ErrorCode{run_statement(start_transaction(), format_deposit(1, 1))},
            ErrorCode::write_conflict);
  EXPECT_TRUE(is_success(run_plain("{" + format_deposit(1, 1) + "}")));
  EXPECT_TRUE(is_transient(run_task(abandoned.send_commit(1))));
  EXPECT_THAT(read_balances(), ElementsAre(100, 101));
}

TEST_F(TransactionScenario, UniqueKeysAreLockedAndCanBeExchanged) {
  ASSERT_TRUE(
      run_plain("{'createIndexes': 'seats', 'indexes': [{'key': {'seat': 1}, 'name': 'seat', "
                "'unique': true}]}")
          .is_ok);
  const auto format_seat = [](int id, int seat) {
    return fmt::sprintf(
        "'update': 'seats', 'updates': [{'q': {'_id': %d}, 'u': {'seat': %d}, 'upsert': true}]", id,
        seat);
  };
  for (const int id : {1, 2}) ASSERT_TRUE(is_success(run_plain("{" + format_seat(id, id) + "}")));
  EXPECT_EQ(ErrorCode{run_statement(start_transaction(), format_seat(3, 1))},
            ErrorCode::duplicate_key);
  TransactionClient& exchange = start_transaction();
  for (const auto& [id, seat] : {std::pair(1, 9), {2, 1}, {1, 2}, {3, 3}})
    ASSERT_EQ(run_statement(exchange, format_seat(id, seat)), 0);
  EXPECT_EQ(ErrorCode{run_statement(start_transaction(), format_seat(4, 3))},
            ErrorCode::write_conflict);
  const Pending<CommandResult> insert = start_task(connect_client(0).session.run_command(
      transaction_database, "{" + format_seat(5, 3) + "}", CommandKind::retryable_write));
  world_.run_for(100ms);
  ASSERT_TRUE(run_task(exchange.send_commit(1)).is_ok);
  EXPECT_THAT(document::to_json(finish_task(insert).get_reply()), testing::HasSubstr("E11000"));
  TransactionClient& duplicate = start_transaction();
  ASSERT_EQ(run_statement(duplicate, format_seat(6, 6)), 0);
  EXPECT_EQ(ErrorCode{run_statement(duplicate, format_seat(7, 6))}, ErrorCode::duplicate_key);
}

TEST_F(TransactionScenario, AnUnavailableShardDelaysOtherTransactionsOnlyOnce) {
  for (Process* member : cluster_.get_members("shard0")) member->kill();
  ASSERT_TRUE(run_task(write_transfer().send_commit(1)).is_ok);
  const Duration start_time = world_.get_time();
  ASSERT_TRUE(run_task(write_transfer().send_commit(1)).is_ok);
  EXPECT_LT(world_.get_time() - start_time, 100ms);
}

TEST_F(TransactionScenario, WaitsForALockDoNotStallTheOtherKeysOfAShard) {
  ASSERT_TRUE(run_task(move_account(2, "shard1")).is_ok);
  commit_without_finish();
  for (int count = 0; count < 200; ++count)
    start_task(read_account(connect_client(0, single_attempt).session, 1));
  for (int round = 0; round < 30; ++round) {
    world_.run_for(50ms);
    const Duration start_time = world_.get_time();
    EXPECT_TRUE(run_task(read_account(connect_client(0, single_attempt).session, 2)).is_ok);
    EXPECT_LT(world_.get_time() - start_time, 50ms);
  }
}

TEST_F(TransactionScenario, ACollectionAndItsIndexesAreCreatedWithTheFirstWriteOrTheCommit) {
  const std::string create_index =
      "'createIndexes': 'seats', 'indexes': [{'key': {'seat': 1}, 'name': 's', 'unique': true}]";
  TransactionClient& aborted = start_transaction();
  ASSERT_EQ(run_statement(aborted, create_index), 0);
  ASSERT_TRUE(run_task(aborted.send_abort(1)).is_ok);
  EXPECT_FALSE(run_plain("{'listIndexes': 'seats'}").is_ok);

  TransactionClient& client = start_transaction();
  ASSERT_EQ(run_statement(client, "'create': 'rows'"), 0);
  ASSERT_EQ(run_statement(client, create_index), 0);
  ASSERT_EQ(run_statement(client, "'insert': 'seats', 'documents': [{'seat': 1}]"), 0);
  EXPECT_FALSE(run_plain("{'listIndexes': 'rows'}").is_ok);
  ASSERT_TRUE(run_task(client.send_commit(1)).is_ok);
  EXPECT_TRUE(run_plain("{'listIndexes': 'rows'}").is_ok);

  EXPECT_EQ(ErrorCode{run_statement(start_transaction(),
                                    "'insert': 'seats', 'documents': [{'seat': 1}]")},
            ErrorCode::duplicate_key);
  EXPECT_EQ(run_statement(start_transaction(), create_index), 0);
  EXPECT_EQ(ErrorCode{run_statement(
                start_transaction(),
                "'createIndexes': 'rows', 'indexes': [{'key': {'a': 1}, 'name': 'a'}]")},
            ErrorCode::not_supported_in_transaction);
}

// As in a cluster of many shards.
class LazyTransactionScenario : public TransactionScenario {
 protected:
  LazyTransactionScenario()
      : TransactionScenario(
            [](node::Settings& settings) { settings.router.snapshot_broadcast_shard_count = 0; }) {}

  void SetUp() override {
    TransactionScenario::SetUp();
    // A router's first transaction opens all shards.
    for (const std::size_t router_index : {1, 2})
      ASSERT_EQ(run_statement(start_transaction(router_index), format_find(0)), 0);
  }
};

TEST_F(LazyTransactionScenario, ATransactionContactsOnlyItsShards) {
  const MessageRule& rule =
      hold_rule(intercept_requests(methods::open_snapshot.id, MessageAction::drop, "", "shard0"));
  ASSERT_TRUE(run_task(write_transfer().send_commit(1)).is_ok);
  EXPECT_THAT(rule.get_matches(), IsEmpty());
}

TEST_F(LazyTransactionScenario, AnUncertainVersionFailsOnlyTheFirstAttempt) {
  TransactionClient& client = start_transaction(1);
  ASSERT_EQ(run_statement(client, format_find(0)), 0);
  // Gives shard1 a time beyond the snapshot's.
  ASSERT_TRUE(run_plain("{" + format_deposit(0, 1) + "}").is_ok);
  ASSERT_TRUE(run_plain("{" + format_deposit(1, 1) + "}").is_ok);
  EXPECT_EQ(ErrorCode{run_statement(client, format_find(1))}, ErrorCode::snapshot_unavailable);
  EXPECT_TRUE(is_transient(last_result_));

  client.start_transaction(2);
  ASSERT_EQ(run_statement(client, format_find(0)), 0);
  ASSERT_TRUE(run_plain("{" + format_deposit(0, 1) + "}").is_ok);
  ASSERT_TRUE(run_plain("{" + format_deposit(1, 1) + "}").is_ok);
  ASSERT_EQ(run_statement(client, format_find(1)), 0);
  EXPECT_EQ(get_balance(last_result_), 101);
}

class LimitedTransactionScenario : public TransactionScenario {
 protected:
  LimitedTransactionScenario()
      : TransactionScenario([](node::Settings& settings) {
          settings.shard.max_transaction_documents = 3;
          settings.shard.transaction_lifetime = settings.shard.snapshot_window = 2s;
          settings.shard.record_retention = 2s;
          settings.shard.session_sweep_interval = 1s;
        }) {}
};

TEST_F(LimitedTransactionScenario, ALargeTransactionChangesNothing) {
  TransactionClient& client = write_transfer();
  EXPECT_EQ(
      ErrorCode{run_statement(client, "'delete': 'accounts', 'deletes': [{'q': {}, 'limit': 0}]")},
      ErrorCode::transaction_too_large);
  EXPECT_FALSE(is_transient(last_result_));
  EXPECT_EQ(ErrorCode{run_task(client.send_commit(1)).error_code}, ErrorCode::no_such_transaction);
  EXPECT_EQ(run_plain("{'count': 'accounts'}").get_integer("n"), TransferWorkload::account_count);
}

TEST_F(LimitedTransactionScenario, LocksAndVersionsEndWithTheirLifetime) {
  TransactionClient& abandoned = write_transfer();
  TransactionClient& reader = start_transaction();
  ASSERT_EQ(run_statement(reader, format_find(2)), 0);
  ASSERT_TRUE(is_success(run_plain("{" + format_deposit(2, 1) + "}")));
  world_.run_for(3s);
  EXPECT_TRUE(run_task(write_transfer().send_commit(1)).is_ok);
  EXPECT_TRUE(is_transient(run_task(abandoned.send_commit(1))));
  EXPECT_EQ(ErrorCode{run_statement(reader, format_find(2))}, ErrorCode::snapshot_too_old);
}

TEST_F(LimitedTransactionScenario, AnExpiredDecisionIsNotReportedAsAnAbort) {
  TransactionClient& client = write_transfer();
  ASSERT_TRUE(run_task(client.send_commit(1)).is_ok);
  world_.run_for(5s);
  ASSERT_TRUE(is_success(run_plain("{" + format_deposit(0, 1) + "}")));
  world_.run_for(2s);
  const CommandResult repeated = run_task(client.send_commit(2));
  EXPECT_EQ(ErrorCode{repeated.error_code}, ErrorCode::incomplete_transaction_history);
  EXPECT_FALSE(is_transient(repeated));
}

// Account 1 expires once its field `expiry` has a past date.
class ExpiryTransactionScenario : public TransactionScenario {
 protected:
  ExpiryTransactionScenario()
      : TransactionScenario(
            [](node::Settings& settings) { settings.shard.document_expiry_interval = 100ms; }) {}

  void SetUp() override {
    TransactionScenario::SetUp();
    ASSERT_TRUE(run_plain("{'createIndexes': 'accounts', 'indexes': [{'key': {'expiry': 1}, "
                          "'name': 'expiry', 'expireAfterSeconds': 1}]}")
                    .is_ok);
    ASSERT_TRUE(
        run_plain("{" + format_update(1, "{'$currentDate': {'expiry': true}}") + "}").is_ok);
  }
};

TEST_F(ExpiryTransactionScenario, ASnapshotKeepsAnExpiredDocumentButCannotWriteIt) {
  TransactionClient& client = start_transaction();
  ASSERT_EQ(run_statement(client, format_find(0)), 0);
  world_.run_for(3s);
  ASSERT_THAT(read_balances(), ElementsAre(100, -1));
  ASSERT_EQ(
      run_statement(
          client, "'find': 'accounts', 'filter': {'expiry': {'$exists': true}}, 'hint': 'expiry'"),
      0);
  EXPECT_EQ(get_balance(last_result_), 100);
  EXPECT_EQ(ErrorCode{run_statement(client, format_deposit(1, 10))}, ErrorCode::write_conflict);
}

TEST_F(ExpiryTransactionScenario, AWrittenDocumentExpiresOnlyAfterTheCommit) {
  TransactionClient& client = write_transfer();
  world_.run_for(3s);
  EXPECT_THAT(read_balances(), ElementsAre(100, 100));
  EXPECT_TRUE(run_task(client.send_commit(1)).is_ok);
  world_.run_for(1s);
  EXPECT_THAT(read_balances(), ElementsAre(90, -1));
}

TEST_F(ExpiryTransactionScenario, APreparedRemovalOfTheDateSurvivesAFailover) {
  hold_rule(intercept_requests(methods::finish_transaction.id, MessageAction::drop, "shard2"));
  hold_rule(intercept_requests(methods::resolve_transaction.id, MessageAction::drop, "shard1"));
  TransactionClient& client = write_transfer();
  ASSERT_EQ(run_statement(client, format_update(1, "{'$unset': {'expiry': 1}}")), 0);
  ASSERT_TRUE(run_task(client.send_commit(1)).is_ok);
  wait_for_primary("shard1").kill();
  world_.run_for(6s);
  release_rules();
  world_.run_for(3s);
  EXPECT_THAT(read_balances(), ElementsAre(90, 110));
}

class UnfinalizedTransactionScenario : public TransactionScenario {
 protected:
  UnfinalizedTransactionScenario() : TransactionScenario({}, ClusterVersion::release_0_2) {}
};

TEST_F(UnfinalizedTransactionScenario, TransactionsNeedTheClusterVersion) {
  EXPECT_EQ(ErrorCode{run_statement(start_transaction(), format_deposit(0, 1))},
            ErrorCode::illegal_operation);
  ASSERT_TRUE(run_task(cluster_.finalize_upgrade(no_deadline)).ok());
  world_.run_for(10s);
  EXPECT_TRUE(run_task(write_transfer().send_commit(1)).is_ok);
}

}  // namespace
}  // namespace waybill::simulation
