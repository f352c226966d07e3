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
  std::array<int, 3> count_reads() {
    for (int round = 0; round < 2; ++round) {
      read_counts_ = {};
      for (int count = 0; count < 100; ++count) {
        const FindPrimaryRequest request;
        EXPECT_TRUE(
            runtime_.run_task(client_->call_nearest_member(read_method, request, no_deadline))
                .ok());
      }
    }
    return read_counts_;
  }

  std::array<Duration, 3> delays_{1ms, 5ms, 40ms};
  std::array<int, 3> read_counts_{};
  simulated_runtime::World world_;
  simulated_runtime::SimulatedRuntime runtime_{world_, "host"};
  std::deque<rpc::Server> servers_;
  rpc::Client rpc_client_{runtime_, {"cluster", "router", ""}};
  std::optional<ReplicaSetClient> client_;
};

TEST_F(NearestMemberTest, ReadsAlternateWithinTheWindowAndFollowAChangeOfDistance) {
  EXPECT_THAT(count_reads(), ElementsAre(50, 50, 0));
  delays_ = {40ms, 40ms, 1ms};
  world_.run_for(11s);
  EXPECT_THAT(count_reads(), ElementsAre(0, 0, 100));
}

}  // namespace
}  // namespace waybill::replication
