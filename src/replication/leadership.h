#pragma once

#include <map>
#include <memory>
#include <string>

#include "replication/applier.h"
#include "replication/control/read_confirmer.h"
#include "replication/control/time_reservation.h"
#include "replication/primary_wait.h"
#include "replication/shipping/entry_sender.h"
#include "replication/shipping/maintenance_pacer.h"
#include "replication/shipping/space_admission.h"

namespace waybill::replication {

// A primary's work in one term: appends entries, ships them, and lets callers wait for commits and
// confirmations. Callers that suspend in a method hold a shared pointer to it.
class Leadership : public std::enable_shared_from_this<Leadership> {
 public:
  // Requires the primary role.
  Leadership(MemberContext& context, Consensus& consensus, LogSet& logs, Applier& applier);

  MemberContext& get_context() const { return context_; }
  Consensus& get_consensus() const { return consensus_; }
  Term get_term() const { return term_; }
  LogIndex get_last_index() const { return log_->get_last_index(); }
  // When a read, a write or a client's probe last arrived, or else when the role began.
  MonotonicTime get_request_time() const { return request_time_; }
  void record_request() { request_time_ = context_.runtime.get_scheduler().get_recent_time(); }
  // False once the role has ended.
  bool is_active() const { return is_active_; }
  // True from start_serving until a transfer or the role's end.
  bool is_serving() const { return is_active_ && consensus_.is_serving_primary(); }
  // True until a transfer or the role's end.
  bool is_settled() const { return is_active_ && !is_transferring_; }
  // Each requires is_settled().
  void start_serving() { consensus_.set_serving_primary(true); }
  void begin_transfer();
  // Call after each step of the Core while is_active().
  void observe_progress();
  // Call when the role has ended. Fails the waiters. The owner then calls cancel_tasks from its own
  // task.
  void deactivate();
  void cancel_tasks() { tasks_.cancel_all(); }
  Error make_inactive_error() const;

  // These require is_active().
  LogPosition append_entry(EntryKind kind, std::string payload, bool is_urgent);
  HybridTime fix_next_entry_time() {
    return next_entry_time_.emplace(context_.runtime.generate_hybrid_time());
  }
  // Ends the group commit delay of the entries so far.
  void release_entries() { group_commit_.schedule_release(true); }
  // Sends every follower each batch for a while, because one of them is waiting for entries.
  void suspend_deferral() { group_commit_.suspend_deferral(); }
  // Also requires `follower_name` to be another member.
  std::shared_ptr<EntrySender> get_sender(const std::string& follower_name);

  GroupCommit& get_group_commit() { return group_commit_; }
  MaintenancePacer& get_maintenance_pacer() { return maintenance_pacer_; }

  bool has_capacity() const;
  Status check_free_space(storage::SpaceShortage shortage) const {
    return space_admission_.check_free_space(shortage);
  }
  Task<Status> wait_for_capacity(MonotonicTime deadline);
  // Fails with not_primary or timeout, both with outcome_unknown.
  PrimaryWait wait_for_commit(LogIndex index, MonotonicTime deadline);
  // Waits until the last membership entry is applied. Fails like wait_for_commit.
  Task<Status> wait_for_membership(MonotonicTime deadline);
  // Succeeds once a quorum has acknowledged this term after the call began.
  PrimaryWait confirm_leadership(MonotonicTime deadline, bool is_urgent = false);
  // Returns the applied index, once it is known to be current and no later entry can precede the
  // hybrid time `time`. The applied time reaches `time`, unless no quorum has disk space for that.
  Task<Result<LogIndex>> commit_through_time(HybridTime time, MonotonicTime deadline);
  // Succeeds once an entry of at least `time` has been applied.
  Task<Status> close_time(HybridTime time, MonotonicTime deadline);
  // Succeeds once no successor can give an entry a time of at most `time`, whatever its clock says.
  Task<Status> reserve_time(HybridTime time, MonotonicTime deadline);

 private:
  friend class PrimaryWait;

  bool is_pending(PrimaryWait::Event event, std::uint64_t number) const {
    return is_active_ &&
           (event == PrimaryWait::Event::commit ? context_.applied_position.index < number
                                                : !confirmer_.is_confirmed(number));
  }
  // Requires is_pending. Resumes when that is false, or at `deadline`.
  WaitAwaiter wait_for_event(PrimaryWait::Event event, std::uint64_t number,
                             MonotonicTime deadline) {
    return event == PrimaryWait::Event::commit ? applier_.wait_for_index(number, deadline)
                                               : confirmer_.wait_for_round(number, deadline);
  }
  // The outcome of such a wait.
  Status check_commit(LogIndex index) const;
  Status check_round(std::uint64_t round) const;

  const Error* find_space_error() const;
  Status check_disk_space() const;
  void handle_release();
  bool can_append_no_op() const {
    return find_space_error() == nullptr && !space_admission_.is_exhausted();
  }
  Task<> append_idle_entries();

  MemberContext& context_;
  Consensus& consensus_;
  LogSet& logs_;
  Applier& applier_;
  // No rebuild replaces it during the role.
  std::shared_ptr<Log> log_;
  Term term_;
  MonotonicTime request_time_ = context_.runtime.get_monotonic_time();
  // When close_time last appended an entry.
  MonotonicTime closing_entry_time_ = MonotonicTime::min();
  std::optional<HybridTime> next_entry_time_;
  bool is_active_ = true;
  bool is_transferring_ = false;
  GroupCommit group_commit_;
  RecordRuns record_runs_;
  ReadConfirmer confirmer_;
  MaintenancePacer maintenance_pacer_;
  SpaceAdmission space_admission_;
  TimeReservation time_reservation_{context_, consensus_, term_};
  std::map<std::string, std::shared_ptr<EntrySender>> senders_;
  TaskGroup tasks_;
};

}  // namespace waybill::replication
