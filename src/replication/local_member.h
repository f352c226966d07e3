#pragma once

#include <memory>
#include <optional>

#include "replication/checkpoint_server.h"
#include "replication/control/marker_deposit.h"
#include "replication/control/slow_machine.h"
#include "replication/leadership.h"
#include "replication/loop_delay_filter.h"
#include "replication/removal_check.h"
#include "replication/repair.h"
#include "replication/replica.h"
#include "replication/shipping/entry_receiver.h"
#include "replication/shipping/lag_tracker.h"
#include "runtime/delay_gauge.h"

namespace waybill::replication {

// Owns the parts of a Replica, and creates and destroys those that belong to a role.
//
// A role ends synchronously, inside whichever step learns of its end. The role loop informs the
// state machine afterwards.
class LocalMember final : Consensus::Listener {
 public:
  LocalMember(Runtime& runtime, Options options, rpc::Server& server, storage::Store& store,
              StateMachine& state_machine);
  ~LocalMember();

  void set_registry(RegistryReader read_registry) { read_registry_ = std::move(read_registry); }
  Task<Status> start();

  MemberContext& get_context() { return context_; }
  LogSet& get_logs() { return logs_; }
  Consensus& get_consensus() { return consensus_; }
  MarkerDeposits& get_marker_deposits() { return marker_deposits_; }
  Applier& get_applier() { return applier_; }
  LagTracker& get_lag_tracker() { return lag_tracker_; }
  CheckpointServer& get_checkpoint_server() { return checkpoint_server_; }
  Repair& get_repair() { return repair_; }
  RemovalCheck& get_removal_check() { return removal_check_; }
  // Of the last term that this member won, which may have ended. Null before the first.
  const std::shared_ptr<Leadership>& get_leadership() const { return leadership_; }
  // Fails with not_primary.
  Result<std::shared_ptr<Leadership>> find_active_leadership() const;

  // Suspends until the applied state covers `time` and all that was committed before the call.
  Task<Status> catch_up(HybridTime time, MonotonicTime deadline);

  // Fails with follower_lagging on a follower whose disk has stopped completing reads.
  Status check_follower_disk() const;

  MemberStatus describe_status();
  FindPrimaryReply describe_health();

 private:
  void complete_local_state(LocalState& local) const override;
  void handle_role_change() override;
  void handle_heartbeat(const Heartbeat& heartbeat) override;
  void handle_lag_sample(const LagSample& sample) override { lag_tracker_.add_sample(sample); }
  void append_membership(const ReplicaSet& members) override;
  void handle_progress() override {
    leadership_->observe_progress();
    repair_.expire_last_copy();
    slow_machine_check_.observe_progress(leadership_);
  }
  void handle_healthier_follower(const std::string& member_name) override;

  bool lacks_space_to_recover() const;
  Duration measure_stall() const;
  Duration measure_unsynced_age() const;
  Duration measure_uncommitted_age() const;
  const char* get_state_name() const;
  std::string describe_wait() const;

  Task<> run_leaderships();
  Task<> run_hand_over(std::shared_ptr<Leadership> leadership, std::string successor_name);
  Task<> log_waits();

  MemberContext context_;
  StateMachine& state_machine_;
  RegistryReader read_registry_;
  LogSet logs_;
  Consensus consensus_;
  MarkerDeposits marker_deposits_{context_, consensus_};
  Applier applier_;
  LagTracker lag_tracker_;
  CheckpointServer checkpoint_server_;
  Rebuild rebuild_;
  Repair repair_;
  DiscardedEntries discarded_entries_{context_};
  RemovalCheck removal_check_{context_, consensus_, logs_, discarded_entries_};
  std::optional<EntryReceiver> receiver_;
  std::shared_ptr<Leadership> leadership_;
  mutable LoopDelayFilter loop_delay_filter_{context_.runtime.get_scheduler()};
  bool is_handing_over_ = false;
  SlowMachineCheck slow_machine_check_{context_};
  Counter& won_elections_;
  DelayGauge unsynced_gauge_;
  DelayGauge uncommitted_gauge_;
  DelayGauge unapplied_gauge_;
  DelayGauge unsent_gauge_;
  TaskGroup tasks_;
};

}  // namespace waybill::replication
