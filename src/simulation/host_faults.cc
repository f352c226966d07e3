#include "simulation/client.h"
#include "simulation/cluster_parameters.h"
#include "simulation/fault_injector.h"

namespace waybill::simulation {

// The member keeps its name and address. The former host has not rebooted, so its marker still
// matches its disk.
Task<> FaultInjector::move_to_other_host(Process& target) {
  if (!damage_budget_.reserve_member(target)) co_return;
  target.kill();
  simulated_runtime::Disk former_disk =
      std::exchange(target.get_host().disk, simulated_runtime::Disk(random_.fork()));
  target.start();
  const MonotonicTime deadline = runtime_.get_deadline_after(3s);
  while (!target.is_serving() && runtime_.get_monotonic_time() < deadline) {
    co_await sleep_for(runtime_, 10ms);
  }
  // Meanwhile only the primary and the new disk may hold the latest writes.
  Process* primary = cluster_.find_primary(target.get_set_name());
  std::vector<Process*> others = cluster_.get_members(target.get_set_name());
  std::erase_if(others, [&](Process* member) { return member == primary || member == &target; });
  const std::string& lagging_name = random_.choose_element(others)->get_name();
  if (random_.draw_boolean(0.8)) fabric_.isolate_host(lagging_name);
  co_await sleep_for(runtime_, random_.draw_duration(0s, 500ms));
  // The manual has a retired disk deleted. Its member may since have joined again as a spare.
  const bool is_retired =
      former_disk.find_inode(data_directory + "/replication/retired") != nullptr;
  if (!is_retired && damage_budget_.reserve_member(target)) {
    WAYBILL_LOG(runtime_, warning, "former_host_restored", "target={}", target.get_name());
    target.kill();
    former_disk.get_faults() = {};
    target.get_host().disk = std::move(former_disk);
    if (primary != nullptr && random_.draw_boolean(0.8)) {
      fault_tasks_.spawn_inline(crash_process(*primary));
    }
    target.start();
  }
  fabric_.heal_host(lagging_name);
}

// As a paused virtual machine: its clocks stop and its packets are lost. Each peer retransmits at
// a time of its own, so a client's request may arrive before the news of an election.
Task<> FaultInjector::freeze_machine(Process& target) {
  simulated_runtime::HostClock& clock = target.get_host().clock;
  if (clock.is_frozen()) co_return;
  const Duration duration =
      draw_fault_duration() + random_.choose_value<Duration>({0s, 700ms, 700ms, 3500ms});
  recorder_.add_clock_freeze(duration);
  clock.set_frozen(true);
  TaskGroup tasks(runtime_);
  if (has_registered_shards_ && !target.get_set_name().empty() && random_.draw_boolean(0.7)) {
    tasks.spawn(read_from_resumed_machine(target, duration));
  }
  co_await sleep_for(runtime_, duration);
  for (const Process& peer : cluster_.get_processes()) {
    const Duration max_delay = peer.get_set_name().empty() ? 1ms : 400ms;
    tasks.spawn_inline(
        block_links({{peer.get_name(), target.get_name()}}, random_.draw_duration(0s, max_delay)));
  }
  clock.set_frozen(false);
  fabric_.release_held_segments();
  clock.jump_wall_time(-duration);
  co_await tasks.wait_until_empty();
  clock.jump_wall_time(duration);
}

// The reading router hears no other member of the set, so it cannot learn of a new primary.
Task<> FaultInjector::read_from_resumed_machine(Process& target, Duration freeze_duration) {
  const MonotonicTime resume_time = runtime_.get_deadline_after(freeze_duration);
  std::vector<Process*> routers = cluster_.get_members("");
  // Omits the secure router, which is the last.
  routers.resize(cluster_.get_router_addresses().size());
  const std::size_t router_index = random_.draw_below(routers.size());
  TaskGroup partitions(runtime_);
  for (const Process* member : cluster_.get_members(target.get_set_name())) {
    if (member == &target) continue;
    partitions.spawn_inline(block_links({{member->get_name(), routers[router_index]->get_name()}},
                                        freeze_duration + 200ms));
  }
  const std::string& collection = random_.choose_element(collections_);
  Client client(cluster_, recorder_, {.max_attempt_count = 1, .attempt_timeout = 200ms});
  client.session.select_router((router_index + 1) % routers.size());
  co_await sleep_until(runtime_, resume_time - random_.draw_duration(0s, 300ms));
  co_await client.writes.write_documents(collection, select_all().keys, checker::Action::upsert,
                                         {.is_ordered = false});
  co_await sleep_until(runtime_, resume_time);
  client.session.select_router(router_index);
  const CommandKind kind =
      target.is_primary() ? CommandKind::primary_read : CommandKind::any_member_read;
  for (int count = 0; count < 4; ++count) {
    client.session.restart_session(recorder_.allocate_session_id());
    co_await client.reads.read_documents(
        collection, select_key(random_.draw_between(0, key_count - 1)), {.kind = kind});
  }
  co_await partitions.wait_until_empty();
}

Task<> FaultInjector::change_clock_rate(Process& target) {
  const double drift = max_clock_drift * random_.choose_value({-1.0, -0.1, 0.1, 1.0});
  target.get_host().clock.set_drift_ppm(static_cast<std::int64_t>(drift * 1e6));
  co_return;
}

Task<> FaultInjector::jump_wall_clock(Process& target) {
  if (recorder_.assumes_single_wrong_clock() && wrong_clock_process_ == nullptr) {
    wrong_clock_process_ = &target;
  }
  simulated_runtime::HostClock& clock =
      (wrong_clock_process_ != nullptr ? *wrong_clock_process_ : target).get_host().clock;
  const Duration distance =
      wrong_clock_process_ != nullptr
          ? random_.choose_value<Duration>({-400 * 24h, -1h, -1s, 1s, 1min, 1h, 48h, 400 * 24h})
          : random_.choose_value<Duration>({-24h, -1min, -1s, 1s, 1min, 24h});
  clock.jump_wall_time(distance);
  recorder_.add_wall_clock_error(clock.get_wall_error());
  WAYBILL_LOG(runtime_, warning, "wall_clock_jumped", "target={} error_seconds={}",
              (wrong_clock_process_ != nullptr ? *wrong_clock_process_ : target).get_name(),
              to_seconds(clock.get_wall_error()));
  co_await wait_for_fault_duration();
  if (random_.draw_boolean()) co_return;
  clock.jump_wall_time(-distance);
  recorder_.add_wall_clock_error(clock.get_wall_error());
}

}  // namespace waybill::simulation
