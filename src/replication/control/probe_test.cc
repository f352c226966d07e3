// How many questions a ReplicaSetClient sends while its calls are late.

#include <gtest/gtest.h>

#include "replication/methods.h"
#include "replication/testing/test_set.h"

namespace waybill::replication::testing {
namespace {

constexpr rpc::Method<Empty, Empty> slow_method{198};

class ProbeTest : public ::testing::Test {
 protected:
  ProbeTest() {
    set_.write_commands(3);
    primary_name_ = set_.wait_until_converged();
    for (const std::string& name : set_.list_others(primary_name_)) {
      set_.get_world().get_fabric().get_link_shaper().set_bandwidth(
          set_.get_client_runtime().get_host().name, name, gibibyte);
    }
    get_primary().get_server().register_handler(slow_method,
                                                [this](auto&&) { return answer_late(); });
  }

  TestMember& get_primary() { return set_.get_member(primary_name_); }

  Task<Result<Empty>> answer_late() {
    co_await sleep_for(get_primary().get_runtime(), 5s);
    co_return Empty();
  }

  Task<> run_call() {
    const Empty request;
    status_ = (co_await set_.get_client().call_primary(slow_method, request, no_deadline)).ok();
  }

  // Returns the bytes that the client has sent to the other members than the first primary.
  double count_follower_bytes() {
    double byte_count = 0;
    for (const std::string& name : set_.list_others(primary_name_)) {
      byte_count += set_.get_world().get_fabric().get_link_shaper().get_sent_bytes(
          set_.get_client_runtime().get_host().name, name);
    }
    return byte_count;
  }

  TestSet set_;
  std::string primary_name_;
  std::optional<bool> status_;
  TaskGroup tasks_{set_.get_client_runtime()};
};

TEST_F(ProbeTest, SlowCallToAHealthyPrimaryAsksNoFollower) {
  const double initial_byte_count = count_follower_bytes();
  set_.get_client_runtime().run_task(run_call());
  EXPECT_EQ(status_, true);
  EXPECT_EQ(count_follower_bytes(), initial_byte_count);
}

TEST_F(ProbeTest, SlowCallIsAbandonedSoonAfterItsPrimaryIsPaused) {
  const double initial_byte_count = count_follower_bytes();
  tasks_.spawn(run_call());
  set_.get_world().run_for(1s);
  get_primary().get_runtime().pause();
  set_.get_world().run_for(300ms);
  EXPECT_EQ(status_, false);
  EXPECT_GT(count_follower_bytes(), initial_byte_count);
}

TEST_F(ProbeTest, PrimaryThatReachesOnlyTheClientIsAbandoned) {
  tasks_.spawn(run_call());
  set_.get_world().run_for(1s);
  for (const std::string& name : set_.list_others(primary_name_)) {
    set_.get_world().get_fabric().block_link(primary_name_, name);
    set_.get_world().get_fabric().block_link(name, primary_name_);
  }
  set_.get_world().run_for(400ms);
  EXPECT_EQ(status_, false);
}

}  // namespace
}  // namespace waybill::replication::testing
