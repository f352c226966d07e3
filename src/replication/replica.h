#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/cluster_version.h"
#include "replication/administration.pb.h"
#include "replication/batch_hold.h"
#include "replication/commit_evidence.pb.h"
#include "replication/options.h"
#include "replication/primary_wait.h"
#include "replication/state_machine.h"
#include "rpc/server.h"
#include "storage/disk/space_shortage.h"

namespace waybill::storage {
class Store;
}  // namespace waybill::storage

namespace waybill::replication {

class LocalMember;

// What another service knows of the set. Empty if the set is not registered.
struct Registration {
  ReplicaSet members;
  CommitEvidence commit_evidence;
};
// Fails if the service does not answer within `timeout`, beyond the time that it takes to collect
// the evidence.
using RegistryReader = std::function<Task<Result<Registration>>(Duration timeout)>;

enum class Urgency : std::uint8_t {
  batched,
  // Skips the group commit delay. For ownership entries, bulk copies and scans.
  immediate,
};

// One member of a replica set. It replicates opaque commands and applies the committed ones to a
// StateMachine. The member's name is the Server's identity.
//
// A refusal because of the member's role is ErrorCode::not_primary, `recovering` or
// `follower_lagging`. Handlers return these unchanged, and ReplicaSetClient acts on them.
//
// Write:         [has_capacity] -> check_primary -> evaluate -> append_entry -> wait_for_commit
// Primary read:  term = check_primary -> read -> confirm_primary(term)
// Follower read: prepare_follower_read -> check ownership -> read -> check_follower_read
class Replica {
 public:
  // Registers the replication methods on `server`. The arguments outlive the Replica, and
  // Server::stop() precedes its destruction. `state_machine` is first used by start().
  Replica(Runtime& runtime, Options options, rpc::Server& server, storage::Store& store,
          StateMachine& state_machine);
  ~Replica();

  // Only the fields of node::list_changeable_settings may be changed.
  Options& get_options();

  // Recovers the log, calls StateMachine::load_state and joins the set. Requires an open Store.
  // Until it has succeeded, every operation is refused.
  Task<Status> start();

  // True from handle_step_up until a step-down or a leadership transfer begins.
  bool is_primary() const;
  // Returns the current term if is_primary(), and otherwise not_primary.
  Result<Term> check_primary() const;

  // Appends a command of at most max_payload_bytes. Its time exceeds every hybrid time that this
  // node has observed. Fails only with not_primary or bad_value, having appended nothing.
  Result<LogPosition> append_entry(std::string payload, Urgency urgency = Urgency::batched);
  // Returns the time of the next entry, for a command that contains it. Requires is_primary(), and
  // that append_entry follows before any suspension.
  HybridTime fix_next_entry_time();
  // Suspends until the entry, which this member appended, is committed and applied here. Fails
  // with not_primary or timeout, both with outcome_unknown.
  PrimaryWait wait_for_commit(LogPosition position, MonotonicTime deadline);
  // For an answer that observed uncommitted writes in `term` but appends nothing: suspends until
  // all entries so far are applied, then confirms leadership.
  Task<Status> wait_for_barrier(Term term, MonotonicTime deadline);

  // Sends each of the next batches to every follower. See GroupCommit.
  void suspend_deferral();
  // While this primary's writers overlap, when their next batch is due. Otherwise a past time.
  MonotonicTime get_next_batch_time() const;
  BatchHold hold_next_batch();

  // False while too many entries are pending. Advisory: append_entry still succeeds.
  bool has_capacity() const;
  // Fails with `overloaded` at `deadline`, or with not_primary.
  Task<Status> wait_for_capacity(MonotonicTime deadline);
  // Fails with out_of_disk_space on a primary that has at least that shortage, or whose every
  // quorum has such a member. Call it before a change that does not serve to free space.
  Status check_free_space(storage::SpaceShortage shortage = storage::SpaceShortage::inserts) const;

  // For work of class maintenance that appends entries or sends data; they do nothing for another
  // class or on a follower. See MaintenancePacer.
  Task<> wait_for_maintenance_turn();
  void record_maintenance_bytes(std::uint64_t byte_count);

  // Succeeds once it is known that, at the time of the call, no later term had a primary.
  // Concurrent callers share one quorum exchange. Relies on no clock.
  PrimaryWait confirm_primary(Term term, MonotonicTime deadline,
                              Urgency urgency = Urgency::batched);

  // Succeeds if this member is a follower that may serve reads: not recovering, not rebuilding and
  // within max_follower_lag. A primary refuses with follower_lagging.
  // A positive `max_lag` lowers that bound.
  Status check_follower_read(Duration max_lag = {});
  // Suspends until check_follower_read succeeds and get_applied_time() >= `after_time`, asking the
  // primary to advance an idle log. Refuses early if the primary does not answer. The lag
  // must also be within its bound at `caller_time`, in case this host's clocks had stopped.
  Step<Status> prepare_follower_read(HybridTime after_time, MonotonicTime deadline,
                                     Duration max_lag = {}, WallTime caller_time = {});
  // False while the member starts, recovers or rebuilds; its applied state must not be served then.
  bool is_serving() const;

  // Inside StateMachine::apply_entry these still describe the previous entry.
  LogIndex get_applied_index() const;
  HybridTime get_applied_time() const;
  // The last appended entry, committed or not.
  LogPosition get_last_position() const;
  // Suspends until get_applied_index() >= `index`. Fails with timeout.
  Task<Status> wait_for_applied(LogIndex index, MonotonicTime deadline);

  // The oldest entry that the log retains.
  LogIndex get_first_index() const;
  // Returns nullopt unless `index` is in the part of the log that followers can pull, or just
  // before it.
  std::optional<Term> find_term(LogIndex index) const;
  // Returns the entry at `first_index`, which has been applied, and further applied ones up to
  // about `max_bytes`. An entry of kind no_op may stand for an old command that
  // Options::is_omissible accepts. Fails with log_trimmed.
  Task<Result<std::vector<EntryPointer>>> read_applied_entries(LogIndex first_index,
                                                               std::size_t max_bytes);
  // On the primary, suspends until an entry of at least `time` has been applied, and appends an
  // empty one if necessary. Some node's hybrid clock must have reached `time`.
  Task<Status> close_time(HybridTime time, MonotonicTime deadline);
  // For a read that covers `time`: suspends until the log orders every entry that is not appended
  // yet after `time`, also across a reboot. That takes an empty entry at most about once a second.
  Task<Status> reserve_time(Term term, HybridTime time, MonotonicTime deadline);
  // True if reserve_time has nothing to do.
  bool is_time_reserved(HybridTime time) const {
    return time <= get_reservation_end({.time = get_applied_time()});
  }

  // Completes pending writes, then hands leadership to a follower. Succeeds at once on a follower.
  // Fails with operation_failed, and stays primary, if no follower can take over.
  Task<Status> transfer_leadership(MonotonicTime deadline);
  // The last step of a shutdown. See MarkerDeposits.
  Task<> deposit_marker();
  // Ends the recovering state at the operator's risk: acknowledged writes may be lost. Changes
  // nothing while the set has a primary, and then fails if this member is still recovering.
  Task<Status> trust_disk();
  // As trust_disk, but also makes `members` the set, which must list this member and two new ones.
  // Fails while the set has a primary.
  Task<Status> force_members(ReplicaSet members);
  // Durably ends this member's part in its set, whose committed `members` do not list it.
  Task<Status> retire(const ReplicaSet& members);

  // On the primary: commits that the set has at least `version` and, unless it is empty,
  // `cluster_uuid`. Fails with illegal_operation if the set has another UUID.
  Task<Status> join_cluster(ClusterVersion version, std::string cluster_uuid,
                            MonotonicTime deadline);
  // As of the last applied entry, and so equal on all members inside StateMachine::apply_entry.
  ClusterVersion get_cluster_version() const;

  // Call before start(), for a set that another service registers.
  void set_registry(RegistryReader read_registry);

  MemberStatus get_status() const;
  // The last committed membership.
  const ReplicaSet& get_replica_set() const;
  // Resumes when get_replica_set() may have changed.
  WaitAwaiter wait_for_replica_set(MonotonicTime deadline);

 private:
  // The slow path of prepare_follower_read.
  Task<Status> catch_up_for_read(HybridTime after_time, MonotonicTime deadline, Duration max_lag,
                                 bool is_behind_gossip);

  std::unique_ptr<LocalMember> member_;
};

}  // namespace waybill::replication
