// The order in which a server starts requests and a connection carries messages.

#include <gmock/gmock.h>

#include <deque>

#include "base/scoped_count.h"
#include "rpc/client.h"
#include "rpc/fragments.h"
#include "rpc/server.h"
#include "simulated_runtime/simulated_runtime.h"

namespace waybill::rpc {
namespace {

using simulated_runtime::Segment;
using simulated_runtime::SimulatedRuntime;
using TestMethod = Method<ErrorBody, ErrorBody>;

// Each takes 20 us of the loop, and replies with `code` bytes and with its start's rank.
constexpr TestMethod control_method{1, WorkClass::control};
constexpr TestMethod point_method{2};
constexpr TestMethod bulk_method{3, WorkClass::bulk};
// Each takes a second.
constexpr TestMethod slow_read_method{4, WorkClass::point, Cancellation::at_any_time};
constexpr TestMethod slow_write_method{5};

class RpcSchedulingTest : public testing::Test {
 protected:
  RpcSchedulingTest() {
    for (const TestMethod method : {control_method, point_method, bulk_method}) {
      server.register_handler(method, [this](ErrorBody&& request) { return compute(request); });
    }
    for (const TestMethod method : {slow_read_method, slow_write_method}) {
      server.register_handler(method, [this](ErrorBody&& /*request*/) { return wait_a_second(); });
    }
    EXPECT_TRUE(server.listen(peer.address).ok());
    connect_client(client);
  }

  Task<Result<ErrorBody>> compute(const ErrorBody& request) {
    ErrorBody reply;
    reply.set_code(start_count++);
    reply.mutable_message()->resize(request.code(), 'x');
    last_context = server_runtime.get_scheduler().get_context();
    last_reply_delay = server.measure_reply_delay();
    max_turn_start_count = std::max(
        max_turn_start_count, ++start_counts[server_runtime.get_scheduler().get_turn_count()]);
    should_yield(server_runtime, 20);
    co_return reply;
  }

  Task<Result<ErrorBody>> wait_a_second() {
    const ScopedCount running(running_count);
    co_await sleep_for(server_runtime, 1s);
    ++completion_count;
    co_return ErrorBody();
  }

  // Stores the result, and appends its address to `finished`.
  Task<> call_method(Client& caller, TestMethod method, std::optional<Result<ErrorBody>>& result,
                     std::size_t reply_bytes = 0, std::size_t request_bytes = 0,
                     Duration timeout = 60s) {
    ErrorBody request;
    request.set_code(static_cast<int>(reply_bytes));
    request.mutable_message()->resize(request_bytes, 'x');
    result = co_await caller.call(method, peer, request, runtime.get_deadline_after(timeout));
    finished.push_back(&result);
  }

  void connect_client(Client& caller) {
    runtime.run_task(call_method(caller, point_method, results.emplace_back()));
    results.clear();
    finished.clear();
    start_count = 0;
  }
  void wait_for_calls() { runtime.run_task(calls.wait_until_empty()); }

  simulated_runtime::World world{1};
  SimulatedRuntime server_runtime{world, "server"};
  SimulatedRuntime runtime{world, "client"};
  std::size_t running_count = 0;
  Server server{server_runtime, {"cluster", "shard0-0", "shard0"}};
  Client client{runtime, {"cluster", "router0", ""}};
  std::deque<Client> routers;
  Peer peer{"shard0", "server:1"};
  int start_count = 0;
  int completion_count = 0;
  std::map<std::uint64_t, int> start_counts;
  int max_turn_start_count = 0;
  TaskContext last_context;
  Duration last_reply_delay{};
  std::deque<std::optional<Result<ErrorBody>>> results;
  std::vector<const void*> finished;
  TaskGroup calls{runtime};
};

TEST_F(RpcSchedulingTest, ControlRequestAndEveryRoutersOldestOvertakeABacklog) {
  constexpr int router_count = 50;
  constexpr int calls_per_router = 100;
  for (int index = 0; index < router_count; ++index) {
    connect_client(routers.emplace_back(runtime, Identity{"cluster", "router", ""}));
  }
  server_runtime.pause();
  for (int index = 0; index < router_count * calls_per_router; ++index) {
    calls.spawn(call_method(routers[index % router_count], point_method, results.emplace_back()));
  }
  world.run_for(100ms);
  calls.spawn(call_method(client, control_method, results.emplace_back()));
  world.run_for(100ms);
  server_runtime.resume();
  wait_for_calls();
  EXPECT_EQ(start_count, router_count * calls_per_router + 1);
  EXPECT_LE((*results.back())->code(), 100);
  EXPECT_LE(max_turn_start_count, 150);
  for (int index = 0; index < router_count; ++index) {
    EXPECT_LE((*results[index])->code(), start_count / 4) << index;
  }
}

TEST_F(RpcSchedulingTest, HandlerHasTheCallsDeadlineAndTheClassWithTheSmallerShare) {
  calls.spawn(call_method(client, point_method, results.emplace_back(), 0, 0, 3s),
              WorkClass::maintenance);
  wait_for_calls();
  EXPECT_EQ(last_context.work_class, WorkClass::maintenance);
  EXPECT_NEAR(to_seconds(last_context.deadline - server_runtime.get_monotonic_time()), 3, 0.01);
  calls.spawn(call_method(client, control_method, results.emplace_back()), WorkClass::bulk);
  wait_for_calls();
  EXPECT_EQ(last_context.work_class, WorkClass::control);
}

TEST_F(RpcSchedulingTest, DropsRequestsThatExpireInTheQueue) {
  for (int index = 0; index < 200; ++index) {
    calls.spawn(call_method(client, bulk_method, results.emplace_back()));
  }
  calls.spawn(call_method(client, bulk_method, results.emplace_back(), 0, 0, 100ms));
  ASSERT_TRUE(world.run_until([&] { return start_count > 0; }, 1s));
  // The server does not learn that the caller has given up.
  world.get_fabric().block_link("client", "server");
  server_runtime.pause();
  world.run_for(1s);
  server_runtime.resume();
  wait_for_calls();
  world.run_for(1s);
  EXPECT_EQ(start_count, 200);
  EXPECT_EQ(results.back()->error().code, ErrorCode::timeout);
}

TEST_F(RpcSchedulingTest, CallerThatGivesUpCancelsOnlyACancellableHandler) {
  calls.spawn(call_method(client, slow_read_method, results.emplace_back()));
  calls.spawn(call_method(client, slow_write_method, results.emplace_back()));
  world.run_for(100ms);
  EXPECT_EQ(running_count, 2);
  calls.cancel_all();
  world.run_for(100ms);
  EXPECT_EQ(running_count, 1);
  world.run_for(2s);
  EXPECT_EQ(completion_count, 1);
}

TEST_F(RpcSchedulingTest, SmallMessagesOvertakeLargeOnesInBothDirections) {
  for (const bool is_request_large : {true, false}) {
    finished.clear();
    calls.spawn(call_method(client, point_method, results.emplace_back(),
                            is_request_large ? 0 : 15 * mebibyte,
                            is_request_large ? 15 * mebibyte : 0));
    const void* large_call = &results.back();
    calls.spawn(call_method(client, point_method, results.emplace_back()));
    calls.spawn(call_method(client, bulk_method, results.emplace_back()));
    wait_for_calls();
    EXPECT_EQ(finished.back(), large_call);
  }
  for (const auto& result : results) EXPECT_TRUE(result->ok());
}

TEST_F(RpcSchedulingTest, SmallRepliesOnACongestedLinkDoNotStarveABulkReply) {
  constexpr std::size_t reply_bytes = 20 * kibibyte;
  world.get_fabric().get_link_shaper().set_bandwidth("server", "client", 80 * reply_bytes);
  const auto send_small_calls = [&](int count) {
    for (int index = 0; index < count; ++index) {
      calls.spawn(call_method(client, point_method, results.emplace_back(), reply_bytes));
      world.run_for(10ms);
    }
  };
  send_small_calls(200);
  auto& bulk_result = results.emplace_back();
  calls.spawn(call_method(client, bulk_method, bulk_result, 100));
  send_small_calls(200);
  EXPECT_TRUE(bulk_result.has_value());
  EXPECT_GT(server.measure_reply_delay(), 1s);
  wait_for_calls();
  EXPECT_EQ(server.measure_reply_delay(), 0s);
}

TEST_F(RpcSchedulingTest, ReplyInTheTurnOfAHandshakeIsNotLate) {
  world.run_for(10s);
  Client& router = routers.emplace_back(runtime, Identity{"cluster", "router1", ""});
  // The second handler runs while the acceptance and the first reply are unsent.
  calls.spawn(call_method(router, point_method, results.emplace_back()));
  calls.spawn(call_method(router, point_method, results.emplace_back()));
  wait_for_calls();
  EXPECT_LT(last_reply_delay, 1ms);
}

TEST_F(RpcSchedulingTest, CarriesMessagesAroundEveryBoundary) {
  for (const std::size_t boundary :
       {fragment_bytes, 4 * fragment_bytes, 8 * fragment_bytes, mebibyte}) {
    for (std::size_t size = boundary - 48; size < boundary + 24; ++size) {
      runtime.run_task(call_method(client, point_method, results.emplace_front(), size, size));
      ASSERT_EQ((*results.front())->message(), std::string(size, 'x'));
      results.clear();
    }
  }
}

class RpcBorrowingTest : public RpcSchedulingTest {
 protected:
  static constexpr TestMethod echo_method{6, WorkClass::bulk};

  struct Call {
    Call(RpcBorrowingTest& test, std::size_t message_bytes, std::size_t detail_bytes)
        : pending(test.runtime, reply) {
      request.mutable_message()->resize(message_bytes, 'm');
      request.mutable_detail()->resize(detail_bytes, 'd');
      pending.may_borrow_request = true;
      test.client.start_call(pending, echo_method, test.peer, request, no_deadline);
    }
    bool is_echoed() const {
      return pending.is_finished && reply.SerializeAsString() == request.SerializeAsString();
    }

    ErrorBody request;
    ErrorBody reply;
    Client::PendingCall pending;
  };

  RpcBorrowingTest() {
    server.register_handler(echo_method, [this](ErrorBody&& request) { return echo(request); });
  }
  Task<Result<ErrorBody>> echo(const ErrorBody& request) {
    ++start_count;
    co_return request;
  }
};

TEST_F(RpcBorrowingTest, CarriesBorrowedAndCopiedFieldsAroundEveryBoundary) {
  for (std::size_t size = 4 * fragment_bytes - 40; size < 4 * fragment_bytes + 24; ++size) {
    for (const std::size_t other_size : {std::size_t{0}, std::size_t{3}, std::size_t{200}, size}) {
      const Call first(*this, size, other_size);
      const Call second(*this, other_size, size);
      world.run_for(1s);
      ASSERT_TRUE(first.is_echoed() && second.is_echoed()) << size << " " << other_size;
    }
  }
}

TEST_F(RpcBorrowingTest, BorrowedRequestsAreNotRefusedAndAnAbandonedOneIsWithdrawn) {
  std::deque<Call> borrowing_calls;
  for (int count = 0; count < 7; ++count) borrowing_calls.emplace_back(*this, 15 * mebibyte, 0);
  // Its first fragment has been written.
  borrowing_calls.pop_front();
  world.run_for(10s);
  EXPECT_EQ(start_count, 6);
  for (const Call& call : borrowing_calls) EXPECT_TRUE(call.is_echoed());
}

TEST_F(RpcSchedulingTest, TimeoutDoesNotDiscardAReplyThatIsArriving) {
  std::deque<Segment> held_segments;
  world.get_fabric().set_interceptor([&](Segment& segment) {
    if (segment.destination_index != 0) return;
    held_segments.push_back(segment);
    segment.bytes.clear();
  });
  const MonotonicTime start_time = runtime.get_monotonic_time();
  calls.spawn(call_method(client, bulk_method, results.emplace_back(), 2 * mebibyte, 0, 1s));
  for (world.run_for(500ms); !held_segments.empty(); world.run_for(500ms)) {
    world.get_fabric().send_segment(std::move(held_segments.front()));
    held_segments.pop_front();
  }
  EXPECT_GT(runtime.get_monotonic_time() - start_time, 5s);
  wait_for_calls();
  EXPECT_EQ((*results.back())->message().size(), 2 * mebibyte);
}

TEST_F(RpcSchedulingTest, BulkFragmentsDoNotAccumulateAtASlowReceiver) {
  std::size_t sent_bytes = 0;
  world.get_fabric().set_interceptor([&](Segment& segment) {
    if (segment.destination_index == 0) sent_bytes += segment.bytes.size();
  });
  calls.spawn(call_method(client, point_method, results.emplace_back(), 15 * mebibyte));
  ASSERT_TRUE(world.run_until([&] { return start_count > 0; }, 1s));
  runtime.pause();
  world.run_for(1s);
  EXPECT_LE(sent_bytes, min_window_bytes + fragment_bytes);
  runtime.resume();
  wait_for_calls();
  EXPECT_TRUE(results.back()->ok());
}

TEST_F(RpcSchedulingTest, ReplyBacklogDefersRequestsExceptThoseOfClassControl) {
  // One reply exceeds the backlog limit of class bulk, and three exceed that of class point.
  constexpr std::size_t reply_bytes = max_body_bytes * 3 / 4;
  const auto count_starts = [&](TestMethod method, int call_count, std::size_t byte_count) {
    start_count = 0;
    for (int index = 0; index < call_count; ++index) {
      calls.spawn(call_method(client, method, results.emplace_back(), byte_count));
      world.run_for(10ms);
    }
    return start_count;
  };
  // Without the caller's credits, the replies stay queued.
  std::vector<Segment> held_segments;
  world.get_fabric().set_interceptor([&](Segment& segment) {
    if (segment.destination_index != 0) return;
    held_segments.push_back(segment);
    segment.bytes.clear();
  });
  EXPECT_EQ(count_starts(bulk_method, 2, reply_bytes), 1);
  EXPECT_EQ(count_starts(point_method, 3, reply_bytes), 2);
  EXPECT_EQ(count_starts(control_method, 1, 0), 1);

  world.get_fabric().set_interceptor({});
  for (Segment& segment : held_segments) world.get_fabric().send_segment(std::move(segment));
  wait_for_calls();
  for (const auto& result : results) EXPECT_TRUE(result->ok());
}

TEST_F(RpcSchedulingTest, WindowGrowsOnALongLink) {
  world.get_fabric().get_conditions().latency = {40ms, 40ms};
  const MonotonicTime start_time = runtime.get_monotonic_time();
  runtime.run_task(call_method(client, bulk_method, results.emplace_back(), 30 * mebibyte));
  // The first window would need 120 round trips.
  EXPECT_LT(runtime.get_monotonic_time() - start_time, 20 * 80ms);
}

TEST_F(RpcSchedulingTest, ReplyThatStopsArrivingTimesOut) {
  int segment_count = 0;
  world.get_fabric().set_interceptor([&](Segment& segment) {
    if (segment.destination_index == 0 && ++segment_count > 3) segment.bytes.clear();
  });
  calls.spawn(call_method(client, bulk_method, results.emplace_back(), 2 * mebibyte, 0, 100ms));
  world.run_for(1200ms);
  EXPECT_EQ(results.back().value().error().code, ErrorCode::timeout);
}

TEST_F(RpcSchedulingTest, LostFragmentFailsTheCall) {
  int segment_count = 0;
  world.get_fabric().set_interceptor([&](Segment& segment) {
    if (segment.destination_index == 0 && ++segment_count == 3) segment.bytes.clear();
  });
  runtime.run_task(call_method(client, bulk_method, results.emplace_back(), 2 * mebibyte));
  EXPECT_EQ(results.back()->error().code, ErrorCode::unavailable);
  EXPECT_TRUE(results.back()->error().outcome_unknown);
}

}  // namespace
}  // namespace waybill::rpc
