#include "runtime/real/event_loop.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "runtime/buffered_stream.h"
#include "runtime/real/real_runtime.h"

namespace waybill {
namespace {

using Streams = std::vector<std::unique_ptr<BufferedStream>>;

std::ptrdiff_t count_streams_with_input(const Streams& streams) {
  return std::ranges::count_if(streams,
                               [](const auto& each) { return !each->get_input().empty(); });
}

Task<> connect_streams(Runtime& runtime, std::size_t count, Channel channel, Streams& senders,
                       Streams& receivers) {
  Network& network = runtime.get_network();
  Condition connection_accepted(runtime);
  const auto listener = network.listen("127.0.0.1:0", channel, [&](auto stream) {
    receivers.push_back(std::make_unique<BufferedStream>(runtime, std::move(stream)));
    connection_accepted.notify_all();
  });
  const std::string address = fmt::format("127.0.0.1:{}", (*listener)->get_port());
  for (; count > 0; --count) {
    senders.push_back(std::make_unique<BufferedStream>(runtime, network.connect(address, channel)));
    while (receivers.size() < senders.size()) co_await connection_accepted.wait();
    while (!senders.back()->get_stream().was_connected()) co_await sleep_for(runtime, 1ms);
  }
}

Task<> send_to_bulk_streams_first(Runtime& runtime) {
  constexpr std::size_t stream_count = 100;
  Streams senders;
  Streams receivers;
  co_await connect_streams(runtime, stream_count, Channel::client, senders, receivers);
  for (const auto& receiver : receivers) receiver->get_stream().set_bulk(true);
  receivers.back()->get_stream().set_bulk(false);

  for (const auto& sender : senders) sender->write("a");
  EXPECT_TRUE((co_await receivers.back()->read_at_least(1)).ok());
  EXPECT_LT(count_streams_with_input(receivers), stream_count / 2);
  for (const auto& receiver : receivers) EXPECT_TRUE((co_await receiver->read_at_least(1)).ok());
}

TEST(EventLoopTest, ReadsOtherStreamsBeforeABacklogOfBulkStreams) {
  RealRuntime runtime;
  runtime.run_task(send_to_bulk_streams_first(runtime));
}

Task<> disconnect_before_input(Runtime& runtime) {
  constexpr std::size_t stream_count = 100;
  Streams senders;
  Streams receivers;
  co_await connect_streams(runtime, stream_count, Channel::client, senders, receivers);
  senders.erase(senders.begin(), senders.end() - 1);
  senders.back()->write("a");
  EXPECT_TRUE((co_await receivers.back()->read_at_least(1)).ok());
  receivers.pop_back();
  // A close is reported at the end of its turn.
  co_await yield(runtime);
  EXPECT_LT(std::ranges::count_if(receivers, &BufferedStream::is_closed), stream_count / 2);
  for (const auto& receiver : receivers) EXPECT_FALSE((co_await receiver->read_at_least(1)).ok());
}

TEST(EventLoopTest, ReadsOtherStreamsBeforeABurstOfDisconnections) {
  RealRuntime runtime;
  runtime.run_task(disconnect_before_input(runtime));
}

// After one byte, which makes the receiver edge-triggered, the sender writes `byte_count` and may
// close. No later event can reveal what a read has left behind.
Task<> send_last_input(Runtime& runtime, std::size_t byte_count, bool should_close) {
  Streams senders;
  Streams receivers;
  // A client's output would be sent no faster than it is read.
  co_await connect_streams(runtime, 1, Channel::internal, senders, receivers);
  BufferedStream& receiver = *receivers.front();
  senders.front()->write("a");
  EXPECT_TRUE((co_await receiver.read_at_least(1)).ok());
  co_await yield(runtime);
  senders.front()->write(std::string(byte_count, 'b'));
  if (should_close) senders.clear();
  const MonotonicTime deadline = runtime.get_deadline_after(20s);
  EXPECT_TRUE((co_await receiver.read_at_least(1 + byte_count, deadline)).ok());
  if (!should_close) co_return;
  EXPECT_FALSE((co_await receiver.read_at_least(2 + byte_count, deadline)).ok());
  EXPECT_TRUE(receiver.is_closed());
}

TEST(EventLoopTest, ReportsACloseThatArrivesWithTheLastInput) {
  RealRuntime runtime;
  runtime.run_task(send_last_input(runtime, 10, true));
}

TEST(EventLoopTest, ReadsInputThatExceedsOneRead) {
  RealRuntime runtime;
  for (const std::size_t byte_count : {200'000, 1'000'000, 8'000'000})
    runtime.run_task(send_last_input(runtime, byte_count, false));
}

// Writes a byte to another node in each turn, while `client_count` clients have input. Returns the
// most bytes that were left unsent, and then waits without input until all have been sent.
Task<std::size_t> measure_deferred_bytes(Runtime& runtime, std::size_t client_count) {
  constexpr std::size_t turn_count = 22;
  Streams senders;
  Streams receivers;
  co_await connect_streams(runtime, client_count, Channel::client, senders, receivers);
  Streams node_senders;
  Streams node_receivers;
  co_await connect_streams(runtime, 1, Channel::internal, node_senders, node_receivers);
  std::size_t max_bytes = 0;
  for (std::size_t turn = 0; turn < turn_count; ++turn) {
    for (const auto& sender : senders) sender->write("a");
    node_senders.front()->write("a");
    co_await yield(runtime);
    max_bytes = std::max(max_bytes, node_senders.front()->get_stream().get_unsent_bytes());
  }
  EXPECT_TRUE((co_await node_receivers.front()->read_at_least(turn_count)).ok());
  co_return max_bytes;
}

TEST(EventLoopTest, OnlyASaturatedRouterDefersItsRequestsAndOnlyForAFewTurns) {
  RealRuntime runtime;
  EXPECT_EQ(runtime.run_task(measure_deferred_bytes(runtime, 300)), 0);
  Pacer::ClientHistory history;
  runtime.get_pacer().record_client_request(history, runtime.get_monotonic_time());
  const std::size_t deferred_bytes = runtime.run_task(measure_deferred_bytes(runtime, 300));
  EXPECT_GE(deferred_bytes, 1);
  EXPECT_LE(deferred_bytes, 7);
  EXPECT_EQ(runtime.run_task(measure_deferred_bytes(runtime, 30)), 0);
}

}  // namespace
}  // namespace waybill
