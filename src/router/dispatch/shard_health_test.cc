// What concurrent clients receive while one shard does not answer.

#include <gtest/gtest.h>

#include <map>

#include "router/testing/scripted_cluster.h"

namespace waybill::router {
namespace {

constexpr int client_count = 100;
constexpr int success_code = 0;
constexpr int overload_code = 462;
constexpr int time_limit_code = 262;
constexpr const char* first_shard_read = "{'find': 'parcels', 'filter': {'_id': 1}, '$db': 'test'}";
constexpr const char* second_shard_read =
    "{'find': 'parcels', 'filter': {'_id': 200}, '$db': 'test'}";
constexpr const char* retryable_write =
    "{'insert': 'parcels', 'documents': [{'_id': 1}], 'txnNumber': {'$numberLong': '1'}, 'lsid': "
    "{'id': {'$binary': {'base64': 'AAAAAAAAAAAAAAAAAAAAAA==', 'subType': '04'}}}, '$db': 'test'}";
constexpr const char* unretryable_write =
    "{'insert': 'parcels', 'documents': [{'_id': 1}], '$db': 'test'}";
constexpr const char* hello = "{'hello': 1, '$db': 'admin'}";
constexpr int shutdown_code = 91;
const int limit = static_cast<int>(Options().max_stalled_command_count);

class ShardHealthTest : public ::testing::Test {
 protected:
  ShardHealthTest() {
    cluster_.get_documents =
        [this, answer = cluster_.get_documents](
            const messages::GetRequest& request) -> Result<messages::GetReply> {
      if (request.keys(0) >= first_available_key_) return answer(request);
      return make_error(ErrorCode::shard_behind, "scripted");
    };
  }

  void fail_keys_below(int key) {
    first_available_key_ = document::encode_key(document::Value::make_int32(key));
  }

  void stall_writes_of_first_shard() {
    cluster_.write_delay = 1s;
    cluster_.has_progress = [](std::string_view shard, RequestKind kind) {
      return shard != "shard1" || kind != RequestKind::write;
    };
  }

  void make_shards_unreachable() {
    fail_keys_below(1000);
    cluster_.has_progress = [](auto, const auto&) { return false; };
    cluster_.get_status = [](const auto&) {
      return make_error(ErrorCode::unavailable, "scripted");
    };
  }

  void start_clients(const char* command, int count = client_count) {
    for (int index = 0; index < count; ++index) tasks_.spawn(run_client(command));
  }

  Task<> run_client(const char* command) {
    wire::Client client(cluster_.runtime, testing::ScriptedCluster::router_address);
    const std::string body = document::make_document(command);
    const Result<std::string_view> reply = co_await client.run_command(body, no_deadline);
    ++reply_counts_[document::DocumentView(*reply).get("code").to_exact_int64().value_or(
        success_code)];
  }

  testing::ScriptedCluster cluster_;
  std::string first_available_key_;
  // By error code.
  std::map<std::int64_t, int> reply_counts_;
  TaskGroup tasks_{cluster_.runtime};
};

TEST_F(ShardHealthTest, OutageShorterThanTheTimeoutCausesNoError) {
  fail_keys_below(100);
  start_clients(first_shard_read);
  cluster_.world.run_for(1800ms);
  fail_keys_below(0);
  cluster_.world.run_for(1s);
  EXPECT_EQ(reply_counts_[success_code], client_count);
}

TEST_F(ShardHealthTest, StalledShardKeepsOnlyTheLimitWaitingAndRecovers) {
  fail_keys_below(100);
  start_clients(first_shard_read);
  cluster_.world.run_for(2500ms);
  EXPECT_EQ(reply_counts_[overload_code], client_count - limit);

  start_clients(first_shard_read);
  start_clients(second_shard_read);
  cluster_.world.run_for(500ms);
  EXPECT_EQ(reply_counts_[overload_code], 2 * client_count - limit);
  EXPECT_EQ(reply_counts_[success_code], client_count);

  fail_keys_below(0);
  cluster_.world.run_for(500ms);
  start_clients(first_shard_read);
  cluster_.world.run_for(500ms);
  EXPECT_EQ(reply_counts_[success_code], 2 * client_count + limit);
}

TEST_F(ShardHealthTest, AnswerForAnotherKeyEndsTheStall) {
  fail_keys_below(50);
  start_clients(first_shard_read);
  cluster_.world.run_for(3s);
  const char* other_key_read = "{'find': 'parcels', 'filter': {'_id': 60}, '$db': 'test'}";
  constexpr int read_count = 300;
  for (int index = 0; index < read_count; ++index) {
    start_clients(other_key_read, 1);
    cluster_.world.run_for(10ms);
  }
  EXPECT_GT(reply_counts_[success_code], read_count * 3 / 4);
}

TEST_F(ShardHealthTest, LastUnstalledShardIsNotLimited) {
  fail_keys_below(1000);
  start_clients(first_shard_read);
  cluster_.world.run_for(3s);
  reply_counts_.clear();
  start_clients(second_shard_read);
  cluster_.world.run_for(11s);
  EXPECT_EQ(reply_counts_[overload_code], 0);
  EXPECT_GE(reply_counts_[time_limit_code], client_count);
}

TEST_F(ShardHealthTest, TimelyReadsDoNotKeepStalledWritesWaiting) {
  stall_writes_of_first_shard();
  start_clients(retryable_write);
  constexpr int read_count = 40;
  for (int index = 0; index < read_count; ++index) {
    start_clients(first_shard_read, 1);
    cluster_.world.run_for(10ms);
  }
  // The evicted writes may have been applied, and the later ones were never sent.
  EXPECT_EQ(reply_counts_[time_limit_code], client_count - limit);
  start_clients(retryable_write);
  cluster_.world.run_for(50ms);
  EXPECT_EQ(reply_counts_[overload_code], client_count);
  EXPECT_EQ(reply_counts_[success_code], read_count);
}

TEST_F(ShardHealthTest, WritesStallEarlierIfThePrimaryAnswersReads) {
  stall_writes_of_first_shard();
  // The last answer arrives between two periodic checks.
  cluster_.write_delay = 40ms;
  start_clients(retryable_write, 1);
  cluster_.world.run_for(30ms);
  cluster_.write_delay = 1s;
  start_clients(retryable_write);
  cluster_.world.run_for(250ms);
  EXPECT_EQ(reply_counts_[time_limit_code], 0);
  cluster_.world.run_for(50ms);
  EXPECT_EQ(reply_counts_[time_limit_code], client_count - limit);
}

TEST_F(ShardHealthTest, WritesGetTheWholeTimeoutIfThePrimaryAnswersNoReads) {
  cluster_.write_delay = 1s;
  cluster_.has_progress = [](std::string_view shard, const auto&) { return shard != "shard1"; };
  start_clients(retryable_write);
  cluster_.world.run_for(340ms);
  EXPECT_EQ(reply_counts_[time_limit_code], 0);
  cluster_.world.run_for(60ms);
  EXPECT_EQ(reply_counts_[time_limit_code], client_count - limit);
}

TEST_F(ShardHealthTest, StallThatFillsTheGateEndsPacing) {
  stall_writes_of_first_shard();
  start_clients(retryable_write);
  cluster_.world.run_for(200ms);
  Pacer& pacer = cluster_.router_runtime.get_pacer();
  pacer.set_max_period(3ms);
  std::vector<Pacer::ClientHistory> clients(1000);
  for (MonotonicTime time{100ms}; !pacer.is_paced(); time += 100ms) {
    for (Pacer::ClientHistory& client : clients) pacer.record_client_request(client, time);
    pacer.evaluate_window(time + 1ms);
  }
  cluster_.world.run_for(100ms);
  EXPECT_FALSE(pacer.is_paced());
}

TEST_F(ShardHealthTest, WriteThatDriversCannotRetryIsNeverAbandoned) {
  stall_writes_of_first_shard();
  start_clients(unretryable_write);
  cluster_.world.run_for(500ms);
  start_clients(unretryable_write);
  cluster_.world.run_for(1s);
  EXPECT_EQ(reply_counts_[success_code], client_count);
  EXPECT_EQ(reply_counts_[overload_code], client_count);
}

TEST_F(ShardHealthTest, SlowRequestsOfAHealthyShardAreNotRefused) {
  cluster_.write_delay = 8s;
  start_clients(retryable_write);
  cluster_.world.run_for(9s);
  EXPECT_EQ(reply_counts_[success_code], client_count);
}

TEST_F(ShardHealthTest, ShardThatKeepsAnsweringLateIsLimitedButNoCallIsAbandoned) {
  stall_writes_of_first_shard();
  cluster_.write_delay = 0s;
  constexpr int write_count = 2000;
  for (int index = 0; index < write_count; ++index) {
    start_clients(retryable_write, 1);
    cluster_.world.run_for(1ms);
    cluster_.write_delay = std::min<Duration>(cluster_.write_delay + 1ms, 400ms);
  }
  cluster_.world.run_for(2s);
  EXPECT_GT(reply_counts_[overload_code], write_count / 3);
  EXPECT_EQ(reply_counts_[success_code] + reply_counts_[overload_code], write_count);
}

TEST_F(ShardHealthTest, NewPrimaryMayAnswerLateWhileItServesTheBacklogOfItsElection) {
  stall_writes_of_first_shard();
  const auto send_writes = [this](Duration write_delay, Duration duration) {
    for (Duration time{}; time < duration; time += 1ms) {
      start_clients(retryable_write, 1);
      cluster_.world.run_for(1ms);
      cluster_.write_delay = std::min<Duration>(cluster_.write_delay + 1ms, write_delay);
    }
  };
  cluster_.term = 1;
  send_writes(200ms, 1s);
  cluster_.term = 2;
  send_writes(500ms, rpc::max_backlog_duration - 200ms);
  EXPECT_EQ(reply_counts_[overload_code], 0);
  send_writes(500ms, 1s);
  EXPECT_GT(reply_counts_[overload_code], 0);
}

TEST_F(ShardHealthTest, ShardThatAnswersWithinTheTimeoutIsNotLimited) {
  stall_writes_of_first_shard();
  cluster_.write_delay = 200ms;
  constexpr int write_count = 2000;
  for (int index = 0; index < write_count; ++index) {
    start_clients(retryable_write, 1);
    cluster_.world.run_for(1ms);
  }
  cluster_.world.run_for(1s);
  EXPECT_EQ(reply_counts_[success_code], write_count);
}

TEST_F(ShardHealthTest, ScansThatTimeOutCauseNoRefusal) {
  cluster_.scan_documents = [](const auto&) { return make_error(ErrorCode::timeout, "scripted"); };
  start_clients("{'find': 'parcels', 'filter': {'_id': {'$lt': 50}}, '$db': 'test'}");
  cluster_.world.run_for(11s);
  EXPECT_EQ(reply_counts_[time_limit_code], client_count);
}

TEST_F(ShardHealthTest, CommandsBehindADropAreLimitedOnlyWhileAShardIsStalled) {
  cluster_.run_command("{'find': 'parcels', 'filter': {'_id': 200}}");
  cluster_.get_documents = [](const auto&) {
    routing::StaleRoutingDetail detail;
    detail.set_is_dropped(true);
    Error error = make_error(ErrorCode::stale_routing, "scripted");
    error.detail = detail.SerializeAsString();
    return error;
  };
  start_clients(second_shard_read);
  cluster_.world.run_for(3s);
  EXPECT_TRUE(reply_counts_.empty());

  stall_writes_of_first_shard();
  cluster_.world.run_for(700ms);
  EXPECT_EQ(reply_counts_[overload_code], client_count - limit);
  start_clients(second_shard_read);
  cluster_.world.run_for(50ms);
  EXPECT_EQ(reply_counts_[overload_code], 2 * client_count - limit);
}

TEST_F(ShardHealthTest, CommandsWithoutATableAreLimitedWhileTheConfigServiceIsDown) {
  cluster_.world.run_for(100ms);
  cluster_.servers.front().stop();
  start_clients(first_shard_read);
  cluster_.world.run_for(1500ms);
  EXPECT_EQ(reply_counts_[overload_code], client_count - limit);
}

TEST_F(ShardHealthTest, UnsortedScanLeavesAFailingShardForLast) {
  constexpr int batch_count = 20;
  int served_count = 0;
  int failed_count = 0;
  const std::string bound = document::encode_key(document::Value::make_int32(100));
  cluster_.scan_documents =
      [&](const messages::ScanRequest& request) -> Result<messages::ScanReply> {
    if (request.intervals(0).min() < bound) {
      ++failed_count;
      return make_error(ErrorCode::timeout, "scripted");
    }
    ++served_count;
    messages::ScanReply reply;
    reply.add_documents(document::make_document("{'_id': 200}"));
    reply.mutable_next_position();
    return reply;
  };
  cluster_.run_command(fmt::format("{{'find': 'parcels', 'batchSize': {}}}", batch_count));
  EXPECT_GE(served_count, batch_count);
  EXPECT_EQ(failed_count, 1);
}

TEST_F(ShardHealthTest, IsolatedRouterFailsHelloAndItsCommandsUntilAShardAnswers) {
  const auto get_status = cluster_.get_status;
  make_shards_unreachable();
  cluster_.reach_shard = [](const auto&) {
    messages::ReachShardReply reply;
    reply.set_is_reachable(true);
    return reply;
  };
  start_clients(first_shard_read, 1);
  cluster_.world.run_for(1500ms);
  start_clients(hello, 1);
  cluster_.world.run_for(50ms);
  EXPECT_EQ(reply_counts_[shutdown_code], 2);
  EXPECT_FALSE(cluster_.router.is_ready());

  cluster_.get_status = get_status;
  cluster_.world.run_for(500ms);
  EXPECT_TRUE(cluster_.router.is_ready());
}

TEST_F(ShardHealthTest, RouterStaysSelectableIfTheConfigServiceReachesNoShardEither) {
  make_shards_unreachable();
  start_clients(first_shard_read, 1);
  cluster_.world.run_for(5s);
  EXPECT_TRUE(cluster_.router.is_ready());
  EXPECT_TRUE(reply_counts_.empty());
}

}  // namespace
}  // namespace waybill::router
