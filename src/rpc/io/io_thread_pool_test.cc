// A server whose routers' connections move to I/O threads.

#include <gtest/gtest.h>

#include "rpc/client.h"
#include "rpc/server.h"
#include "rpc/server_connection.h"
#include "simulated_runtime/simulated_runtime.h"

namespace waybill::rpc {
namespace {

using simulated_runtime::SimulatedRuntime;

// Takes `code` microseconds of the state loop.
constexpr Method<ErrorBody, ErrorBody> compute_method{1};

class IoThreadPoolTest : public testing::Test {
 protected:
  void start_server(const IoOptions& options) {
    server_runtime.get_host().cpu_costs.per_resumption = 1us;
    server.get_connection_group().configure_io_threads(options);
    server.register_handler(compute_method,
                            [this](ErrorBody&& request) { return compute(request); });
    ASSERT_TRUE(server.listen(peer.address).ok());
  }
  void start_server_with_router_on_thread() {
    start_server({.thread_count = 2, .busy_percent = 0});
    // The request that accompanies the handshake has no admission.
    for (int index = 0; index < 2; ++index) runtime.run_task(expect_reply(router, 0us));
    world.run_for(200ms);
    ASSERT_EQ(count_moved_connections(), 1);
  }

  Task<Result<ErrorBody>> compute(const ErrorBody& request) {
    prevent_demotion(server_runtime);
    ++start_count;
    should_yield(server_runtime, request.code());
    co_return ErrorBody();
  }

  Task<Status> call_server(Client& caller, Duration cost, Duration timeout = 10s) {
    ErrorBody request;
    request.set_code(static_cast<int>(cost / 1us));
    ErrorBody reply;
    Client::PendingCall call(runtime, reply);
    if (&caller == &router) call.admission.percent = all_percent;
    caller.start_call(call, compute_method, peer, request, runtime.get_deadline_after(timeout));
    co_await call.finished.wait(runtime.get_deadline_after(10s));
    co_return call.take_status();
  }
  Task<> expect_reply(Client& caller, Duration cost) {
    const Status status = co_await call_server(caller, cost);
    EXPECT_TRUE(status.ok());
  }
  // An open loop of requests that take 20 us each.
  Task<> send_requests(Client& caller, int rate, Duration duration) {
    for (int tick = 0; tick < duration / 1ms; ++tick) {
      for (int index = 0; index < rate / 1000; ++index) calls.spawn(expect_reply(caller, 20us));
      co_await sleep_for(runtime, 1ms);
    }
  }

  double count_moved_connections() {
    return server_runtime.get_metrics().get_gauge("waybill_io_thread_connections", "").get_value();
  }

  simulated_runtime::World world{1};
  SimulatedRuntime server_runtime{world, "server"};
  SimulatedRuntime runtime{world, "client"};
  Server server{server_runtime, {"cluster", "shard0-0", "shard0"}};
  Client router{runtime, {"cluster", "router0", ""}};
  Client member{runtime, {"cluster", "shard0-1", "shard0"}};
  Peer peer{"shard0", "server:1"};
  int start_count = 0;
  TaskGroup calls{runtime};
};

TEST_F(IoThreadPoolTest, MovesARoutersConnectionOnlyWhileTheLoopIsBusy) {
  start_server({.thread_count = 2});
  runtime.run_task(send_requests(router, 15'000, 500ms));
  EXPECT_EQ(world.get_probe_count("connection_moved_to_thread"), 0);
  runtime.run_task(send_requests(router, 46'000, 500ms));
  EXPECT_EQ(count_moved_connections(), 1);
  world.run_for(2s);
  EXPECT_EQ(count_moved_connections(), 0);
  EXPECT_EQ(calls.get_task_count(), 0);
  EXPECT_EQ(server_runtime.get_scheduler().get_next_deadline(), no_deadline);
}

TEST_F(IoThreadPoolTest, LeavesAMembersConnectionOnTheLoop) {
  start_server_with_router_on_thread();
  runtime.run_task(send_requests(member, 40'000, 300ms));
  EXPECT_EQ(world.get_probe_count("connection_moved_to_thread"), 1);
}

TEST_F(IoThreadPoolTest, RequestExpiresInTheMailboxOfAStalledLoop) {
  start_server_with_router_on_thread();
  calls.spawn(expect_reply(member, 1s));
  world.run_for(100ms);
  const Status status = runtime.run_task(call_server(router, 0us, 100ms));
  ASSERT_FALSE(status.ok());
  EXPECT_EQ(status.error().code, ErrorCode::timeout);
  EXPECT_EQ(start_count, 3);
}

TEST_F(IoThreadPoolTest, ThreadsPauseAndCrashWithTheirProcess) {
  start_server_with_router_on_thread();
  server_runtime.pause();
  // A thread that read this request during the pause would let it expire.
  std::optional<Status> status;
  calls.spawn(task_internal::store_result(call_server(router, 0us, 100ms), status, nullptr));
  world.run_for(1s);
  EXPECT_FALSE(status.has_value());
  server_runtime.resume();
  world.run_for(100ms);
  EXPECT_TRUE(status && status->ok());

  server_runtime.crash();
  EXPECT_EQ(runtime.run_task(call_server(router, 0us)).error().code, ErrorCode::unavailable);
}

Task<> double_on_thread(Runtime& runtime, Executor& thread, std::shared_ptr<int> input, int& sum) {
  sum += co_await run_in_background(runtime, thread,
                                    [owned = std::move(input)] { return 2 * *owned; });
}

TEST_F(IoThreadPoolTest, RunsABoundedNumberOfJobsAndDestroysCancelledOnes) {
  start_server_with_router_on_thread();
  IoThreadPool& pool = *server.get_connection_group().io_threads;
  const auto input = std::make_shared<int>(1);
  for (const bool is_cancelled : {false, true}) {
    int sum = 0;
    TaskGroup jobs(server_runtime);
    while (Executor* thread = pool.find_executor()) {
      ASSERT_LT(jobs.get_task_count(), 1000);
      jobs.spawn_inline(double_on_thread(server_runtime, *thread, input, sum));
    }
    const std::size_t job_count = jobs.get_task_count();
    ASSERT_GT(job_count, 0);
    if (is_cancelled) jobs.cancel_all();
    world.run_for(100ms);
    EXPECT_EQ(sum, is_cancelled ? 0 : 2 * job_count);
    EXPECT_EQ(input.use_count(), 1);
  }
}

}  // namespace
}  // namespace waybill::rpc
