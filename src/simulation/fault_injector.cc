#include "simulation/fault_injector.h"

#include "replication/protocol.h"
#include "storage/store/store.h"

namespace waybill::simulation {

FaultInjector::FaultInjector(Cluster& cluster, Recorder& recorder, ParameterSource& source,
                             std::vector<std::string> collections)
    : cluster_(cluster),
      recorder_(recorder),
      runtime_(cluster.get_client_runtime()),
      fabric_(cluster.get_world().get_fabric()),
      random_(cluster.get_world().get_random().fork()),
      collections_(std::move(collections)),
      faults_(source, {{"crash", 10, &FaultInjector::crash_process},
                       {"power_loss", 5, &FaultInjector::cut_power},
                       {"replica_set_crash", 2, &FaultInjector::crash_replica_set},
                       {"cluster_crash", 1, &FaultInjector::crash_cluster},
                       {"shutdown", 3, &FaultInjector::shut_down_process},
                       {"pause", 10, &FaultInjector::pause_process},
                       {"step_down", 5, &FaultInjector::step_down_primary},
                       {"clock_drift", 3, &FaultInjector::change_clock_rate},
                       {"freeze", 6, &FaultInjector::freeze_machine},
                       {"clock_jump", 4, &FaultInjector::jump_wall_clock},
                       {"isolation", 6, &FaultInjector::isolate_process},
                       {"set_isolation", 8, &FaultInjector::isolate_from_replica_set},
                       {"one_way_partition", 6, &FaultInjector::block_one_direction},
                       {"blocked_port", 3, &FaultInjector::block_port},
                       {"partition", 3, &FaultInjector::partition_cluster},
                       {"set_separation", 10, &FaultInjector::separate_replica_sets},
                       {"degraded_network", 3, &FaultInjector::degrade_network},
                       {"method_disturbance", 15, &FaultInjector::disturb_one_method},
                       {"disk_crash", 5, &FaultInjector::crash_in_disk_operation},
                       {"slow_disk", 5, &FaultInjector::slow_down_disk},
                       {"hung_jobs", 5, &FaultInjector::hang_jobs},
                       {"full_disk", 3, &FaultInjector::fill_disk},
                       {"set_full_disks", 2, &FaultInjector::fill_disks_of_replica_set},
                       {"sync_failure", 1, &FaultInjector::fail_sync},
                       {"empty_disk", 4, &FaultInjector::wipe_disk},
                       {"old_disk", 4, &FaultInjector::restore_old_disk},
                       {"replay", 3, &FaultInjector::replay_old_entries},
                       {"corruption", 2, &FaultInjector::corrupt_disk},
                       {"latent_corruption", 3, &FaultInjector::corrupt_latently},
                       {"read_errors", 2, &FaultInjector::fail_reads},
                       {"set_read_errors", 1, &FaultInjector::fail_reads_of_replica_set},
                       {"host_move", 4, &FaultInjector::move_to_other_host}}),
      damage_budget_(cluster),
      disk_errors_(cluster, recorder),
      fault_tasks_(runtime_),
      supervisor_(runtime_) {
  DRAW_PARAMETER(source, parameters_, max_fault_gap, 200ms, 500ms, 1s, 3s);
  DRAW_PARAMETER(source, parameters_, max_fault_duration, 300ms, 300ms, 1s, 1s, 3s, 3s, 15s);
  DRAW_PARAMETER(source, parameters_, triggered_fault_probability, 0, 0.5, 0.9);
  DRAW_PARAMETER(source, parameters_, network.latency.maximum, 100us, 500us, 4ms);
  DRAW_PARAMETER(source, parameters_, network.latency.spike_probability, 0, 0.001, 0.01);
  DRAW_PARAMETER(source, parameters_, network.latency.spike_maximum, 20ms, 400ms);
  DRAW_PARAMETER(source, parameters_, network.reset_probability, 0, 0, 0.0005, 0.005);
  DRAW_PARAMETER(source, parameters_, network.loss_probability, 0, 0, 0.0005, 0.005);
  DRAW_PARAMETER(source, parameters_, network.duplication_probability, 0, 0.005, 0.05);
  DRAW_PARAMETER(source, parameters_, network.reordering_probability, 0, 0.005, 0.05);
  DRAW_PARAMETER(source, parameters_, network.max_reordering_delay, 5ms, 100ms, 2s);
  DRAW_PARAMETER(source, parameters_, network.fragmentation_probability, 0, 0.1);
  parameters_.job_latency.minimum = 20us;
  DRAW_PARAMETER(source, parameters_, job_latency.maximum, 100us, 1ms, 8ms);
  DRAW_PARAMETER(source, parameters_, job_latency.spike_probability, 0, 0.01);
  DRAW_PARAMETER(source, parameters_, job_latency.spike_maximum, 20ms, 300ms);
  DRAW_PARAMETER(source, parameters_, uncharged_unit_time, 1us, 1us, 40us, 300us);
  parameters_.empties_set = source.draw_switch("emptied_set", 0.03);
  parameters_.empties_majority = source.draw_switch("emptied_majority", 0.03);
  parameters_.corrupts_set = source.draw_switch("corrupted_set", 0.03);
  supervisor_.spawn(supervise_processes());
}

void FaultInjector::start() {
  fabric_.get_conditions() = parameters_.network;
  for (Process& process : cluster_.get_processes()) {
    process.get_host().job_latency = parameters_.job_latency;
    process.get_host().uncharged_unit_time = parameters_.uncharged_unit_time;
  }
  fault_tasks_.spawn(schedule_faults());
}

void FaultInjector::start_with_shards() {
  has_registered_shards_ = true;
  start();
  if (!cluster_.get_members(spare_set_name).empty()) fault_tasks_.spawn(stop_member_for_spare());
  if (parameters_.empties_set) fault_tasks_.spawn(empty_replica_set());
  if (parameters_.empties_majority) fault_tasks_.spawn(empty_majority());
  if (parameters_.corrupts_set) fault_tasks_.spawn(corrupt_replica_set());
}

void FaultInjector::stop() {
  fault_tasks_.cancel_all();
  for (Process& process : cluster_.get_processes()) process.get_host().clock.set_frozen(false);
  fabric_.get_conditions() = {};
  fabric_.heal_all();
  for (Process& process : cluster_.get_processes()) {
    process.get_host().job_latency = simulated_runtime::default_job_latency;
    process.get_host().hung_pools.clear();
    process.get_host().disk.get_faults() = {};
    process.resume();
    if (!process.has_stopped()) process.start();
  }
}

Task<> FaultInjector::schedule_faults() {
  while (true) {
    co_await sleep_for(runtime_, random_.draw_duration(0s, parameters_.max_fault_gap));
    if (random_.draw_boolean(parameters_.triggered_fault_probability)) {
      fault_tasks_.spawn(inject_fault_on_message());
      continue;
    }
    // Several faults in one replica set are what its protocol has to survive.
    Process& target = draw_target();
    fault_tasks_.spawn(inject_fault(target));
    while (random_.draw_boolean(0.3)) {
      co_await sleep_for(runtime_, draw_fault_duration());
      const std::vector<Process*> members = cluster_.get_members(target.get_set_name());
      fault_tasks_.spawn(inject_fault(*random_.choose_element(members)));
    }
  }
}

Task<> FaultInjector::inject_fault(Process& target) {
  const auto* entry = faults_.choose_entry(random_);
  if (entry == nullptr) co_return;
  WAYBILL_LOG(runtime_, warning, "fault_started", "{} target={}", entry->name, target.get_name());
  co_await (this->*entry->behavior)(target);
  WAYBILL_LOG(runtime_, warning, "fault_ended", "{} target={}", entry->name, target.get_name());
}

// Every method is equally likely, so the steps of migrations and drops are hit as often as writes.
Task<> FaultInjector::inject_fault_on_message() {
  Condition matched(runtime_);
  MessagePattern pattern = draw_message_pattern();
  pattern.predicate = [&matched](const Message& message) {
    if (message.source == client_host_name || message.destination == client_host_name) return false;
    matched.notify_all();
    return true;
  };
  const MessageRule rule(cluster_.get_message_tap(), std::move(pattern), MessageAction::observe, 1);
  co_await matched.wait(runtime_.get_deadline_after(2s));
  if (!rule.has_matched()) co_return;
  const Message& message = rule.get_matches().front();
  const Duration max_delay = random_.choose_value<Duration>({0s, 1ms, 10ms});
  co_await sleep_for(runtime_, random_.draw_duration(0s, max_delay));
  const std::string& name = random_.draw_boolean() ? message.source : message.destination;
  co_await inject_fault(cluster_.get_process(name));
}

Task<> FaultInjector::supervise_processes() {
  constexpr Duration interval = 50ms;
  while (true) {
    co_await sleep_for(runtime_, interval);
    for (Process& process : cluster_.get_processes()) supervise_process(process);
    damage_budget_.release_repaired_members();
    disk_errors_.expire_faults(interval);
  }
}

void FaultInjector::supervise_process(Process& process) {
  check_cause_of_damage(process);
  accept_torn_tail(process);
  if (!process.has_stopped()) return;
  const std::optional<std::string>& reason = process.get_fatal_error();
  if (reason &&
      !is_caused_by_disk_fault(*reason, corrupted_log_nodes_.contains(process.get_name()))) {
    recorder_.add_violation("fatal_error",
                            fmt::format("{} stopped: {}", process.get_name(), *reason));
    process.retire();
  }
  if (random_.draw_boolean()) process.lose_power();
  process.start();
}

// Beside one lost disk, a write that a power cut has torn looks like damage. The consent loses
// nothing then, which the checkers verify.
void FaultInjector::accept_torn_tail(Process& process) {
  if (!process.is_running() || !damage_budget_.has_one_damaged_member(process.get_set_name()))
    return;
  const replication::MemberStatus status = process.get_status();
  if (status.lost_member_names_size() - status.damaged_tail_member_names_size() == 1 &&
      !status.lacks_witnessed_entry()) {
    process.trust_disk();
  }
}

void FaultInjector::check_cause_of_damage(Process& process) {
  if (!process.is_running_member()) return;
  const Error* damage = process.get_node().get_store()->find_damage();
  if (damage == nullptr || damage->message.find("checksum") == std::string::npos ||
      !corrupted_store_nodes_.insert(process.get_name()).second) {
    return;
  }
  recorder_.add_violation("damage_spread",
                          fmt::format("no byte was inverted in the store of {}, but it has: {}",
                                      process.get_name(), damage->message));
}

Process& FaultInjector::draw_target() {
  Process& process = random_.choose_element(cluster_.get_processes());
  Process* primary = cluster_.find_primary(process.get_set_name());
  return primary != nullptr && random_.draw_boolean(0.4) ? *primary : process;
}

MessagePattern FaultInjector::draw_message_pattern() {
  const std::set<std::uint16_t>& method_ids = cluster_.get_message_tap().get_seen_method_ids();
  return {.method_id =
              method_ids.empty() ? replication::vote_method.id : random_.choose_element(method_ids),
          .direction = random_.choose_value({MessageDirection::request, MessageDirection::reply})};
}

Duration FaultInjector::draw_fault_duration() {
  const int divisor = random_.choose_value({1, 1, 5, 50});
  return random_.draw_duration(0s, parameters_.max_fault_duration / divisor);
}

}  // namespace waybill::simulation
