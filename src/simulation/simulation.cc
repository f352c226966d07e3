#include "simulation/simulation.h"

#include "simulation/administration_workload.h"
#include "simulation/catalog_workload.h"
#include "simulation/cluster_parameters.h"
#include "simulation/data_workload.h"
#include "simulation/disaster_check.h"
#include "simulation/fault_injector.h"
#include "simulation/global_index/reference_workload.h"
#include "simulation/index_workload.h"
#include "simulation/load_simulation.h"
#include "simulation/loss_simulation.h"
#include "simulation/recovery_check.h"
#include "simulation/restore_workload.h"
#include "simulation/revocation_workload.h"
#include "simulation/serial_workload.h"
#include "simulation/stream_workload.h"
#include "simulation/transactions/transaction_workload.h"

namespace waybill::simulation {
namespace {

std::vector<std::string> draw_collections(ParameterSource& source) {
  std::size_t collection_count = 0;
  source.draw_value("collection_count", collection_count, {1, 1, 2, 3});
  std::vector<std::string> collections = {"shipments", "returns", "pallets"};
  collections.resize(collection_count);
  return collections;
}

// Closed-loop clients and operators under many overlapping faults, with random settings.
// Ordinary faults then outlast the timeout, and also hit each step of a replacement.
ClusterOptions add_spares(ClusterOptions options, ParameterSource& source) {
  if (!source.draw_switch("spares", 0.15)) return options;
  source.draw_value("spare_count", options.spare_count, {1, 3, 6});
  DRAW_PARAMETER(source, options.settings, config.dead_member_timeout, 100ms, 500ms, 1s);
  return options;
}

class FaultSimulation {
 public:
  FaultSimulation(simulated_runtime::World& world, ParameterSource& source)
      : world_(world),
        collections_(draw_collections(source)),
        recorder_(world_, source.draw_switch("single_wrong_clock", 0.5)),
        cluster_(world_, add_spares(draw_cluster_options(source), source)),
        monitor_(cluster_, recorder_),
        data_workload_(cluster_, recorder_, source, collections_),
        index_workload_(cluster_, recorder_, source),
        serial_workload_(cluster_, recorder_, source),
        stream_workload_(cluster_, recorder_, source, collections_),
        restore_workload_(cluster_, recorder_, source, stream_workload_),
        administration_workload_(cluster_, recorder_, source, list_all_collections()),
        fault_injector_(cluster_, recorder_, source, collections_),
        catalog_workload_(cluster_, recorder_, source),
        revocation_workload_(cluster_, recorder_, source, collections_.front()),
        transaction_workload_(cluster_, recorder_, source),
        reference_workload_(cluster_, recorder_, source) {
    source.draw_value("fault_phase_duration", fault_phase_duration_,
                      {4s, 4s, 8s, 8s, 8s, 12s, 12s, 30s});
    source.draw_value("first_start_fault_duration", first_start_fault_duration_, {0s, 0s, 0s, 1s});
    source.draw_value("finalization_delay", finalization_delay_, {500ms, 2s, 5s});
  }

  // Returns the report's violations, history and recovery time.
  SimulationReport run() {
    simulated_runtime::SimulatedRuntime& runtime = cluster_.get_client_runtime();
    fault_injector_.start();
    world_.run_for(first_start_fault_duration_);
    fault_injector_.stop();
    const Status started =
        runtime.run_task(cluster_.register_shards(runtime.get_deadline_after(recovery_timeout)));
    SimulationReport report;
    if (started.ok()) {
      runtime.run_task(administration_workload_.create_collections());
      runtime.run_task(transaction_workload_.create_collections());
      runtime.run_task(reference_workload_.create_collection());
      run_fault_phase();
      const Duration recovery_start = world_.get_time();
      RecoveryCheck recovery_check(cluster_, recorder_, monitor_, list_all_collections());
      if (recorder_.get_lost_sets().empty()) {
        transaction_workload_.start_final_check();
        reference_workload_.start_final_check();
      }
      runtime.run_task(recorder_.get_lost_sets().empty()
                           ? recovery_check.run()
                           : check_after_disaster(cluster_, recorder_, monitor_, collections_));
      report.recovery_time = world_.get_time() - recovery_start;
      if (recorder_.get_lost_sets().empty()) {
        runtime.run_task(transaction_workload_.finish());
        runtime.run_task(reference_workload_.finish());
        runtime.run_task(stream_workload_.finish());
        runtime.run_task(restore_workload_.finish(
            std::bind_front(&TransactionWorkload::add_restored_state, &transaction_workload_)));
        runtime.run_task(catalog_workload_.finish());
        transaction_workload_.record_violations();
      }
    } else {
      recorder_.add_violation("startup", started.error().to_string() + describe_members(cluster_));
    }
    report.violations =
        recorder_.find_violations(get_max_true_follower_lag(cluster_.get_settings()));
    report.history = recorder_.get_history();
    return report;
  }

 private:
  std::vector<std::string> list_all_collections() const {
    std::vector<std::string> collections = collections_;
    if (index_workload_.is_enabled()) collections.push_back(label_collection);
    if (serial_workload_.is_enabled()) collections.push_back(serial_collection);
    return collections;
  }

  // For a new cluster, the command is a repetition.
  Task<> finalize_upgrade() {
    co_await sleep_for(cluster_.get_client_runtime(), finalization_delay_);
    std::ignore = co_await cluster_.finalize_upgrade(no_deadline);
  }

  void run_fault_phase() {
    TaskGroup finalization(cluster_.get_client_runtime());
    finalization.spawn(finalize_upgrade());
    cluster_.get_client_runtime().run_task(restore_workload_.start());
    cluster_.get_client_runtime().run_task(stream_workload_.start());
    index_workload_.start();
    serial_workload_.start();
    data_workload_.start();
    administration_workload_.start();
    catalog_workload_.start();
    revocation_workload_.start();
    transaction_workload_.start();
    reference_workload_.start();
    fault_injector_.start_with_shards();
    world_.run_for(fault_phase_duration_);
    WAYBILL_LOG(cluster_.get_client_runtime(), warning, "recovery_started",
                "all faults have ended");
    fault_injector_.stop();
    administration_workload_.stop();
    catalog_workload_.stop();
    revocation_workload_.stop();
    transaction_workload_.stop();
    reference_workload_.stop();
    data_workload_.stop();
    serial_workload_.stop();
    index_workload_.stop();
    stream_workload_.stop();
    restore_workload_.stop();
  }

  simulated_runtime::World& world_;
  std::vector<std::string> collections_;
  Recorder recorder_;
  Cluster cluster_;
  ReplicaMonitor monitor_;
  DataWorkload data_workload_;
  IndexWorkload index_workload_;
  SerialWorkload serial_workload_;
  StreamWorkload stream_workload_;
  RestoreWorkload restore_workload_;
  AdministrationWorkload administration_workload_;
  FaultInjector fault_injector_;
  CatalogWorkload catalog_workload_;
  RevocationWorkload revocation_workload_;
  TransactionWorkload transaction_workload_;
  ReferenceWorkload reference_workload_;
  Duration fault_phase_duration_{};
  Duration first_start_fault_duration_{};
  Duration finalization_delay_{};
};

template <typename Simulation>
SimulationReport run_in_world(simulated_runtime::World& world, ParameterSource& source) {
  Simulation simulation(world, source);
  if (world.get_log_level() != LogLevel::off) fmt::print(stderr, "{}", source.get_description());
  SimulationReport report = simulation.run();
  report.trace_hash = world.get_fabric().get_trace_hash();
  report.probe_counts = world.get_probe_counts();
  report.simulated_time = world.get_time();
  return report;
}

bool draw_load_switch(ParameterSource& source) { return source.draw_switch("load", 0.1); }

bool draw_loss_switch(ParameterSource& source) { return source.draw_switch("lost_ranges", 0.05); }

}  // namespace

SimulationReport run_simulation(std::uint64_t seed, const SimulationOptions& options) {
  simulated_runtime::World world(seed);
  world.set_log_level(options.log_level);
  ParameterSource source(world.get_random().fork(), options.behaviors);
  if (draw_load_switch(source)) return run_in_world<LoadSimulation>(world, source);
  return draw_loss_switch(source) ? run_in_world<LossSimulation>(world, source)
                                  : run_in_world<FaultSimulation>(world, source);
}

std::set<std::string> list_behavior_names() {
  simulated_runtime::World fault_world;
  simulated_runtime::World load_world;
  simulated_runtime::World loss_world;
  ParameterSource source(simulated_runtime::Random(0), {});
  draw_load_switch(source);
  draw_loss_switch(source);
  const FaultSimulation fault_simulation(fault_world, source);
  const LoadSimulation load_simulation(load_world, source);
  const LossSimulation loss_simulation(loss_world, source);
  return source.get_weighted_names();
}

}  // namespace waybill::simulation
