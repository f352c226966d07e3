#include <gtest/gtest.h>

#include "router/testing/scripted_cluster.h"

namespace waybill::router {
namespace {

using document::DocumentView;
using document::make_document;
using testing::ScriptedCluster;

constexpr const char* find_command = "{'find': 'parcels', 'filter': {'_id': 1}, '$db': 'test'}";

class PointReadTest : public ::testing::Test {
 protected:
  PointReadTest() {
    cluster_.list_shards = [this](const auto& request) {
      messages::ListShardsReply reply = ScriptedCluster::make_shard_list(request);
      reply.mutable_shards(0)->set_set_id(set_id_);
      return reply;
    };
    cluster_.get_documents = [this](const auto& /*request*/) {
      messages::GetReply reply;
      reply.add_documents(make_document(fmt::format("{{'_id': 1, 'call': {}}}", ++call_count_)));
      return reply;
    };
    cluster_.runtime.run_task(run_find());
    call_count_ = 0;
  }

  Task<> run_find() {
    const std::string body = make_document(find_command);
    const Result<std::string_view> reply = co_await client_.run_command(body, no_deadline);
    reply_ = *reply;
  }

  // Starts a find, and returns while its shard is delaying the answer.
  void start_delayed_find(Duration delay) {
    cluster_.answer_delay = delay;
    tasks_.spawn(run_find());
    run_for(5ms);
    cluster_.answer_delay = {};
  }

  static Task<> sleep(Runtime& runtime, Duration duration) {
    co_await sleep_for(runtime, duration);
  }
  void run_for(Duration duration) { cluster_.runtime.run_task(sleep(cluster_.runtime, duration)); }

  ScriptedCluster cluster_;
  wire::Client client_{cluster_.runtime, ScriptedCluster::router_address};
  std::uint64_t set_id_ = 1;
  int call_count_ = 0;
  std::string reply_;
  TaskGroup tasks_{cluster_.runtime};
};

TEST_F(PointReadTest, DocumentFromAReplacedSetIsDiscarded) {
  start_delayed_find(25ms);
  ++set_id_;
  cluster_.run_command("{'find': 'shards'}", "config");
  cluster_.runtime.run_task(tasks_.wait_until_empty());
  EXPECT_EQ(call_count_, 2);
  EXPECT_EQ(DocumentView(reply_).get("cursor").as_document().bytes(),
            make_document("{'firstBatch': [{'_id': 1, 'call': 2}], 'id': {'$numberLong': '0'}, "
                          "'ns': 'test.parcels'}"));
}

TEST_F(PointReadTest, DisconnectionCancelsTheCallInEitherWait) {
  for (const Duration wait : {0ms, 100ms}) {
    start_delayed_find(wait + 20ms);
    run_for(wait);
    tasks_.cancel_all();
    client_.close();
    run_for(1s);
    EXPECT_EQ(call_count_, 0);
  }
}

}  // namespace
}  // namespace waybill::router
