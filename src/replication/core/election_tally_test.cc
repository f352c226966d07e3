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

}  // namespace
}  // namespace waybill::replication
