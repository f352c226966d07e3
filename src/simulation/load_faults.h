#pragma once

#include <optional>

#include "simulation/client.h"
#include "simulation/cluster.h"
#include "simulation/load_generator.h"
#include "simulation/parameter_source.h"

namespace waybill::simulation {

// What the load may suffer from one fault at shard 0.
struct StallLimits {
  // A request that takes longer is stalled.
  Duration normal_latency = 25ms;
  // The total stall of each shard's requests, from the start of the fault until the recovery.
  std::optional<Duration> max_stall;
  std::optional<Duration> max_other_shard_stall = 500ms;
  // How long after the fault the spare capacity needs to work off the backlog.
  Duration drain_time{};
  bool allows_election = true;
  // Whether a request may fail after its retry.
  bool allows_failure = false;
  // The least share of the requests of the fault's last two seconds that shard 0 must serve within
  // normal_latency. Unless it is zero, max_other_shard_stall applies only from then on.
  double min_served_share = 0;
};

// One slow or half-broken machine, or one resource that is briefly too small for the load.
class LoadFaults {
 public:
  LoadFaults(Cluster& cluster, Recorder& recorder, LoadGenerator& generator,
             ParameterSource& source);

  // Requires a running load. Returns once the fault has ended.
  Task<StallLimits> inject_fault();
  std::string get_fault_name() const { return fault_ == nullptr ? "none" : fault_->name; }
  // The mean time between the load's requests.
  Duration get_request_interval() const { return request_interval_; }
  // Valid once inject_fault has returned.
  Duration get_start_time() const { return start_time_; }

 private:
  using Fault = Task<StallLimits> (LoadFaults::*)();
  // Sets a resource's capacity, in the unit of its demand per second.
  using CapacitySetter = std::function<void(double)>;

  Task<StallLimits> slow_follower_links();
  Task<StallLimits> slow_primary_link();
  Task<StallLimits> slow_follower_links_during_move();
  Task<StallLimits> slow_primary_link_during_move();
  // Fills another collection on `donor`. It starts to move when the fault does.
  Task<> prepare_move(std::string donor, std::string recipient);
  Task<> run_move();
  Task<StallLimits> slow_disks();
  Task<StallLimits> slow_processors();
  Task<StallLimits> overload_shard();
  Task<StallLimits> slow_primary_machine();
  // Gives `members` the CPU speed at which the load is `load_factor` times their capacity.
  Task<> overload_members(std::vector<Process*> members, double load_factor);
  // Measures the demand, which `read_usage` accumulates, and sizes the resource for the drawn
  // utilization. Then it reduces the capacity for a while.
  Task<StallLimits> reduce_capacity(std::function<double()> read_usage, CapacitySetter set_capacity,
                                    double ample_capacity);

  Task<StallLimits> kill_primary();
  Task<StallLimits> pause_primary();
  Task<StallLimits> isolate_primary();
  Task<StallLimits> lose_follower();
  Task<StallLimits> hang_store();
  Task<StallLimits> fail_store_reads();
  Task<StallLimits> hang_disk();
  Task<StallLimits> hang_follower_disk();
  Task<StallLimits> hang_every_log();
  Task<StallLimits> block_drop();
  Task<> run_drop();
  Task<StallLimits> cut_primary_from_routers();
  Task<StallLimits> block_primary_port();
  Task<StallLimits> cut_router_from_shards();
  Task<> hang_jobs(std::vector<Process*> members, std::set<ThreadPool> pools);
  Task<> disconnect_process(Process& process, std::vector<Process*> peers);

  WaitAwaiter wait_for_fault_duration();
  Process& get_follower();

  Cluster& cluster_;
  LoadGenerator& generator_;
  Runtime& runtime_;
  simulated_runtime::Fabric& fabric_;
  simulated_runtime::Random random_;
  WeightedChoice<Fault> faults_;
  // Null if every weight is zero.
  const WeightedChoice<Fault>::Entry* fault_;
  Duration fault_duration_{};
  double utilization_ = 0;
  double capacity_fraction_ = 0;
  double load_factor_ = 0;
  Duration request_interval_{};
  Duration start_time_{};
  // Of shard 0, before the fault.
  Process* primary_ = nullptr;
  std::vector<Process*> members_;
  Client client_;
  // Empty unless a move is prepared.
  std::string recipient_name_;
  TaskGroup tasks_;
};

}  // namespace waybill::simulation
