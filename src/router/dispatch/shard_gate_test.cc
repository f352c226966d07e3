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

class ShardGateTest : public ::testing::Test {
 protected:
  ShardGateTest() {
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

TEST_F(ShardGateTest, OutageShorterThanTheTimeoutCausesNoError) {
  fail_keys_below(100);
  start_clients(first_shard_read);
  cluster_.world.run_for(1800ms);
  fail_keys_below(0);
  cluster_.world.run_for(1s);
  EXPECT_EQ(reply_counts_[success_code], client_count);
}

TEST_F(ShardGateTest, StalledShardKeepsOnlyTheLimitWaitingAndRecovers) {
  const int limit = static_cast<int>(Options().max_stalled_command_count);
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

TEST_F(ShardGateTest, AnswerForAnotherKeyEndsTheStall) {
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

TEST_F(ShardGateTest, LastUnstalledShardIsNotLimited) {
  fail_keys_below(1000);
  start_clients(first_shard_read);
  cluster_.world.run_for(3s);
  reply_counts_.clear();
  start_clients(second_shard_read);
  cluster_.world.run_for(11s);
  EXPECT_EQ(reply_counts_[overload_code], 0);
  EXPECT_GE(reply_counts_[time_limit_code], client_count);
}

}  // namespace
}  // namespace waybill::router
