#pragma once

#include <map>
#include <set>

#include "backup/job.h"
#include "simulation/client.h"
#include "simulation/fault_injector.h"
#include "simulation/history_gap_check.h"
#include "simulation/simulation.h"

namespace waybill::simulation {

// shard0 loses ranges after a backup, and operators restore them under faults, while a client
// reads, updates and deletes. No write lies between the backup and the loss, so the checker
// "lost_range" requires every successful read to reflect exactly the acknowledged writes.
class LossSimulation {
 public:
  LossSimulation(simulated_runtime::World& world, ParameterSource& source);

  // Returns the report's violations.
  SimulationReport run();

 private:
  using Disks = std::vector<simulated_runtime::DiskImage>;
  // Of a document. Zero stands for its absence.
  using Version = std::int64_t;

  Task<Status> run_phases();
  Task<Status> create_loss();
  Task<Status> reset_shard();
  // Rolls shard0 back to the beginning of a load whose last request is in transit.
  Task<> roll_back_during_load();
  Task<Status> check_recovery();

  // Consents to the loss that each call of restore_disks has caused, if the shard asks for that.
  Task<> run_consents();
  Task<> run_client();
  Task<> run_restores();
  Task<> run_moves();
  Task<Status> restore_shard();
  // Returns whether the read succeeded.
  Task<bool> check_keys(Key min, Key max, std::string options, CommandKind kind);
  Task<> write_key(Key key);

  // Repeats an idempotent command until it succeeds.
  Task<Status> require_command(std::string database, std::string json);
  Task<Status> move_upper_range(std::string shard);
  Disks capture_disks();
  void restore_disks(const Disks& disks);
  backup::ClusterAccess get_access() { return {runtime_, cluster_.get_rpc_client(), config_}; }

  Recorder recorder_;
  Cluster cluster_;
  FaultInjector fault_injector_;
  simulated_runtime::SimulatedRuntime& runtime_;
  simulated_runtime::Random random_;
  replication::ReplicaSetClient config_;
  Client client_;
  HistoryGapCheck gap_check_{cluster_, recorder_};
  std::string loss_kind_;
  bool rolls_back_load_;
  // From restore_disks until the shard has a primary.
  bool has_restored_disks_ = false;
  backup::Manifest manifest_;
  // A key has two after a write with an unknown outcome, and then gets no further write.
  std::map<Key, std::set<Version>> possible_versions_;
};

}  // namespace waybill::simulation
