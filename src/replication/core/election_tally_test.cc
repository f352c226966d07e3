#include <gtest/gtest.h>

#include "replication/core/election.h"

namespace waybill::replication {
namespace {

// Three rebooted voters elect a. Each log ends at index 10 of term 2, and index 8 is committed.
class RecoveryTallyTest : public ::testing::Test {
 protected:
  RecoveryTallyTest() {
    for (const char* name : {"a", "b", "c"}) {
      Member& member = *members_.add_members();
      member.set_name(name);
      member.set_disk_epoch(1);
      VoteReply& vote = votes_[name];
      vote.set_is_granted(true);
      vote.set_is_new_term(true);
      vote.set_is_recovering(true);
      vote.set_last_index(10);
      vote.set_last_term(2);
      vote.set_last_time(to_underlying(make_hybrid_time(WallTime(100s))));
    }
    votes_["a"].set_commit_index(8);
  }

  Tally get_tally() const { return count_votes(members_, "a", {10, Term{2}}, votes_); }

  ReplicaSet members_;
  Votes votes_;
};

TEST_F(RecoveryTallyTest, UncommittedEntriesOfAPowerCutAreNoEvidence) {
  for (const char* name : {"b", "c"}) {
    votes_[name].set_last_index(8);
    votes_[name].set_last_time(to_underlying(make_hybrid_time(WallTime(99s))));
  }
  EXPECT_TRUE(get_tally().is_won);
  EXPECT_FALSE(get_tally().is_lossy);
}

TEST_F(RecoveryTallyTest, OnlyAQuorumThatLacksACommittedEntryIsLossy) {
  votes_["b"].set_last_index(7);
  EXPECT_FALSE(get_tally().is_lossy);
  votes_["c"].set_last_index(7);
  EXPECT_TRUE(get_tally().is_lossy);
}

TEST_F(RecoveryTallyTest, DamagedTailsNeedConsentOnlyBesideALostDisk) {
  members_.set_id(7);
  for (const char* name : {"a", "b"}) {
    votes_[name].mutable_tail_bound()->set_index(11);
    votes_[name].mutable_tail_bound()->set_term(2);
  }
  EXPECT_TRUE(get_tally().is_won);
  votes_["c"].set_last_index(0);
  EXPECT_FALSE(get_tally().is_won);
  EXPECT_EQ(get_tally().damaged_tail_member_names, (std::vector<std::string>{"a", "b"}));
  for (const char* name : {"a", "b"}) votes_[name].mutable_tail_bound()->set_index(10);
  EXPECT_TRUE(get_tally().is_won);
}

TEST_F(RecoveryTallyTest, EachBoundOfTheSetsEvidenceCanPreventTheElection) {
  members_.set_id(7);
  const auto is_won = [&](std::uint64_t set_id, std::uint64_t term, LogIndex index,
                          std::uint64_t time) {
    CommitEvidence& evidence = *votes_["b"].mutable_commit_evidence();
    evidence.set_set_id(set_id);
    evidence.set_term(term);
    evidence.set_index(index);
    evidence.set_time(time);
    return count_votes(members_, "a", {10, Term{2}, HybridTime{50}}, votes_).is_won;
  };
  EXPECT_TRUE(is_won(7, 2, 10, 50));
  EXPECT_TRUE(is_won(7, 1, 99, 0));
  EXPECT_TRUE(is_won(8, 3, 11, 51));
  EXPECT_FALSE(is_won(7, 3, 0, 0));
  EXPECT_FALSE(is_won(7, 2, 11, 0));
  EXPECT_FALSE(is_won(7, 0, 0, 51));
  votes_["a"].set_is_trusted_by_operator(true);
  EXPECT_TRUE(is_won(7, 3, 11, 51));
}

}  // namespace
}  // namespace waybill::replication
