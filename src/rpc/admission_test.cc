// What a server serves of an open-loop load from callers that shed by the share that it states.

#include <gtest/gtest.h>

#include <cmath>
#include <deque>

#include "rpc/client.h"
#include "rpc/frame.pb.h"
#include "rpc/server.h"
#include "simulated_runtime/simulated_runtime.h"

namespace waybill::rpc {
namespace {

using simulated_runtime::SimulatedRuntime;

constexpr Method<ErrorBody, ErrorBody> test_method{1, WorkClass::point, Cancellation::at_any_time};
constexpr Duration request_cost = 200us;
constexpr Duration call_timeout = 250ms;

struct Outcomes {
  Duration get_p99() {
    std::ranges::sort(latencies);
    return latencies.empty() ? Duration::max() : latencies[latencies.size() * 99 / 100];
  }

  std::vector<Duration> latencies;
  int refusal_count = 0;
  // Of those refusals.
  int server_refusal_count = 0;
  int timeout_count = 0;
};

class AdmissionTest : public testing::TestWithParam<int> {
 protected:
  struct Caller {
    Caller(Runtime& runtime, VersionRange versions)
        : client(runtime, {"cluster", "router", "", versions}) {}

    Client client;
    std::uint8_t admitted_percent = all_percent;
    MonotonicTime answer_time;
  };

  AdmissionTest() {
    server_runtime_.get_host().cpu_costs.per_resumption = 1us;
    server_.register_handler(test_method, [this](auto&&) { return compute_reply(); });
    EXPECT_TRUE(server_.listen(peer_.address).ok());
    create_callers(supported_versions);
    offer_load(0.5, 1s);
  }

  void create_callers(VersionRange versions) {
    tasks_.cancel_all();
    callers_.clear();
    while (std::ssize(callers_) < GetParam()) callers_.emplace_back(runtime_, versions);
  }

  Task<Result<ErrorBody>> compute_reply() {
    should_yield(server_runtime_, request_cost / 1us);
    co_return ErrorBody();
  }

  Task<> run_call(Caller& caller) {
    if (runtime_.get_monotonic_time() > caller.answer_time + 500ms) {
      caller.admitted_percent = all_percent;
    }
    if (shedding_callers_ &&
        runtime_.generate_random_below(all_percent) >= caller.admitted_percent) {
      ++outcomes_.refusal_count;
      co_return;
    }
    const MonotonicTime start_time = runtime_.get_monotonic_time();
    ErrorBody reply;
    Client::PendingCall call(runtime_, reply);
    call.admission = {shedding_callers_ ? caller.admitted_percent : all_percent, is_refusable_};
    caller.client.start_call(call, test_method, peer_, ErrorBody(), start_time + call_timeout);
    co_await call.finished.wait(start_time + call_timeout);
    if (call.admitted_percent > 0) {
      caller.admitted_percent = call.admitted_percent;
      caller.answer_time = runtime_.get_monotonic_time();
    }
    const Status status = call.take_status();
    if (status.ok()) {
      outcomes_.latencies.push_back(runtime_.get_monotonic_time() - start_time);
    } else if (is_shed(status.error())) {
      ++outcomes_.refusal_count;
      ++outcomes_.server_refusal_count;
    } else {
      ++outcomes_.timeout_count;
    }
  }

  Task<> generate_calls(double load, Duration duration) {
    MonotonicTime time = runtime_.get_monotonic_time();
    for (const MonotonicTime end_time = time + duration; time < end_time;) {
      const double uniform = static_cast<double>(runtime_.generate_random_below(9999) + 1) / 10'000;
      time += std::chrono::round<Duration>(-std::log(uniform) * request_cost / load);
      if (time > runtime_.get_monotonic_time()) co_await sleep_until(runtime_, time);
      co_await tasks_.wait_until_below(max_call_count_);
      tasks_.spawn(run_call(callers_[runtime_.generate_random_below(callers_.size())]));
    }
  }

  // `load` is a multiple of the capacity. Returns the goodput in the same unit.
  double offer_load(double load, Duration duration) {
    outcomes_ = {};
    runtime_.run_task(generate_calls(load, duration));
    return static_cast<double>(outcomes_.latencies.size()) * to_seconds(request_cost) /
           to_seconds(duration);
  }

  simulated_runtime::World world_{1};
  SimulatedRuntime server_runtime_{world_, "server"};
  SimulatedRuntime runtime_{world_, "client"};
  Server server_{server_runtime_, {"cluster", "shard0-0", "shard0"}};
  const Peer peer_{"shard0", "server:1"};
  std::deque<Caller> callers_;
  // Further calls wait in the generator, as they do for a driver's pool.
  std::size_t max_call_count_ = std::numeric_limits<std::size_t>::max();
  bool shedding_callers_ = true;
  bool is_refusable_ = true;
  Outcomes outcomes_;
  TaskGroup tasks_{runtime_};
};

// The parameter is the number of callers.
INSTANTIATE_TEST_SUITE_P(Callers, AdmissionTest, testing::Values(2, 200));

TEST_P(AdmissionTest, OverloadIsShedByTheCallersAndEndsPromptly) {
  for (const double load : {1.2, 3.0}) {
    offer_load(load, 1500ms);
    EXPECT_GE(offer_load(load, 2s), 0.93) << load;
    EXPECT_LE(outcomes_.get_p99(), 70ms) << load;
    EXPECT_EQ(outcomes_.timeout_count, 0) << load;
    EXPECT_LE(outcomes_.server_refusal_count, outcomes_.refusal_count / 2) << load;
    offer_load(0.7, 1s);
    offer_load(0.7, 1s);
    EXPECT_EQ(outcomes_.refusal_count, 0) << load;
    EXPECT_LE(outcomes_.get_p99(), 10ms) << load;
  }
}

TEST_P(AdmissionTest, ServerShedsForCallersThatIgnoreItsShare) {
  shedding_callers_ = false;
  offer_load(2, 1500ms);
  EXPECT_GE(offer_load(2, 2s), 0.9);
  EXPECT_LE(outcomes_.get_p99(), 70ms);
}

TEST_P(AdmissionTest, BacklogOfAPauseIsAbsorbed) {
  offer_load(0.8, 1s);
  server_runtime_.pause();
  offer_load(0.8, 200ms);
  server_runtime_.resume();
  offer_load(0.8, 2s);
  EXPECT_EQ(outcomes_.refusal_count, 0);
  EXPECT_GE(outcomes_.get_p99(), 150ms);
}

TEST_P(AdmissionTest, BacklogThatWaitsForConnectionsIsAbsorbed) {
  max_call_count_ = 200;
  tasks_.spawn(generate_calls(0.84, 6s));
  world_.run_for(1s);
  server_runtime_.pause();
  world_.run_for(220ms);
  server_runtime_.resume();
  world_.run_for(5s);
  EXPECT_EQ(outcomes_.refusal_count, 0);
}

TEST_P(AdmissionTest, BacklogOfAnElectionIsShedOnlyIfItLastsOrGrows) {
  max_call_count_ = 200;
  server_.get_admission().record_outage(server_runtime_.get_monotonic_time());
  outcomes_ = {};
  tasks_.spawn(generate_calls(1.5, 10s));
  world_.run_for(max_backlog_duration - 100ms);
  EXPECT_EQ(outcomes_.refusal_count, 0);
  world_.run_for(500ms);
  EXPECT_GT(outcomes_.refusal_count, 0);

  create_callers(supported_versions);
  world_.run_for(2s);
  max_call_count_ = std::numeric_limits<std::size_t>::max();
  server_.get_admission().record_outage(server_runtime_.get_monotonic_time());
  offer_load(1.5, 1s);
  EXPECT_GT(outcomes_.refusal_count, 0);
}

TEST_P(AdmissionTest, RequestThatIsNotRefusableWaits) {
  shedding_callers_ = is_refusable_ = false;
  offer_load(2, 2s);
  EXPECT_EQ(outcomes_.refusal_count, 0);
  EXPECT_GT(outcomes_.timeout_count, 0);
}

TEST_P(AdmissionTest, CallersOfThePreviousProtocolVersionAreNotRefused) {
  create_callers({3, 3});
  offer_load(2, 2s);
  EXPECT_EQ(outcomes_.refusal_count, 0);
  EXPECT_GT(outcomes_.timeout_count, 0);
}

}  // namespace
}  // namespace waybill::rpc
