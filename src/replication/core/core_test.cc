#include "replication/core/core.h"

#include <gtest/gtest.h>

namespace waybill::replication {
namespace {

constexpr Duration timeout = 200ms;

// Member a of the set {a, b, c}, in term 1, with a durable log that ends at index 5.
class CoreTest : public ::testing::Test {
 protected:
  CoreTest() : core_({"a", 7, timeout, timeout / 4, 1s}, make_members()) {
    core_.start(local_, {Term{1}}, {.is_recovering = false});
  }

  static ReplicaSet make_members() {
    ReplicaSet members;
    for (const char* name : {"a", "b", "c"}) members.add_members()->set_name(name);
    return members;
  }

  Effects advance_time(Duration duration) {
    core_.take_effects();
    local_.now += duration;
    core_.observe_local_state(local_);
    core_.handle_tick();
    return core_.take_effects();
  }

  void grant_vote(const Effects& effects) {
    const auto& request = std::get<VoteRequest>(effects.messages.at(0).body);
    VoteReply reply;
    reply.set_is_granted(true);
    core_.handle_vote_reply("b", request, reply);
  }

  // Returns with the request for real votes of term 2 among the effects.
  Effects start_campaign() {
    grant_vote(advance_time(2 * timeout));
    return core_.take_effects();
  }

  void win_election() {
    grant_vote(start_campaign());
    core_.handle_hard_state_sync(core_.get_hard_state());
    local_.last_entry = {6, Term{2}};
    local_.durable_index = 6;
    advance_time({});
  }

  FollowerReport make_report(const char* name, LogIndex durable_index) {
    FollowerReport report;
    report.set_member_name(name);
    report.set_term(2);
    report.set_durable_index(durable_index);
    return report;
  }

  LocalState local_{.last_entry = {5, Term{1}}, .durable_index = 5, .applied_index = 3};
  Core core_;
};

TEST_F(CoreTest, OwnVoteCountsOnlyOnceItIsDurable) {
  grant_vote(start_campaign());
  EXPECT_EQ(core_.find_primary_role(), nullptr);
  core_.handle_hard_state_sync({Term{2}, "a"});
  EXPECT_NE(core_.find_primary_role(), nullptr);
}

TEST_F(CoreTest, VoteThatArrivesAfterTheTimeoutStillCounts) {
  const Effects campaign = start_campaign();
  core_.handle_hard_state_sync(core_.get_hard_state());
  advance_time(10 * timeout);
  grant_vote(campaign);
  EXPECT_NE(core_.find_primary_role(), nullptr);
  EXPECT_EQ(core_.get_term(), Term{2});
}

TEST_F(CoreTest, EntryOfAnEarlierTermCommitsOnlyWithOneOfTheCurrentTerm) {
  win_election();
  core_.handle_report(make_report("b", 5));
  EXPECT_EQ(core_.get_commit_index(), 3);
  core_.handle_report(make_report("b", 6));
  EXPECT_EQ(core_.get_commit_index(), 6);
}

TEST_F(CoreTest, RecoveringFollowerNeitherCommitsNorConfirms) {
  win_election();
  core_.start_round();
  FollowerReport report = make_report("b", 6);
  report.set_round(1);
  report.set_is_recovering(true);
  core_.handle_report(report);
  EXPECT_EQ(core_.get_commit_index(), 3);
  EXPECT_EQ(core_.find_primary_role()->confirmed_round, 0);
}

TEST_F(CoreTest, StalledPrimaryChoosesOnlyAFollowerWithLessThanHalfItsStall) {
  win_election();
  FollowerReport report = make_report("b", 6);
  report.set_peak_stall_ns(Duration(150ms).count());
  core_.handle_report(report);
  local_.stall = 290ms;
  EXPECT_FALSE(advance_time(timeout / 4).healthier_name);
  local_.stall = 340ms;
  EXPECT_EQ(advance_time(timeout / 4).healthier_name, "b");
}

TEST_F(CoreTest, ShortComplaintReplacesOnlyAPrimaryWithoutRequests) {
  win_election();
  const auto is_replaced = [&](Duration complaint_duration, Duration request_age) {
    local_.request_time = local_.now - request_age;
    advance_time({});
    FollowerReport report = make_report("b", 6);
    report.set_client_cut_ns(complaint_duration.count());
    core_.handle_report(report);
    return core_.take_effects().healthier_name.has_value();
  };
  EXPECT_FALSE(is_replaced(0ms, 10 * timeout));
  EXPECT_FALSE(is_replaced(290ms, timeout / 2));
  EXPECT_TRUE(is_replaced(300ms, timeout / 2));
  EXPECT_TRUE(is_replaced(1ms, timeout));
  local_.caller_count = 200;
  EXPECT_FALSE(is_replaced(2000ms, timeout / 2));
  EXPECT_TRUE(is_replaced(2200ms, timeout / 2));
  EXPECT_TRUE(is_replaced(1ms, timeout));
  // A follower repeats its last complaint, which a later request has refuted.
  local_.now += timeout;
  EXPECT_FALSE(is_replaced(1ms, timeout));
}

TEST(RecentExtremeTest, RemembersASampleForOneToTwoPeriods) {
  RecentExtreme<std::greater<>> peak(0s);
  peak.record_sample({}, 1s);
  peak.record_sample(MonotonicTime(peak.period), {});
  EXPECT_EQ(peak.get_value(), 1s);
  peak.record_sample(MonotonicTime(2 * peak.period), {});
  EXPECT_EQ(peak.get_value(), 0s);
}

}  // namespace
}  // namespace waybill::replication
