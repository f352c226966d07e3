#include "routing/routing_cache.h"

#include <gtest/gtest.h>

#include <deque>
#include <optional>

#include "routing/testing/sample_maps.h"
#include "simulated_runtime/simulated_runtime.h"

namespace waybill::routing {
namespace {

constexpr RoutingPosition first_position{IncarnationId{7}, RoutingVersion{1}};

RoutingReply make_reply(const RoutingDelta& delta) {
  RoutingReply reply;
  reply.set_exists(true);
  reply.set_delta(delta.SerializeAsString());
  return reply;
}

class RoutingCacheTest : public testing::Test {
 protected:
  using Outcome = std::optional<Result<TablePointer>>;

  Task<Result<RoutingReply>> fetch_routing(const RoutingRequest& request) {
    requests_.push_back(request);
    while (replies_.empty()) co_await reply_added_.wait();
    const RoutingReply reply = replies_.front();
    replies_.pop_front();
    co_return reply;
  }

  void send_reply(const RoutingReply& reply) {
    replies_.push_back(reply);
    reply_added_.notify_all();
    world_.run_for(1ms);
  }

  static Task<> store_outcome(Task<Result<TablePointer>> task, Outcome& outcome) {
    outcome.emplace(co_await task);
  }

  Outcome& start_task(Task<Result<TablePointer>> task) {
    tasks_.spawn(store_outcome(std::move(task), outcomes_.emplace_back()));
    world_.run_for(1ms);
    return outcomes_.back();
  }

  Outcome& start_lookup() { return start_task(cache_.get_table("a.b", no_deadline)); }
  Outcome& start_refusal(const std::string& detail) {
    return start_task(cache_.handle_stale_routing("a.b", first_position, detail, no_deadline));
  }
  Outcome& start_refusal(std::uint64_t shard_version, const RoutingDelta& recent_changes = {}) {
    return start_refusal(encode_stale_routing_detail(ShardVersion{shard_version},
                                                     first_position.version, recent_changes));
  }

  void load_first_map() {
    start_lookup();
    send_reply(make_reply(make_sample_full_map(7, 1)));
    requests_.clear();
  }

  simulated_runtime::World world_{1};
  simulated_runtime::SimulatedRuntime runtime_{world_, "router"};
  std::vector<RoutingRequest> requests_;
  std::deque<RoutingReply> replies_;
  Condition reply_added_{runtime_};
  RoutingCache cache_{runtime_, [this](const RoutingRequest& request, MonotonicTime) {
                        return fetch_routing(request);
                      }};
  std::deque<Outcome> outcomes_;
  TaskGroup tasks_{runtime_};
};

TEST_F(RoutingCacheTest, ConcurrentRefusalsShareOneRequestAndDelayNoOtherLookup) {
  load_first_map();
  for (int count = 0; count < 100; ++count) start_refusal(2);
  EXPECT_TRUE(start_lookup().has_value());
  send_reply(make_reply(make_sample_move(7, 1, 2)));
  EXPECT_TRUE(start_refusal(2).has_value());
  EXPECT_TRUE(std::ranges::all_of(outcomes_, [](const Outcome& outcome) { return outcome->ok(); }));
  ASSERT_EQ(requests_.size(), 1U);
  EXPECT_EQ(requests_[0].known_version(), 1U);
}

TEST_F(RoutingCacheTest, CarriedDeltaAvoidsTheConfigService) {
  load_first_map();
  const Outcome& outcome = start_refusal(2, make_sample_move(7, 1, 2));
  EXPECT_EQ(outcome.value().value()->find_owner("h"), ShardId{3});
  EXPECT_TRUE(requests_.empty());
}

TEST_F(RoutingCacheTest, WaiterIsNotReleasedByARefreshBelowItsVersion) {
  load_first_map();
  const Outcome& early = start_refusal(2);
  const Outcome& late = start_refusal(encode_dropped_detail());
  send_reply(make_reply(make_sample_move(7, 1, 2)));
  EXPECT_TRUE(early.has_value());
  EXPECT_FALSE(late.has_value());
  send_reply(make_reply(make_sample_full_map(9, 1)));
  EXPECT_EQ(late.value().value()->get_incarnation(), IncarnationId{9});
}

TEST_F(RoutingCacheTest, LateReplyDoesNotOverwriteANewerTable) {
  load_first_map();
  start_refusal(2);
  start_refusal(5, make_sample_move(7, 1, 5));
  send_reply(make_reply(make_sample_full_map(7, 2)));
  EXPECT_EQ(cache_.find_table("a.b")->get_version(), RoutingVersion{5});
}

TEST_F(RoutingCacheTest, LaggingFollowerDoesNotRestoreTheTargetOfARename) {
  RoutingReply renamed = make_reply(make_sample_full_map(7, 1));
  renamed.set_catalog_time(20);
  start_lookup();
  send_reply(renamed);
  const Outcome& outcome = start_refusal(2);
  RoutingReply dropped = make_reply(make_sample_full_map(9, 1));
  dropped.set_catalog_time(10);
  send_reply(dropped);
  EXPECT_FALSE(outcome.has_value());
  EXPECT_TRUE(requests_.back().is_linearizable());
  send_reply(make_reply(make_sample_move(7, 1, 2)));
  EXPECT_EQ(outcome.value().value()->get_incarnation(), IncarnationId{7});
}

TEST_F(RoutingCacheTest, AbsenceNeedsALinearizableReadBegunAfterTheLookup) {
  const Outcome& first = start_lookup();
  send_reply({});
  EXPECT_FALSE(first.has_value());
  ASSERT_TRUE(requests_.at(1).is_linearizable());
  const Outcome& second = start_lookup();
  send_reply({});
  EXPECT_EQ(first.value().error().code, ErrorCode::namespace_not_found);
  EXPECT_FALSE(second.has_value());
  send_reply(make_reply(make_sample_full_map(9, 1)));
  EXPECT_TRUE(second.value().ok());
}

TEST_F(RoutingCacheTest, FruitlessRefreshesBackOff) {
  load_first_map();
  RoutingReply unchanged;
  unchanged.set_exists(true);
  replies_.assign(1000, unchanged);
  const Outcome& outcome = start_task(cache_.refresh_table(
      "a.b", {IncarnationId{7}, RoutingVersion{2}}, runtime_.get_deadline_after(1s)));
  world_.run_for(2s);
  EXPECT_EQ(outcome.value().error().code, ErrorCode::timeout);
  EXPECT_LT(requests_.size(), 20U);
}

}  // namespace
}  // namespace waybill::routing
