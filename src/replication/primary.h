#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "replication/applier.h"
#include "replication/group_commit.h"
#include "replication/protocol.h"
#include "replication/quorum.h"
#include "rpc/shared_reply.h"

namespace waybill::replication {

// The vote of each other voter, if all of them granted it. Otherwise empty.
using UnanimousVotes = std::map<std::string, VoteReply>;

// The primary's role for one term: appends entries, answers pulls, commits, and confirms reads.
// Callers that suspend in a method hold a shared pointer to it.
class Primary {
 public:
  // Appends the term's first entry. `handle_term` receives the terms that other members report.
  Primary(ReplicaState& state, Applier& applier, const UnanimousVotes& unanimous_votes,
          std::function<void(Term)> handle_term);

  Term get_term() const { return term_; }
  LogIndex get_first_index() const { return first_index_; }
  // False once the role has ended.
  bool is_active() const { return is_active_; }
  // True from the time the term's first entry is applied until a transfer or the role's end.
  bool is_serving() const { return is_serving_; }
  void set_serving(bool is_serving) { is_serving_ = is_serving && is_active_; }
  // Ends the role and fails its waiters. The owner then calls cancel_tasks from its own task.
  void deactivate();
  // As deactivate, for an end that no transfer has caused.
  void depose();
  void cancel_tasks() { tasks_.cancel_all(); }

  // Requires is_active().
  LogPosition append_entry(EntryKind kind, std::string payload, bool is_urgent);
  // Ends the group commit delay of the entries so far.
  void release_entries() { group_commit_.schedule_release(true); }
  // Sends every follower each batch for a while, because one of them is waiting for entries.
  void suspend_deferral() { group_commit_.suspend_deferral(); }
  bool has_capacity() const;
  Task<Status> wait_for_capacity(MonotonicTime deadline);
  // Fails with not_primary or timeout, both with outcome_unknown.
  Task<Status> wait_for_commit(LogIndex index, MonotonicTime deadline);

  // Succeeds once a quorum has acknowledged this term after the call began.
  Task<Status> confirm_leadership(MonotonicTime deadline);
  // Returns the applied index, once it is known to be current and to reach the hybrid time `time`.
  Task<Result<LogIndex>> commit_through_time(HybridTime time, MonotonicTime deadline);

  // These require a request of this term.
  Task<Result<rpc::SharedReply<PullReply>>> serve_pull(const PullRequest& request);
  Task<Result<RecoveryReply>> admit_member(const RecoveryRequest& request, MonotonicTime deadline);

  // Tells a member that is not pulling who is primary.
  void announce_to(const std::string& member_name);
  // Returns null if `member_name` is not another member.
  FollowerPointer find_follower(const std::string& member_name) const;
  const std::vector<FollowerPointer>& get_followers() const { return followers_; }
  // Notified after each pull or sync that may have changed a follower's progress or the commit.
  Condition& get_progress_condition() { return progress_changed_; }
  void advance_commit();
  Error make_inactive_error() const;

 private:
  void update_followers();
  LogIndex append_disk_epoch(const std::string& member_name, std::uint64_t disk_epoch);
  bool is_first_entry_witnessed() const;
  Task<> run_confirmations();
  void wake_pulls();
  void update_confirmed_round();
  void record_pull(FollowerProgress& follower, const PullRequest& request);
  Status join_session(FollowerProgress& follower, const PullRequest& request);
  bool has_entries_for(const FollowerProgress& follower) const;
  Task<std::vector<EntryPointer>> read_next_entries(FollowerProgress& follower);
  rpc::SharedReply<PullReply> build_reply(FollowerProgress& follower,
                                          const std::vector<EntryPointer>& entries);
  Duration choose_heartbeat_interval(MonotonicTime now) const;
  Task<> supervise_followers();
  Task<> send_announcement(FollowerPointer follower);

  ReplicaState& state_;
  Applier& applier_;
  std::function<void(Term)> handle_term_;
  Term term_;
  LogIndex first_index_;
  bool is_active_ = true;
  bool is_serving_ = false;
  std::vector<FollowerPointer> followers_;
  // The voter that was last the first to acknowledge an entry. It is never deferred.
  const FollowerProgress* fastest_follower_ = nullptr;
  GroupCommit group_commit_;
  MonotonicTime last_request_time_;
  // Quorum exchanges are numbered. A reader needs the one after round_, which every reply carries.
  std::uint64_t round_ = 0;
  std::uint64_t requested_round_ = 0;
  std::uint64_t confirmed_round_ = 0;
  Condition round_requested_;
  Condition round_confirmed_;
  Condition progress_changed_;
  TaskGroup tasks_;
};

}  // namespace waybill::replication
