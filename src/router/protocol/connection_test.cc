// Limits on clients, and shutdown.

#include <gtest/gtest.h>

#include "router/testing/scripted_cluster.h"
#include "runtime/buffered_stream.h"

namespace waybill::router {
namespace {

using document::DocumentView;
using document::make_document;
using testing::ScriptedCluster;

std::unique_ptr<BufferedStream> connect_raw_client(ScriptedCluster& cluster) {
  return std::make_unique<BufferedStream>(
      cluster.runtime,
      cluster.runtime.get_network().connect(ScriptedCluster::router_address, Channel::client));
}

std::string make_frame(std::string_view json, std::uint32_t flags = 0) {
  std::string frame;
  wire::begin_message(frame, 1, 0, flags);
  frame += make_document(json);
  wire::finish_frame(frame, 0);
  return frame;
}

// Returns the start of a frame that declares twice `size` bytes.
std::string make_partial_frame(std::uint32_t size) {
  std::string frame;
  append_little_endian(frame, 2 * size);
  frame.resize(size);
  return frame;
}

// Removes and returns the bodies of the replies that have arrived.
std::vector<std::string> take_replies(BufferedStream& stream) {
  std::vector<std::string> replies;
  while (!stream.get_input().empty()) {
    const std::size_t size = *wire::get_frame_size(stream.get_input());
    replies.emplace_back(wire::parse_message(stream.get_input().substr(0, size))->body);
    stream.consume_input(size);
  }
  return replies;
}

std::int64_t get_code(const std::string& reply) {
  return DocumentView(reply).get("code").to_exact_int64().value_or(0);
}

TEST(ConnectionTest, RunsPipelinedRequestsInOrderAndOmitsUnrequestedReplies) {
  ScriptedCluster cluster;
  int write_count = 0;
  cluster.write_documents = [&](const messages::WriteRequest& request) {
    ++write_count;
    return ScriptedCluster::make_write_reply(request);
  };
  const auto stream = connect_raw_client(cluster);
  const std::string write =
      make_frame("{'insert': 'a', 'documents': [{}], '$db': 'test'}", wire::more_to_come_flag);
  stream->write(write + write + make_frame("{'nothing': 1, '$db': 'test'}") +
                make_frame("{'ping': 1, '$db': 'test'}"));
  cluster.world.run_for(1s);
  const std::vector<std::string> replies = take_replies(*stream);
  EXPECT_EQ(write_count, 2);
  ASSERT_EQ(replies.size(), 2);
  EXPECT_EQ(get_code(replies[0]), 59);
  EXPECT_EQ(get_code(replies[1]), 0);
}

TEST(ConnectionTest, ClosesSilentAndStalledClientsButNotIdleOnes) {
  ScriptedCluster cluster({.client_timeout = 10s});
  const auto silent = connect_raw_client(cluster);
  const auto stalled = connect_raw_client(cluster);
  const auto idle = connect_raw_client(cluster);
  const std::string ping = make_frame("{'ping': 1, '$db': 'test'}");
  stalled->write(ping + make_partial_frame(100));
  idle->write(ping);
  for (int second = 0; second < 12; ++second) {
    cluster.world.run_for(1s);
    stalled->write("x");
  }
  EXPECT_TRUE(silent->is_closed());
  EXPECT_TRUE(stalled->is_closed());
  EXPECT_FALSE(idle->is_closed());
}

TEST(ConnectionTest, ExceededBufferBudgetEvictsTheOldestStalledClient) {
  ScriptedCluster cluster({.max_client_buffer_bytes = 250'000});
  std::vector<std::unique_ptr<BufferedStream>> streams;
  for (int index = 0; index < 3; ++index) {
    streams.push_back(connect_raw_client(cluster));
    streams.back()->write(make_partial_frame(100'000));
    cluster.world.run_for(1s);
  }
  EXPECT_TRUE(streams[0]->is_closed());
  EXPECT_FALSE(streams[1]->is_closed());
  EXPECT_FALSE(streams[2]->is_closed());
}

TEST(ConnectionTest, ConnectionAboveTheLimitGetsAnErrorAndIsClosed) {
  ScriptedCluster cluster({.max_connection_count = 1});
  EXPECT_EQ(get_code(cluster.run_command("{'ping': 1}")), 0);
  const auto stream = connect_raw_client(cluster);
  stream->write(make_frame("{'hello': 1, '$db': 'admin'}"));
  cluster.world.run_for(100ms);
  EXPECT_EQ(get_code(take_replies(*stream).at(0)), 462);
  EXPECT_TRUE(stream->is_closed());
  EXPECT_EQ(get_code(cluster.run_command("{'ping': 1}")), 0);
}

TEST(ConnectionTest, CommandAboveTheLimitIsRefusedAsOverload) {
  ScriptedCluster cluster({.max_running_command_count = 1});
  cluster.get_documents = [](const auto&) { return Error{ErrorCode::shard_behind, "scripted"}; };
  const auto stream = connect_raw_client(cluster);
  stream->write(make_frame("{'find': 'a', 'filter': {'_id': 1}, '$db': 'test'}"));
  cluster.world.run_for(100ms);
  const std::string reply = cluster.run_command("{'insert': 'a', 'documents': [{}]}");
  EXPECT_EQ(get_code(reply), 462);
  EXPECT_EQ(DocumentView(reply).get_path("errorLabels.0").as_string(), "SystemOverloadedError");
  EXPECT_EQ(get_code(cluster.run_command("{'ping': 1}")), 0);
}

// Makes an updateMany take one batch each second, and returns the count of batches so far.
std::shared_ptr<int> script_slow_update(ScriptedCluster& cluster, int total_batch_count) {
  cluster.run_command("{'find': 'a'}");
  auto batch_count = std::make_shared<int>(0);
  cluster.answer_delay = 1s;
  cluster.write_documents = [=](const messages::WriteRequest& request) {
    messages::WriteReply reply = ScriptedCluster::make_write_reply(request);
    if (++*batch_count < total_batch_count) {
      reply.mutable_results(0)->set_resume_key(
          document::encode_key(document::Value::make_int32(*batch_count)));
    }
    return reply;
  };
  return batch_count;
}

constexpr std::string_view update_many =
    "{'update': 'a', '$db': 'test', 'updates': "
    "[{'q': {'_id': {'$lt': 99}}, 'u': {'$set': {'a': 1}}, 'multi': true}]}";

TEST(ConnectionTest, OnlyAnUnacknowledgedWriteContinuesWithoutItsClient) {
  for (const std::uint32_t flags : {0U, wire::more_to_come_flag}) {
    ScriptedCluster cluster;
    const auto batch_count = script_slow_update(cluster, 60);
    auto writer = connect_raw_client(cluster);
    writer->write(make_frame(update_many, flags));
    cluster.world.run_for(2500ms);
    writer.reset();
    cluster.world.run_for(2min);
    EXPECT_EQ(*batch_count, flags == 0 ? 2 : 60);
  }
}

TEST(ConnectionTest, ShutdownWaitsForALongUpdate) {
  ScriptedCluster cluster;
  script_slow_update(cluster, 60);
  const auto writer = connect_raw_client(cluster);
  writer->write(make_frame(update_many));
  cluster.world.run_for(100ms);
  cluster.router_runtime.run_task(cluster.router.shut_down());
  cluster.world.run_for(100ms);
  EXPECT_EQ(DocumentView(take_replies(*writer).at(0)).get("n").to_int64(), 60);
}

TEST(ConnectionTest, ShutdownFailsMonitorsAndFinishesRunningCommands) {
  ScriptedCluster cluster;
  const std::string hello = cluster.run_command("{'hello': 1}");
  const auto monitor = connect_raw_client(cluster);
  monitor->write(make_frame(
      fmt::format(
          R"({{"hello": 1, "maxAwaitTimeMS": 10000, "topologyVersion": {}, "$db": "admin"}})",
          document::to_json(DocumentView(hello).get("topologyVersion").as_document())),
      wire::exhaust_allowed_flag));
  const MonotonicTime recovery_time = cluster.runtime.get_deadline_after(2s);
  cluster.write_documents =
      [&](const messages::WriteRequest& request) -> Result<messages::WriteReply> {
    if (cluster.runtime.get_monotonic_time() < recovery_time)
      return Error{ErrorCode::shard_behind, "scripted"};
    return ScriptedCluster::make_write_reply(request);
  };
  const auto writer = connect_raw_client(cluster);
  writer->write(make_frame("{'insert': 'a', 'documents': [{}], '$db': 'test'}"));
  cluster.world.run_for(100ms);
  EXPECT_TRUE(monitor->get_input().empty());

  cluster.router_runtime.run_task(cluster.router.shut_down());
  cluster.world.run_for(100ms);
  EXPECT_EQ(get_code(take_replies(*monitor).at(0)), 91);
  EXPECT_EQ(get_code(take_replies(*writer).at(0)), 0);
  EXPECT_TRUE(writer->is_closed());
}

}  // namespace
}  // namespace waybill::router
