#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <deque>

#include "replication/methods.h"
#include "replication/replica_set_client.h"
#include "rpc/server.h"
#include "simulated_runtime/simulated_runtime.h"

namespace waybill::replication {
namespace {

using ::testing::ElementsAre;
using Policy = ReplicaSetClient::Policy;

constexpr rpc::Method<FindPrimaryRequest, FindPrimaryReply> read_method{999};

// Three members that answer after a delay of their own. The first is the primary.
class NearestMemberTest : public ::testing::Test {
 protected:
  NearestMemberTest() {
    ReplicaSet replica_set;
    replica_set.set_name("set");
    for (std::size_t index = 0; index < delays_.size(); ++index) {
      Member& member = *replica_set.add_members();
      member.set_name(fmt::format("member{}", index));
      member.set_address(fmt::format("host:{}", index + 1));
      member.set_failure_domain(fmt::format("zone{}", index));
      rpc::Server& server =
          servers_.emplace_back(runtime_, rpc::Identity{"cluster", member.name(), "set"});
      CHECK(server.listen(member.address()).ok());
      server.register_handler(find_primary_method,
                              [this, index](auto&&) { return answer_request(index); });
      server.register_handler(read_method, [this, index](auto&&) {
        ++read_counts_.at(index);
        return answer_request(index);
      });
    }
    client_.emplace(runtime_, rpc_client_, replica_set);
  }

  Task<Result<FindPrimaryReply>> answer_request(std::size_t index) {
    co_await sleep_for(runtime_, delays_.at(index));
    FindPrimaryReply reply;
    reply.mutable_replica_set()->set_name("set");
    reply.set_primary_name("member0");
    reply.set_term(1);
    co_return reply;
  }

  // Returns how many of 100 reads each member serves, once the round trips have been measured.
  std::array<int, 3> count_reads(Policy policy, const std::vector<std::string>* domains = nullptr) {
    for (int round = 0; round < 2; ++round) {
      read_counts_ = {};
      for (int count = 0; count < 100; ++count) {
        const FindPrimaryRequest request;
        FindPrimaryReply reply;
        ReplicaSetClient::Call call{
            read_method,
            request,
            reply,
            {.policy = policy, .deadline = no_deadline, .domains = domains}};
        client_->start_call(call);
        last_status_ = runtime_.run_task(client_->finish_call(call));
      }
    }
    return read_counts_;
  }

  std::array<Duration, 3> delays_{1ms, 5ms, 40ms};
  std::array<int, 3> read_counts_{};
  Status last_status_;
  simulated_runtime::World world_;
  simulated_runtime::SimulatedRuntime runtime_{world_, "host"};
  std::deque<rpc::Server> servers_;
  rpc::Client rpc_client_{runtime_, {"cluster", "router", ""}};
  std::optional<ReplicaSetClient> client_;
};

TEST_F(NearestMemberTest, ReadsAlternateWithinTheWindowAndFollowAChangeOfDistance) {
  EXPECT_THAT(count_reads(Policy::nearest), ElementsAre(50, 50, 0));
  delays_ = {40ms, 40ms, 1ms};
  world_.run_for(11s);
  EXPECT_THAT(count_reads(Policy::nearest), ElementsAre(0, 0, 100));
}

TEST_F(NearestMemberTest, FollowerReadsPreferTheNearFollower) {
  EXPECT_THAT(count_reads(Policy::follower), ElementsAre(0, 100, 0));
  EXPECT_THAT(count_reads(Policy::any_member), ElementsAre(0, 100, 0));
  delays_ = {1ms, 30ms, 40ms};
  world_.run_for(11s);
  EXPECT_THAT(count_reads(Policy::follower), ElementsAre(0, 50, 50));
}

TEST_F(NearestMemberTest, DomainsPrecedeTheDistance) {
  // The client learns which member is the primary.
  count_reads(Policy::follower);
  std::vector<std::string> domains{"zone0", "zone2", ""};
  EXPECT_THAT(count_reads(Policy::follower, &domains), ElementsAre(0, 0, 100));
  EXPECT_THAT(count_reads(Policy::nearest, &domains), ElementsAre(100, 0, 0));
  servers_[2].stop();
  EXPECT_THAT(count_reads(Policy::follower, &domains), ElementsAre(0, 100, 0));
  domains = {"zone2"};
  EXPECT_THAT(count_reads(Policy::any_member, &domains), ElementsAre(100, 0, 0));
  EXPECT_THAT(count_reads(Policy::follower, &domains), ElementsAre(0, 0, 0));
  EXPECT_EQ(last_status_.error().code, ErrorCode::follower_lagging);
}

}  // namespace
}  // namespace waybill::replication
