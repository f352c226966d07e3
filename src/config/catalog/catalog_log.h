#pragma once

#include <functional>

#include "config/commands/plan.h"
#include "replication/replica.h"
#include "runtime/condition.h"
#include "storage/store/store.h"

namespace waybill::config {

// The replicated catalog. The primary has at most one uncommitted change, so every change is
// planned against committed state and each one is a compare-and-set.
class CatalogLog final : private replication::StateMachine {
 public:
  // Called with true when this member becomes primary, and with false when it no longer is.
  using RoleListener = std::function<void(bool is_primary)>;

  // Learns of each change when it has been applied.
  class Listener : public ListHook<> {
   public:
    virtual void observe_change(const CatalogChange& change) = 0;

   protected:
    ~Listener() = default;
  };

  CatalogLog(Runtime& runtime, replication::Options options, rpc::Server& server,
             storage::Store& store, RoleListener role_listener);

  const Catalog& get_catalog() const { return catalog_; }
  // Until the listener is destroyed.
  void add_listener(Listener& listener) { listeners_.push_back(listener); }
  void record_reachability(ShardId shard, bool is_reachable) {
    if (is_reachable) {
      catalog_.unreachable_shards.erase(shard);
    } else {
      catalog_.unreachable_shards.insert(shard);
    }
  }
  replication::Replica& get_replica() { return replica_; }
  storage::Store& get_store() { return store_; }

  // On the primary. Never ahead of real time: a failover loses the time that was not logged.
  std::int64_t get_logged_time_ms() const;

  // Resumes with true after the next change of the catalog or of the role.
  WaitAwaiter wait_for_change(MonotonicTime deadline = no_deadline) {
    return changed_.wait(deadline);
  }

  // Calls `planner()` (see plan.h) and commits its changes until it reaches its goal or fails.
  // Either outcome is linearizable. `planner` must capture by reference. Also fails with
  // not_primary, and with timeout at `deadline`.
  template <typename Planner>
  Task<Status> reach_goal(MonotonicTime deadline, Planner planner) {
    while (true) {
      CO_ASSIGN_OR_RETURN(const replication::Term term, co_await wait_until_writable(deadline));
      Plan plan = planner();
      if (is_deferral(plan)) {
        const bool has_changed = co_await wait_for_change(deadline);
        if (!has_changed) co_return std::move(plan).error();
      } else if (plan.ok() && !is_goal_reached(plan)) {
        CO_RETURN_IF_ERROR(co_await commit_change(*plan, deadline));
      } else {
        CO_RETURN_IF_ERROR(co_await confirm_primary(term));
        co_return plan.ok() ? Status() : Status(std::move(plan).error());
      }
    }
  }

  // As reach_goal, but the goal is reached once one change has committed.
  template <typename Planner>
  Task<Status> commit_plan(MonotonicTime deadline, Planner planner) {
    bool is_planned = false;
    bool is_committed = false;
    Status status = co_await reach_goal(deadline, [&]() -> Plan {
      is_committed = is_planned;
      if (is_committed) return CatalogChange();
      Plan plan = planner();
      is_planned = plan.ok();
      return plan;
    });
    // The followers confirm the primary late while they apply a large change.
    const bool is_late = !status.ok() && status.error().code == ErrorCode::timeout;
    co_return is_committed&& is_late ? Status() : std::move(status);
  }

  // Appends `change` without waiting. Only for the role listener, when nothing is uncommitted.
  void append_first_change(const CatalogChange& change);

  // Succeeds if the catalog now holds every change that was acknowledged before the call.
  Task<Status> prepare_linearizable_read(MonotonicTime deadline);

 private:
  Task<Status> load_state() override;
  Step<Status> apply_entry(const replication::Entry& entry) override;
  void handle_step_up(replication::Term term) override;
  void handle_step_down() override;

  // Resumes on the primary when no change is uncommitted.
  Task<Result<replication::Term>> wait_until_writable(MonotonicTime deadline);
  Result<replication::LogPosition> append_change(CatalogChange change);
  Task<Status> commit_change(const CatalogChange& change, MonotonicTime deadline);
  Task<Status> confirm_primary(replication::Term term);

  Runtime& runtime_;
  storage::Store& store_;
  RoleListener role_listener_;
  Duration confirmation_timeout_;
  Catalog catalog_;
  IntrusiveList<Listener> listeners_;
  bool has_uncommitted_change_ = false;
  // The monotonic time that corresponds to logged time zero in this term.
  MonotonicTime logged_time_origin_;
  // Of this term's changes. See messages.CatalogHistory.
  std::uint64_t epoch_id_ = 0;
  Condition changed_;
  replication::Replica replica_;
};

}  // namespace waybill::config
