// What clients receive when shards refuse, fail or answer in part.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "router/testing/scripted_cluster.h"
#include "router/write/contended_keys.h"

namespace waybill::router {
namespace {

using document::DocumentView;
using document::make_document;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using testing::ScriptedCluster;

constexpr const char* retryable_insert =
    "{'insert': 'parcels', 'documents': [{'_id': 1}, {'_id': 200}], 'txnNumber': 1,"
    " 'lsid': {'id': {'$binary': {'base64': 'AAAAAAAAAAAAAAAAAAAAAA==', 'subType': '04'}}}}";

std::int64_t get_number(const std::string& reply, std::string_view path) {
  return DocumentView(reply).get_path(path).to_exact_int64().value_or(-1);
}

std::vector<std::string> get_labels(const std::string& reply) {
  std::vector<std::string> labels;
  for (const auto& [index, label] : DocumentView(reply).get("errorLabels").as_document()) {
    labels.emplace_back(label.as_string());
  }
  return labels;
}

std::vector<std::int64_t> get_ids(const std::string& reply, std::string_view path) {
  std::vector<std::int64_t> ids;
  for (const auto& [index, document] : DocumentView(reply).get_path(path).as_document()) {
    ids.push_back(document.as_document().get("_id").to_int64());
  }
  return ids;
}

Error make_shard_error(ErrorCode code, bool outcome_unknown) {
  return {code, "scripted", outcome_unknown};
}

Task<> run_client(Runtime& runtime, std::string command) {
  wire::Client client(runtime, ScriptedCluster::router_address);
  const auto reply = co_await client.run_command(command, no_deadline);
  EXPECT_EQ(get_number(std::string(*reply), "n"), 1);
}

TEST(RouterWriteTest, OnlyTheExcessWritersOfOneDocumentAreBulkWork) {
  ScriptedCluster cluster;
  cluster.run_command("{'insert': 'parcels', 'documents': [{'_id': 0}]}");
  cluster.write_delay = 50ms;
  int bulk_count = 0;
  cluster.write_documents = [&](const auto& request) {
    if (get_work_class(cluster.runtime) == WorkClass::bulk) ++bulk_count;
    return ScriptedCluster::make_write_reply(request);
  };
  const auto count_bulk_writes = [&](std::size_t document_count) {
    TaskGroup clients(cluster.runtime);
    for (std::size_t index = 0; index < ContendedKeys::max_uncontended_write_count + 8; ++index) {
      clients.spawn(run_client(cluster.runtime, make_document(fmt::format(
                                                    "{{'delete': 'parcels', 'deletes': [{{'q': "
                                                    "{{'_id': {}}}, 'limit': 1}}], '$db': 'test'}}",
                                                    index % document_count))));
    }
    cluster.runtime.run_task(clients.wait_until_empty());
    return std::exchange(bulk_count, 0);
  };
  EXPECT_EQ(count_bulk_writes(1), 8);
  EXPECT_EQ(count_bulk_writes(2), 0);
}

TEST(RouterWriteTest, RefusedWriteIsLabelledAsNotPerformed) {
  ScriptedCluster cluster({.request_timeout = 200ms});
  cluster.write_documents = [](const auto&) {
    return make_shard_error(ErrorCode::shard_behind, false);
  };
  const std::string reply = cluster.run_command(retryable_insert);
  EXPECT_EQ(get_number(reply, "code"), 262);
  EXPECT_THAT(get_labels(reply), ElementsAre("RetryableWriteError", "NoWritesPerformed"));
}

TEST(RouterWriteTest, DeadlineErrorNamesTheLastTwoFailures) {
  ScriptedCluster cluster({.request_timeout = 200ms});
  int attempt_count = 0;
  cluster.write_documents = [&](const auto&) {
    return make_error(ErrorCode::shard_behind, "cause {}", ++attempt_count);
  };
  const std::string reply = cluster.run_command(retryable_insert);
  EXPECT_THAT(std::string(DocumentView(reply).get("errmsg").as_string()),
              ::testing::HasSubstr(fmt::format("cause {}; previous failure: cause {}",
                                               attempt_count, attempt_count - 1)));
}

// `tags` is a value that the dropped collection's shard key `{tags: 1}` does not permit.
void expect_insert_despite_dropped_shard_key(const std::string& tags) {
  ScriptedCluster cluster;
  int follower_reply_count = 0;
  cluster.get_routing =
      [&, get_current = cluster.get_routing](
          const routing::RoutingRequest& request) -> Result<routing::RoutingReply> {
    if (request.is_linearizable() && follower_reply_count < 2) return routing::RoutingReply();
    routing::RoutingReply reply = *get_current(request);
    routing::RoutingDelta map;
    EXPECT_TRUE(map.ParseFromString(reply.delta()));
    if (request.is_linearizable()) {
      map.set_incarnation(2);
      map.mutable_metadata()->set_incarnation(2);
    } else {
      ++follower_reply_count;
      map.mutable_metadata()->set_shard_key(make_document("{'tags': 1}"));
    }
    reply.set_delta(map.SerializeAsString());
    return reply;
  };
  cluster.get_documents = [](const messages::GetRequest& request) -> Result<messages::GetReply> {
    EXPECT_EQ(request.header().incarnation(), 1);
    return make_shard_error(ErrorCode::stale_routing, false);
  };
  const std::string reply =
      cluster.run_command("{'insert': 'parcels', 'documents': [{'_id': 1, 'tags': " + tags + "}]}");
  EXPECT_EQ(get_number(reply, "n"), 1);
  EXPECT_EQ(follower_reply_count, 2);
}

TEST(RouterWriteTest, DroppedShardKeyFromAConfigFollowerDoesNotRefuseAnInsert) {
  expect_insert_despite_dropped_shard_key("[1]");
}

TEST(RouterWriteTest, KeyLimitUnderADroppedShardKeyDoesNotRefuseAnInsert) {
  expect_insert_despite_dropped_shard_key("'" + std::string(20'000, 'x') + "'");
}

TEST(RouterWriteTest, UnknownOutcomeStaysUnknownAfterLaterRefusals) {
  ScriptedCluster cluster({.request_timeout = 200ms});
  int attempt_count = 0;
  cluster.write_documents = [&](const auto&) {
    const bool is_first = ++attempt_count == 1;
    return make_shard_error(is_first ? ErrorCode::timeout : ErrorCode::overloaded, is_first);
  };
  const std::string reply = cluster.run_command(retryable_insert);
  EXPECT_GT(attempt_count, 1);
  EXPECT_EQ(get_number(reply, "code"), 262);
  EXPECT_THAT(get_labels(reply), ElementsAre("RetryableWriteError"));
}

TEST(RouterWriteTest, PartlyAppliedBatchIsNotLabelledAsNotPerformed) {
  ScriptedCluster cluster({.request_timeout = 200ms});
  cluster.write_documents =
      [](const messages::WriteRequest& request) -> Result<messages::WriteReply> {
    if (request.statements(0).index() == 0) return ScriptedCluster::make_write_reply(request);
    return make_shard_error(ErrorCode::overloaded, false);
  };
  EXPECT_THAT(get_labels(cluster.run_command(retryable_insert)),
              ElementsAre("RetryableWriteError"));
}

TEST(RouterWriteTest, UnfinishedMultiWriteIsNotLabelledAsNotPerformed) {
  ScriptedCluster cluster({.request_timeout = 200ms});
  int request_count = 0;
  cluster.write_documents = [&](const auto&) -> Result<messages::WriteReply> {
    if (++request_count > 1) return make_shard_error(ErrorCode::shard_behind, false);
    messages::WriteReply reply;
    reply.add_results()->set_resume_key(document::encode_key(document::Value::make_int32(8)));
    return reply;
  };
  const std::string reply = cluster.run_command(
      "{'delete': 'parcels', 'deletes': [{'q': {'_id': {'$lt': 50}}, 'limit': 0}]}");
  EXPECT_EQ(get_number(reply, "code"), 262);
  EXPECT_THAT(get_labels(reply), ElementsAre());
}

TEST(RouterWriteTest, MultiWriteCountsWritesAboveAResumeKeyAfterAnErrorOnAnotherShard) {
  ScriptedCluster cluster;
  std::deque<messages::StatementResult> results(3);
  results[0].mutable_error()->set_code(14);
  results[1].set_resume_key(std::string(1, '\0'));
  results[2].set_count(5);
  cluster.write_documents = [&](const auto&) {
    messages::WriteReply reply;
    *reply.add_results() = results.at(0);
    results.pop_front();
    return reply;
  };
  const std::string reply =
      cluster.run_command("{'delete': 'parcels', 'deletes': [{'q': {}, 'limit': 0}]}");
  EXPECT_EQ(get_number(reply, "n"), 5);
}

TEST(RouterWriteTest, WriteWithoutTransactionNumberIsRepeatedUnderOneIdentity) {
  ScriptedCluster cluster;
  std::vector<std::string> attempts;
  cluster.write_documents = [&](messages::WriteRequest request) -> Result<messages::WriteReply> {
    request.clear_header();
    attempts.push_back(request.SerializeAsString());
    if (attempts.size() == 1) return make_shard_error(ErrorCode::timeout, true);
    return ScriptedCluster::make_write_reply(request);
  };
  const std::string command = "{'insert': 'parcels', 'documents': [{'weight': 3}]}";
  EXPECT_EQ(get_number(cluster.run_command(command), "n"), 1);
  EXPECT_EQ(get_number(cluster.run_command(command), "n"), 1);
  ASSERT_EQ(attempts.size(), 3);
  EXPECT_EQ(attempts[0], attempts[1]);
  EXPECT_NE(attempts[1], attempts[2]);
}

TEST(RouterWriteTest, GeneratedIdIsTheSameInADriversRetry) {
  std::vector<std::string> keys;
  std::optional<messages::Statement> recorded;
  for (const Duration start_delay : {0s, 5s}) {
    ScriptedCluster cluster;
    cluster.world.run_for(start_delay);
    cluster.write_documents = [&](const messages::WriteRequest& request) {
      const messages::Statement& statement = request.statements(0);
      Result<messages::WriteReply> reply = ScriptedCluster::make_write_reply(request);
      if (statement.kind() == messages::STATEMENT_KIND_RECORD_VALUE) {
        if (!recorded) recorded = statement;
        EXPECT_EQ(statement.key(), recorded->key());
        reply->mutable_results(0)->set_document(recorded->document());
      } else {
        keys.push_back(statement.key());
      }
      return reply;
    };
    std::string command = retryable_insert;
    command.replace(command.find("{'_id': 1}, {'_id': 200}"), 24, "{'weight': 3}");
    cluster.run_command(command);
  }
  ASSERT_EQ(keys.size(), 2);
  EXPECT_EQ(keys[0], keys[1]);
}

TEST(RouterWriteTest, StatementsThatAShardLeftOutAreSentAgain) {
  ScriptedCluster cluster;
  std::vector<std::uint32_t> executed_indexes;
  cluster.write_documents = [&](const messages::WriteRequest& request) {
    executed_indexes.push_back(request.statements(0).index());
    messages::WriteReply reply;
    reply.add_results()->set_count(1);
    return reply;
  };
  const std::string reply = cluster.run_command(
      "{'insert': 'parcels', 'documents': [{'_id': 1}, {'_id': 2}, {'_id': 300}, {'_id': 4}]}");
  EXPECT_EQ(get_number(reply, "n"), 4);
  EXPECT_THAT(executed_indexes, ElementsAre(0, 1, 2, 3));
}

TEST(RouterWriteTest, InvalidDocumentStopsOnlyAnOrderedBatch) {
  ScriptedCluster cluster;
  const std::string documents = "'documents': [{'_id': 1}, {'_id': [2]}, {'_id': 300}]";
  const std::string ordered = cluster.run_command("{'insert': 'parcels', " + documents + "}");
  EXPECT_EQ(get_number(ordered, "n"), 1);
  EXPECT_EQ(get_number(ordered, "writeErrors.0.index"), 1);
  const std::string unordered =
      cluster.run_command("{'insert': 'parcels', 'ordered': false, " + documents + "}");
  EXPECT_EQ(get_number(unordered, "n"), 2);
  EXPECT_EQ(get_number(unordered, "writeErrors.0.index"), 1);
}

TEST(RouterWriteTest, SessionAboveTheLimitIsRefusedUntilAnotherExpires) {
  ScriptedCluster cluster({.max_session_count = 1});
  std::string other_insert = retryable_insert;
  other_insert.replace(other_insert.find("AAAA"), 4, "BBBB");
  EXPECT_EQ(get_number(cluster.run_command(retryable_insert), "n"), 2);
  EXPECT_EQ(get_number(cluster.run_command(other_insert), "code"), 261);
  EXPECT_EQ(get_number(cluster.run_command(retryable_insert), "n"), 2);
  cluster.world.run_for(61min);
  EXPECT_EQ(get_number(cluster.run_command(other_insert), "n"), 2);
}

// Each shard returns one document per batch, in an order that differs from the requested one.
messages::ScanReply scan_unsorted(const messages::ScanRequest& request) {
  const bool is_first_shard = request.intervals(0).min().empty();
  const std::array ids = is_first_shard ? std::array{5, 1, 3} : std::array{4, 6, 2};
  const std::size_t index = request.position().key().size();
  messages::ScanReply reply;
  reply.add_documents(make_document(fmt::format("{{'_id': {}}}", ids.at(index))));
  reply.add_sort_keys(std::to_string(ids.at(index)));
  if (index + 1 < ids.size()) reply.mutable_next_position()->set_key(std::string(index + 1, 'x'));
  return reply;
}

TEST(RouterCursorTest, SortsAcrossShardsAndBatches) {
  ScriptedCluster cluster;
  cluster.scan_documents = scan_unsorted;
  const std::string first = cluster.run_command(
      "{'find': 'parcels', 'sort': {'rank': 1}, 'skip': 1, 'limit': 4, 'batchSize': 3}");
  EXPECT_THAT(get_ids(first, "cursor.firstBatch"), ElementsAre(2, 3, 4));
  const std::string get_more =
      fmt::format("{{'getMore': {{'$numberLong': '{}'}}, 'collection': 'parcels'}}",
                  get_number(first, "cursor.id"));
  const std::string second = cluster.run_command(get_more);
  EXPECT_THAT(get_ids(second, "cursor.nextBatch"), ElementsAre(5));
  EXPECT_EQ(get_number(second, "cursor.id"), 0);
  EXPECT_EQ(get_number(cluster.run_command(get_more), "code"), 43);
}

TEST(RouterCursorTest, SortAboveTheMemoryLimitFailsWithoutTheDisk) {
  ScriptedCluster cluster({.query_memory_bytes = 200});
  cluster.scan_documents = scan_unsorted;
  EXPECT_EQ(get_number(cluster.run_command(
                           "{'find': 'parcels', 'sort': {'rank': 1}, 'allowDiskUse': false}"),
                       "code"),
            292);
}

TEST(RouterCursorTest, SortAboveTheSharedMemoryLimitIsRefusedAndReleasesItsCharge) {
  ScriptedCluster cluster({.max_running_query_bytes = 400});
  cluster.scan_documents = scan_unsorted;
  EXPECT_EQ(get_number(cluster.run_command("{'find': 'parcels', 'sort': {'rank': 1}}"), "code"),
            462);
  const std::string reply =
      cluster.run_command("{'find': 'parcels', 'sort': {'rank': 1}, 'limit': 1}");
  EXPECT_THAT(get_ids(reply, "cursor.firstBatch"), ElementsAre(1));
}

TEST(RouterCursorTest, CursorLimitIsFreedByTheTimeout) {
  ScriptedCluster cluster({.max_cursor_count = 1, .cursor_timeout = 1min});
  const std::string command = "{'find': 'parcels', 'batchSize': 0}";
  EXPECT_GT(get_number(cluster.run_command(command), "cursor.id"), 0);
  EXPECT_THAT(document::to_json(DocumentView(cluster.run_command(command))),
              HasSubstr("max_cursor_count=1"));
  cluster.world.run_for(2min);
  EXPECT_GT(get_number(cluster.run_command(command), "cursor.id"), 0);
}

TEST(RouterReadTest, UnavailableShardGivesARetryableCodeAlsoAtMaxTime) {
  ScriptedCluster cluster;
  cluster.get_documents = [](const auto&) {
    return make_shard_error(ErrorCode::shard_behind, false);
  };
  const std::string reply =
      cluster.run_command("{'find': 'parcels', 'filter': {'_id': 1}, 'maxTimeMS': 300}");
  EXPECT_EQ(get_number(reply, "code"), 262);
  EXPECT_THAT(get_labels(reply), IsEmpty());
}

TEST(RouterReadTest, RequestThatALiveShardHasQueuedIsNotRepeated) {
  ScriptedCluster cluster;
  const std::string command = "{'find': 'parcels', 'filter': {'_id': 1}}";
  cluster.run_command(command);
  int request_count = 0;
  cluster.get_documents = [&, answer = cluster.get_documents](const messages::GetRequest& request) {
    ++request_count;
    return answer(request);
  };
  cluster.answer_delay = 4 * Options().attempt_timeout;
  EXPECT_EQ(get_number(cluster.run_command(command), "ok"), 1);
  cluster.world.run_for(1min);
  EXPECT_EQ(request_count, 1);
}

TEST(RouterReadTest, ShardTimeoutRevalidatesTheTableWhileAnotherShardReturnsDocuments) {
  ScriptedCluster cluster;
  cluster.run_command("{'find': 'parcels'}");
  int revalidation_count = 0;
  cluster.get_routing = [&, answer = cluster.get_routing](const routing::RoutingRequest& request) {
    if (request.is_linearizable()) ++revalidation_count;
    return answer(request);
  };
  cluster.answer_delay = 2 * Options().stall_threshold;
  const auto run_find = [&] {
    const std::string reply = cluster.run_command("{'find': 'parcels', 'limit': 1}");
    cluster.world.run_for(Options().unreachable_refresh_interval);
    return get_ids(reply, "cursor.firstBatch");
  };
  cluster.scan_documents = scan_unsorted;
  EXPECT_EQ(run_find().size(), 1);
  EXPECT_EQ(revalidation_count, 0);

  cluster.scan_documents = [](const messages::ScanRequest& request) -> Result<messages::ScanReply> {
    if (request.intervals(0).min().empty()) return scan_unsorted(request);
    return make_shard_error(ErrorCode::timeout, false);
  };
  EXPECT_THAT(run_find(), ElementsAre(5));
  EXPECT_EQ(revalidation_count, 1);
}

TEST(RouterReadTest, EndlessScanExceedsMaxTime) {
  ScriptedCluster cluster;
  cluster.scan_documents = [](const auto&) {
    messages::ScanReply reply;
    reply.mutable_next_position()->set_key("x");
    return reply;
  };
  EXPECT_EQ(get_number(cluster.run_command("{'find': 'parcels', 'maxTimeMS': 300}"), "code"), 50);
}

TEST(RouterReadTest, ClientCannotPushTheClockFarAhead) {
  ScriptedCluster cluster;
  const std::string time = "{'$timestamp': {'t': 4000000000, 'i': 1}}";
  const std::string find =
      "{'find': 'parcels', 'filter': {'_id': 1}, '$clusterTime': {'clusterTime': " + time +
      "}, 'readConcern': {'afterClusterTime': " + time + "}";
  EXPECT_EQ(get_number(cluster.run_command(find + "}"), "ok"), 1);
  EXPECT_EQ(
      get_number(cluster.run_command(find + ", '$readPreference': {'mode': 'secondary'}}"), "code"),
      209);
  EXPECT_LT(get_seconds(cluster.router_runtime.get_hybrid_clock().get_time()), 4'000'000'000U);
}

TEST(RouterReadTest, RouterWithAnUnconfirmedClockRefusesNoTimeAsTooFarAhead) {
  ScriptedCluster cluster;
  AgreedClock& clock = cluster.router_runtime.get_agreed_clock();
  clock.require_agreement();
  clock.record_round({0s, 400 * 24h});
  const std::string find =
      "{'find': 'parcels', '$readPreference': {'mode': 'secondary'}, "
      "'readConcern': {'afterClusterTime': {'$timestamp': {'t': 4000000000, 'i': 1}}}}";
  EXPECT_EQ(get_number(cluster.run_command(find), "code"), 262);
}

TEST(RouterCommandTest, RefusesUnsupportedFeaturesByName) {
  ScriptedCluster cluster;
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"{'find': 'parcels', 'tailable': true}", "find.tailable"},
      {"{'find': 'parcels', 'fliter': {}}", "find.fliter"},
      {"{'create': 'parcels', 'capped': true}", "create.capped"},
      {"{'mapReduce': 'parcels'}", "mapReduce"},
      {"{'configureFailPoint': 'failCommand', 'mode': 'off'}", "no such command"}};
  for (const auto& [command, name] : cases) {
    const std::string reply = cluster.run_command(command);
    EXPECT_EQ(get_number(reply, "ok"), 0) << command;
    EXPECT_THAT(document::to_json(DocumentView(reply)), HasSubstr(name));
  }
}

}  // namespace
}  // namespace waybill::router
