#pragma once

#include <map>
#include <set>

#include "simulation/damage_budget.h"
#include "simulation/disk_error_monitor.h"
#include "simulation/parameter_source.h"
#include "simulation/recorder.h"

namespace waybill::simulation {

// True if the fatal error `reason` reports an injected disk error or, if `was_log_corrupted`,
// a failed integrity check. Damage to the store stops no node, except between a rebuild's steps.
bool is_caused_by_disk_fault(std::string_view reason, bool was_log_corrupted);

// Injects overlapping faults at random times, or when a random kind of message is sent, and
// restarts the nodes that stop by themselves.
//
// Any number of nodes may crash, lose power or be cut off. Damage to disks stays within a
// DamageBudget, except in a disaster.
class FaultInjector {
 public:
  // `collections` are the recorded ones.
  FaultInjector(Cluster& cluster, Recorder& recorder, ParameterSource& source,
                std::vector<std::string> collections);

  // May follow stop().
  void start();
  // Like start(), for a cluster that has its shards. Faults may then send commands of their own,
  // and in a few seeds a whole replica set loses its data.
  void start_with_shards();
  // Ends every fault and starts every node. Nodes that stop later are still restarted.
  void stop();

 private:
  // Begins the fault at `target`, and ends it after a random time.
  using Fault = Task<> (FaultInjector::*)(Process& target);

  struct Parameters {
    Duration max_fault_gap{};
    Duration max_fault_duration{};
    double triggered_fault_probability = 0;
    Duration uncharged_unit_time{};
    bool empties_set = false;
    bool empties_majority = false;
    bool corrupts_set = false;
    simulated_runtime::NetworkConditions network;
    simulated_runtime::LatencyModel job_latency;
  };

  Task<> schedule_faults();
  Task<> inject_fault(Process& target);
  Task<> inject_fault_on_message();
  Task<> supervise_processes();
  void supervise_process(Process& process);
  void check_cause_of_damage(Process& process);
  void accept_torn_tail(Process& process);

  // process_faults.cc
  Task<> crash_process(Process& target);
  Task<> cut_power(Process& target);
  Task<> crash_replica_set(Process& target);
  Task<> crash_cluster(Process& target);
  Task<> shut_down_process(Process& target);
  Task<> pause_process(Process& target);
  Task<> step_down_primary(Process& target);
  // Few other faults outlast dead_member_timeout and the config primary's calls.
  Task<> stop_member_for_spare();
  Task<> crash_processes(std::vector<Process*> processes);

  // host_faults.cc
  Task<> move_to_other_host(Process& target);
  Task<> freeze_machine(Process& target);
  Task<> read_from_resumed_machine(Process& target, Duration freeze_duration);
  Task<> change_clock_rate(Process& target);
  Task<> jump_wall_clock(Process& target);

  // network_faults.cc
  Task<> isolate_process(Process& target);
  Task<> isolate_from_replica_set(Process& target);
  Task<> block_one_direction(Process& target);
  Task<> block_port(Process& target);
  Task<> partition_cluster(Process& target);
  Task<> separate_replica_sets(Process& target);
  Task<> degrade_network(Process& target);
  Task<> disturb_one_method(Process& target);
  Task<> block_links(std::vector<std::pair<std::string, std::string>> links);
  Task<> block_links(std::vector<std::pair<std::string, std::string>> links, Duration duration);

  // disk_faults.cc
  Task<> crash_in_disk_operation(Process& target);
  Task<> slow_down_disk(Process& target);
  Task<> hang_jobs(Process& target);
  Task<> fill_disk(Process& target);
  Task<> fill_disks_of_replica_set(Process& target);
  Task<> fail_sync(Process& target);
  Task<> wipe_disk(Process& target);
  Task<> restore_old_disk(Process& target);
  Task<> replay_old_entries(Process& target);
  Task<> corrupt_disk(Process& target);
  Task<> corrupt_latently(Process& target);
  Task<> fail_reads(Process& target);
  Task<> fail_reads_of_replica_set(Process& target);
  Task<> make_store_unreadable(Process& target);
  Task<> restore_old_directory(Process& target, std::string directory);
  // Stops `target` and returns true, unless another disk of its set is still damaged.
  bool begin_disk_damage(Process& target);
  // Inverts a byte inside a document of the stopped member's store. Returns false if it has none.
  bool corrupt_stored_document(Process& member);

  // disasters.cc
  Task<> empty_replica_set();
  Task<> empty_majority();
  Task<> corrupt_replica_set();
  // Waits for a random time, and until one of the sets has no damaged disk.
  Task<std::string> reserve_replica_set(std::vector<std::string> set_names);

  Process& draw_target();
  MessagePattern draw_message_pattern();
  Duration draw_fault_duration();
  WaitAwaiter wait_for_fault_duration() { return sleep_for(runtime_, draw_fault_duration()); }

  Cluster& cluster_;
  Recorder& recorder_;
  Runtime& runtime_;
  simulated_runtime::Fabric& fabric_;
  simulated_runtime::Random random_;
  std::vector<std::string> collections_;
  Parameters parameters_;
  WeightedChoice<Fault> faults_;
  DamageBudget damage_budget_;
  DiskErrorMonitor disk_errors_;
  // If the run has a single wrong wall clock, its process.
  Process* wrong_clock_process_ = nullptr;
  // The nodes on whose disk a byte was inverted, inside and outside the store.
  std::set<std::string> corrupted_store_nodes_;
  std::set<std::string> corrupted_log_nodes_;
  bool has_registered_shards_ = false;
  TaskGroup fault_tasks_;
  TaskGroup supervisor_;
};

}  // namespace waybill::simulation
