#pragma once

#include <array>

#include "replication/control/consensus.h"
#include "replication/shipping/group_commit.h"

namespace waybill::replication {

// Starts a primary's quorum exchanges, one at a time for all waiting reads.
//
// While writers overlap, an exchange leaves with their next batch, which wakes the same follower.
// Otherwise it starts at once, as it does on a paced loop, whose reads have waited for a tick.
// It involves one follower, unless the answer is late.
class ReadConfirmer {
 public:
  ReadConfirmer(MemberContext& context, Consensus& consensus, const GroupCommit& group_commit);

  // Returns the first round that starts after this call. An urgent one waits for no batch.
  std::uint64_t request_round(bool is_urgent);
  bool is_confirmed(std::uint64_t round) const { return confirmed_round_ >= round; }
  // Suspends until `round`, which is in flight or the next, is confirmed, or until stop() is
  // called. Resumes with false at `deadline`.
  WaitAwaiter wait_for_round(std::uint64_t round, MonotonicTime deadline) {
    return round_confirmed_[round % 2].wait(deadline);
  }

  // Call after each step of the primary.
  void observe_progress();
  // Call when the role ends.
  void stop();
  Task<> run_loop();

 private:
  MemberContext& context_;
  Consensus& consensus_;
  const GroupCommit& group_commit_;
  bool is_stopped_ = false;
  bool is_next_round_urgent_ = false;
  // Invariant: confirmed_round_ <= started_round_ <= confirmed_round_ + 1.
  std::uint64_t confirmed_round_ = 0;
  std::uint64_t started_round_ = 0;
  std::uint64_t requested_round_ = 0;
  Condition round_requested_;
  Condition urgency_raised_;
  // For the round in flight and for the next.
  std::array<Condition, 2> round_confirmed_;
};

}  // namespace waybill::replication
