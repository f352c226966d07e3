#pragma once

#include <memory>
#include <optional>

#include "replication/checkpoint_server.h"
#include "replication/election.h"
#include "replication/follower.h"
#include "replication/repair.h"

namespace waybill::replication {

// Owns the parts of a Replica, and moves the member between its roles.
//
// A role ends synchronously, inside whichever handler learns of a newer term. The role loop then
// destroys what belonged to it and informs the state machine.
class Consensus {
 public:
  Consensus(Runtime& runtime, Options options, const rpc::Identity& identity, storage::Store& store,
            StateMachine& state_machine);
  ~Consensus();

  Task<Status> start();

  ReplicaState& get_state() { return state_; }
  Applier& get_applier() { return applier_; }
  Freshness& get_freshness() { return freshness_; }
  CheckpointServer& get_checkpoint_server() { return checkpoint_server_; }
  // The role of the last term that this member won, which may have ended. Null before the first.
  const std::shared_ptr<Primary>& get_primary() const { return primary_; }
  // Adopts `term` if it is newer, then returns the active role of that term, or not_primary.
  Result<std::shared_ptr<Primary>> find_primary_of(Term term);

  // Suspends until the applied state covers `time` and all that was committed before the call.
  Task<Status> catch_up(HybridTime time, MonotonicTime deadline);

  // These require a started member.
  Task<Result<VoteReply>> handle_vote_request(const VoteRequest& request);
  void handle_announcement(const Announcement& announcement);
  void handle_take_over(Term term);

  MemberStatus describe_status();

 private:
  void observe_term(Term term);
  void enter_term(Term term, std::string voted_name);
  bool is_primary_alive() const;
  bool grant_vote(const VoteRequest& request);
  int get_election_rank() const;
  std::string describe_wait() const;

  Task<> run_roles();
  Task<> wait_for_election_timeout();
  // Lengthens timing.retry_delay after a split vote.
  Task<std::optional<UnanimousVotes>> run_election(ElectionTiming& timing);
  Task<> run_primary(UnanimousVotes unanimous_votes);

  ReplicaState state_;
  StateMachine& state_machine_;
  Applier applier_;
  Freshness freshness_;
  CheckpointServer checkpoint_server_;
  Rebuild rebuild_;
  Repair repair_;
  std::optional<Follower> follower_;
  std::shared_ptr<Primary> primary_;
  // The primary of this term has asked this member to succeed it.
  std::optional<Term> take_over_term_;
  // In this term, a candidate's log was shorter than this member's.
  std::optional<Term> outdated_candidate_term_;
  // Real votes that this member has lost since it last knew a primary.
  int lost_vote_count_ = 0;
  // The voters that did not answer the last election.
  std::vector<std::string> unreachable_names_;
  // ElectionResult::lost_index of the last election.
  LogIndex lost_index_ = 0;
  Counter& won_elections_;
  TaskGroup tasks_;
};

}  // namespace waybill::replication
