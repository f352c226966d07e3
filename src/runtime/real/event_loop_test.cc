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

Task<> send_to_bulk_streams_first(Runtime& runtime) {
  constexpr std::size_t stream_count = 100;
  Network& network = runtime.get_network();
  Streams senders;
  Streams receivers;
  Condition connection_accepted(runtime);
  const auto listener = network.listen("127.0.0.1:0", Channel::client, [&](auto stream) {
    stream->set_bulk(true);
    receivers.push_back(std::make_unique<BufferedStream>(runtime, std::move(stream)));
    connection_accepted.notify_all();
  });
  const std::string address = fmt::format("127.0.0.1:{}", (*listener)->get_port());
  while (senders.size() < stream_count) {
    senders.push_back(
        std::make_unique<BufferedStream>(runtime, network.connect(address, Channel::client)));
    while (receivers.size() < senders.size()) co_await connection_accepted.wait();
    while (!senders.back()->get_stream().was_connected()) co_await sleep_for(runtime, 1ms);
  }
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

}  // namespace
}  // namespace waybill
