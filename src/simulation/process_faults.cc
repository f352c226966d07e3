#include "replication/methods.h"
#include "simulation/fault_injector.h"

namespace waybill::simulation {

Task<> FaultInjector::crash_process(Process& target) {
  target.kill();
  co_await wait_for_fault_duration();
  target.start();
}

Task<> FaultInjector::cut_power(Process& target) {
  target.lose_power();
  co_await wait_for_fault_duration();
  target.start();
}

Task<> FaultInjector::crash_replica_set(Process& target) {
  return crash_processes(cluster_.get_members(target.get_set_name()));
}

Task<> FaultInjector::crash_cluster(Process& /*target*/) {
  std::vector<Process*> processes;
  for (Process& process : cluster_.get_processes()) processes.push_back(&process);
  return crash_processes(std::move(processes));
}

Task<> FaultInjector::crash_processes(std::vector<Process*> processes) {
  const double power_loss_probability = random_.choose_value({0.0, 0.5, 1.0, 1.0});
  TaskGroup crashes(runtime_);
  for (Process* process : processes) {
    const bool loses_power = random_.draw_boolean(power_loss_probability);
    crashes.spawn_inline(loses_power ? cut_power(*process) : crash_process(*process));
  }
  co_await crashes.wait_until_empty();
}

Task<> FaultInjector::shut_down_process(Process& target) {
  target.shut_down();
  co_return;
}

Task<> FaultInjector::pause_process(Process& target) {
  target.pause();
  co_await wait_for_fault_duration();
  target.resume();
}

Task<> FaultInjector::step_down_primary(Process& target) {
  if (target.get_set_name().empty()) co_return;
  const replication::Empty request;
  // Other faults may prevent it.
  std::ignore =
      co_await cluster_.get_set_client(target.get_set_name())
          .call_primary(replication::step_down_method, request, runtime_.get_deadline_after(1s));
}

Task<> FaultInjector::change_clock_rate(Process& target) {
  // The rates of two clocks then differ by at most 90% of the margin that leases assume.
  const double max_drift = 0.45 * cluster_.get_settings().replication.clock_drift_margin;
  const double drift = max_drift * random_.choose_value({-1.0, -0.1, 0.1, 1.0});
  target.get_host().clock.set_drift_ppm(static_cast<std::int64_t>(drift * 1e6));
  co_return;
}

Task<> FaultInjector::jump_wall_clock(Process& target) {
  const Duration distance = random_.choose_value<Duration>({-24h, -1min, -1s, 1s, 1min, 24h});
  target.get_host().clock.jump_wall_time(distance);
  co_await wait_for_fault_duration();
  if (random_.draw_boolean()) target.get_host().clock.jump_wall_time(-distance);
}

}  // namespace waybill::simulation
