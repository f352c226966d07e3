#include "simulated_runtime/simulated_runtime.h"

#include <gtest/gtest.h>

#include <set>

#include "runtime/buffered_stream.h"

namespace waybill::simulated_runtime {
namespace {

class EchoServer {
 public:
  explicit EchoServer(World& world) : runtime_(world, "server"), tasks_(runtime_) {
    const auto handle_accept = [this](std::unique_ptr<Stream> stream) {
      tasks_.spawn_inline(echo_input(std::move(stream)));
    };
    listener_ = runtime_.get_network().listen("server:1", Channel::internal, handle_accept).value();
  }

  SimulatedRuntime& get_runtime() { return runtime_; }

 private:
  Task<> echo_input(std::unique_ptr<Stream> stream) {
    BufferedStream connection(runtime_, std::move(stream));
    while (true) {
      const Status status = co_await connection.read_at_least(1);
      if (!status.ok()) co_return;
      connection.write(connection.get_input());
      connection.consume_input(connection.get_input().size());
    }
  }

  SimulatedRuntime runtime_;
  std::unique_ptr<Listener> listener_;
  TaskGroup tasks_;
};

struct EchoFixture {
  explicit EchoFixture(std::uint64_t seed = 1) : world(seed) {}

  Status read_bytes(std::size_t count) {
    return client.run_task(connection.read_at_least(count, client.get_deadline_after(1s)));
  }

  World world;
  std::optional<EchoServer> server{world};
  SimulatedRuntime client{world, "client"};
  BufferedStream connection{client, client.get_network().connect("server:1", Channel::internal)};
};

TEST(SimulatedNetwork, HoldsSegmentsUntilLinkHeals) {
  EchoFixture fixture;
  fixture.world.get_fabric().block_link("server", "client");
  fixture.connection.write("ab");
  EXPECT_EQ(fixture.read_bytes(2).error().code, ErrorCode::timeout);
  fixture.world.get_fabric().heal_all();
  ASSERT_TRUE(fixture.read_bytes(2).ok());
  EXPECT_EQ(fixture.connection.get_input(), "ab");
}

TEST(SimulatedNetwork, PausedProcessRepliesAfterResume) {
  EchoFixture fixture;
  fixture.server->get_runtime().pause();
  fixture.connection.write("a");
  EXPECT_EQ(fixture.read_bytes(1).error().code, ErrorCode::timeout);
  EXPECT_TRUE(fixture.connection.get_stream().was_connected());
  fixture.server->get_runtime().resume();
  EXPECT_TRUE(fixture.read_bytes(1).ok());
}

TEST(SimulatedNetwork, RefusesConnectionWithoutListener) {
  EchoFixture fixture;
  fixture.server.reset();
  EXPECT_EQ(fixture.read_bytes(1).error().code, ErrorCode::host_unreachable);
  EXPECT_FALSE(fixture.connection.get_stream().was_connected());
}

TEST(SimulatedNetwork, PowerLossIsSilentUntilReboot) {
  EchoFixture fixture;
  fixture.world.run_for(10ms);
  fixture.server->get_runtime().lose_power();
  fixture.server.reset();
  fixture.connection.write("a");
  EXPECT_EQ(fixture.read_bytes(1).error().code, ErrorCode::timeout);
  fixture.server.emplace(fixture.world);
  EXPECT_EQ(fixture.read_bytes(1).error().code, ErrorCode::host_unreachable);
}

std::uint64_t compute_faulty_trace_hash(std::uint64_t seed) {
  EchoFixture fixture(seed);
  fixture.world.get_fabric().get_conditions() = {
      .loss_probability = 0.1, .duplication_probability = 0.1, .reordering_probability = 0.1};
  for (int index = 0; index < 100; ++index) {
    fixture.connection.write(std::to_string(index));
    fixture.world.run_for(1ms);
  }
  return fixture.world.get_fabric().get_trace_hash();
}

TEST(World, SeedDeterminesTrace) {
  EXPECT_EQ(compute_faulty_trace_hash(1), compute_faulty_trace_hash(1));
  EXPECT_NE(compute_faulty_trace_hash(1), compute_faulty_trace_hash(2));
}

Task<> sleep_one_second(Runtime& runtime) { co_await sleep_for(runtime, 1s); }

TEST(HostClock, FastClockFiresTimersEarly) {
  World world;
  SimulatedRuntime runtime(world, "host");
  runtime.get_host().clock.set_drift_ppm(100'000);
  runtime.run_task(sleep_one_second(runtime));
  EXPECT_EQ(to_milliseconds(world.get_time()), 909);
}

Task<> append_in_background(Runtime& runtime, std::vector<int>& values, int value) {
  co_await run_in_background(runtime, ThreadPool::log,
                             [&values, value] { values.push_back(value); });
}

TEST(SimulatedExecutor, OrderedPoolKeepsOrderAndSkipsQueuedJobsThatAreCancelled) {
  World world;
  SimulatedRuntime runtime(world, "host");
  std::vector<int> values;
  TaskGroup tasks(runtime);
  for (const int value : {1, 2, 3}) {
    tasks.spawn_inline(append_in_background(runtime, values, value));
    TaskGroup cancelled_tasks(runtime);
    cancelled_tasks.spawn_inline(append_in_background(runtime, values, 0));
  }
  runtime.run_task(tasks.wait_until_empty());
  EXPECT_EQ(values, (std::vector{1, 2, 3}));
}

TEST(SimulatedExecutor, SlowDiskDelaysOnlyTheJobsThatStartWhileItIsSlow) {
  World world;
  SimulatedRuntime runtime(world, "host");
  std::vector<int> values;
  TaskGroup tasks(runtime);
  runtime.get_host().job_latency = {400ms, 400ms};
  for (int value = 0; value < 100; ++value) {
    tasks.spawn_inline(append_in_background(runtime, values, value));
  }
  world.run_for(1s);
  EXPECT_EQ(values.size(), 2U);
  runtime.get_host().job_latency = {1ms, 1ms};
  world.run_for(1s);
  EXPECT_EQ(values.size(), 100U);
}

std::string read_or_missing(World& world, const std::string& path) {
  SimulatedRuntime runtime(world, "host");
  Result<std::string> content = read_file(runtime.get_file_system(), path);
  return content.ok() ? *content : "missing";
}

TEST(Disk, PowerLossKeepsOnlySyncedState) {
  std::set<std::string> contents;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    World world(seed);
    SimulatedRuntime runtime(world, "host");
    FileSystem& files = runtime.get_file_system();
    ASSERT_TRUE(replace_file(files, "/synced", "a").ok());
    ASSERT_TRUE(replace_file(files, "/dev/shm/marker", "b").ok());
    ASSERT_TRUE(files.open_file("/unsynced", OpenMode::read_write).value()->write_at(0, "c").ok());
    runtime.crash();
    EXPECT_EQ(read_or_missing(world, "/unsynced"), "c");
    EXPECT_EQ(read_or_missing(world, "/dev/shm/marker"), "b");
    runtime.lose_power();
    EXPECT_EQ(read_or_missing(world, "/synced"), "a");
    EXPECT_EQ(read_or_missing(world, "/dev/shm/marker"), "missing");
    contents.insert(read_or_missing(world, "/unsynced"));
  }
  EXPECT_EQ(contents, (std::set<std::string>{"", "c", "missing"}));
}

TEST(Disk, ReplaceFileIsAtomicAtEveryCrashPoint) {
  std::set<std::string> contents;
  for (int seed = 0; seed < 120; ++seed) {
    World world(seed);
    SimulatedRuntime runtime(world, "host");
    ASSERT_TRUE(replace_file(runtime.get_file_system(), "/file", "old").ok());
    runtime.get_host().disk.get_faults().operations_until_crash = 1 + seed % 6;
    EXPECT_FALSE(replace_file(runtime.get_file_system(), "/file", "new").ok());
    EXPECT_TRUE(runtime.has_crashed());
    runtime.lose_power();
    contents.insert(read_or_missing(world, "/file"));
  }
  EXPECT_EQ(contents, (std::set<std::string>{"new", "old"}));
}

TEST(Disk, RestoresImageDurably) {
  World world;
  SimulatedRuntime runtime(world, "host");
  Disk& disk = runtime.get_host().disk;
  ASSERT_TRUE(runtime.get_file_system().create_directories("/data/log").ok());
  ASSERT_TRUE(replace_file(runtime.get_file_system(), "/data/log/1", "old").ok());
  const DiskImage image = disk.capture_image("/data");
  ASSERT_TRUE(replace_file(runtime.get_file_system(), "/data/log/2", "new").ok());
  disk.restore_image("/data", image);
  runtime.lose_power();
  EXPECT_EQ(disk.capture_image("/data"), image);
}

}  // namespace
}  // namespace waybill::simulated_runtime
