#include "rpc/io/movable_stream.h"

#include <gtest/gtest.h>

#include "rpc/io/io_thread.h"
#include "runtime/buffered_stream.h"
#include "runtime/real/real_runtime.h"
#include "simulated_runtime/simulated_runtime.h"

namespace waybill::rpc {
namespace {

// Echoes whole units of unit_bytes, alternately by copy and by reference.
class EchoConnection final : StreamHandler {
 public:
  static constexpr std::size_t unit_bytes = 7;

  EchoConnection(Runtime& runtime, std::unique_ptr<Stream> accepted)
      : stream(runtime, std::move(accepted), [this] {
          stream->set_handler(*this);
          ++replacement_count;
        }) {
    stream->set_handler(*this);
  }

  MovableStream stream;
  int replacement_count = 0;
  int drain_count = 0;
  std::size_t consumed_bytes = 0;
  bool is_closed = false;

 private:
  std::size_t handle_data(std::string_view data) override {
    data.remove_suffix(data.size() % unit_bytes);
    stream->write(data.substr(0, data.size() / 2));
    stream->write_shared(std::make_shared<const std::string>(data.substr(data.size() / 2)));
    consumed_bytes += data.size();
    return data.size();
  }
  void handle_drain() override { ++drain_count; }
  void handle_close(const Error& /*error*/) override { is_closed = true; }
};

// A client and the EchoConnection that serves it, in one process with two I/O threads.
struct EchoPair {
  explicit EchoPair(Runtime& node_runtime)
      : runtime(node_runtime),
        first_thread(runtime, runtime.start_reactor().value()),
        second_thread(runtime, runtime.start_reactor().value()) {
    const auto handle_accept = [this](std::unique_ptr<Stream> stream) {
      server.emplace(runtime, std::move(stream));
    };
    listener =
        runtime.get_network().listen("127.0.0.1:0", Channel::internal, handle_accept).value();
    const std::string address = fmt::format("127.0.0.1:{}", listener->get_port());
    client.emplace(runtime, runtime.get_network().connect(address, Channel::internal));
  }

  Task<> wait_until(std::function<bool()> predicate) const {
    const MonotonicTime deadline = runtime.get_deadline_after(60s);
    while (!predicate()) {
      CHECK(runtime.get_monotonic_time() < deadline, "the condition did not hold within 60 s");
      co_await sleep_for(runtime, 1ms);
    }
  }
  Task<> move_to_first_thread() {
    co_await wait_until([this] { return server.has_value(); });
    server->stream.move_to(&first_thread);
    EXPECT_EQ(server->stream.get_thread(), &first_thread);
  }
  Task<> expect_input(const std::string& expected) {
    const Status status =
        co_await client->read_at_least(expected.size(), runtime.get_deadline_after(60s));
    EXPECT_TRUE(status.ok());
    EXPECT_TRUE(client->get_input() == expected);
    client->consume_input(expected.size());
  }

  Runtime& runtime;
  IoThread first_thread;
  IoThread second_thread;
  std::unique_ptr<Listener> listener;
  std::optional<EchoConnection> server;
  std::optional<BufferedStream> client;
};

Task<> echo_during_moves(Runtime& runtime) {
  EchoPair pair(runtime);
  co_await pair.move_to_first_thread();
  simulated_runtime::Random random(1);
  MovableStream& stream = pair.server->stream;
  for (int round = 0; round < 100; ++round) {
    std::string expected;
    for (int step = 0; step < 10; ++step) {
      std::string bytes(random.choose_value({1, 10, 3000, 3000, 3000, 200'000}), '\0');
      for (std::size_t index = 0; index < bytes.size(); ++index) {
        bytes[index] = char((round + expected.size() + index) % 251);
      }
      expected += bytes;
      pair.client->write(bytes);
      random.draw_boolean(0.2) ? stream->pause_reading() : stream->resume_reading();
      stream.move_to(
          random.choose_value<IoThread*>({nullptr, &pair.first_thread, &pair.second_thread}));
      co_await sleep_for(runtime, random.draw_duration(0us, 200us));
    }
    stream->resume_reading();
    const std::string padding(
        EchoConnection::unit_bytes - expected.size() % EchoConnection::unit_bytes, 'p');
    pair.client->write(padding);
    expected += padding;
    co_await pair.expect_input(expected);
  }
  EXPECT_GT(pair.server->replacement_count, 10);
}

Task<> close_from_each_end(Runtime& runtime) {
  EchoPair pair(runtime);
  co_await pair.move_to_first_thread();
  pair.client.reset();
  co_await pair.wait_until([&] { return pair.server->is_closed; });

  EchoPair other(runtime);
  co_await other.move_to_first_thread();
  other.server->stream->write("last words");
  other.server.reset();
  co_await other.expect_input("last words");
  co_await other.wait_until([&] { return other.client->is_closed(); });
}

// More than the kernel's socket buffers hold.
constexpr std::size_t flood_bytes = 70 * mebibyte;

Task<> flood_paused_stream(Runtime& runtime) {
  EchoPair pair(runtime);
  co_await pair.move_to_first_thread();
  pair.server->stream->pause_reading();
  const std::string bytes(flood_bytes, 'x');
  pair.client->write(bytes);
  const Status status = co_await pair.client->wait_until_sent(runtime.get_deadline_after(1s));
  EXPECT_FALSE(status.ok());
  pair.server->stream->resume_reading();
  co_await pair.expect_input(bytes);
}

Task<> flood_client_that_does_not_read(Runtime& runtime) {
  EchoPair pair(runtime);
  co_await pair.move_to_first_thread();
  const std::string bytes(flood_bytes, 'x');
  pair.server->stream->write(bytes);
  co_await sleep_for(runtime, 500ms);
  EXPECT_GT(pair.server->stream->get_unsent_bytes(), flood_bytes / 4);
  EXPECT_EQ(pair.server->drain_count, 0);
  // The socket cannot leave its thread with unsent output.
  pair.server->stream.move_to(nullptr);
  pair.server->stream->write("end");
  const std::string expected = bytes + "end";
  co_await pair.expect_input(expected);
  EXPECT_EQ(pair.server->stream.get_thread(), &pair.first_thread);
  co_await pair.wait_until([&] { return pair.server->drain_count > 0; });
  EXPECT_EQ(pair.server->stream->get_unsent_bytes(), 0);
}

void run_in_both_runtimes(Task<> (*scenario)(Runtime&)) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    simulated_runtime::World world(seed);
    simulated_runtime::SimulatedRuntime runtime(world, "127.0.0.1");
    // Otherwise a turn reads all input that has arrived.
    if (seed == 1) runtime.get_host().cpu_costs.per_kibibyte = 1us;
    runtime.run_task(scenario(runtime));
  }
  RealRuntime runtime;
  runtime.run_task(scenario(runtime));
}

TEST(MovableStreamTest, MovesLoseAndReorderNoByte) { run_in_both_runtimes(echo_during_moves); }

TEST(MovableStreamTest, EitherEndClosesAConnectionOnAThread) {
  run_in_both_runtimes(close_from_each_end);
}

TEST(MovableStreamTest, ThreadStopsReadingForAPausedStream) {
  RealRuntime runtime;
  runtime.run_task(flood_paused_stream(runtime));
}

TEST(MovableStreamTest, OutputThatAThreadHoldsCountsAsUnsent) {
  RealRuntime runtime;
  runtime.run_task(flood_client_that_does_not_read(runtime));
}

}  // namespace
}  // namespace waybill::rpc
