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

Task<> FaultInjector::stop_member_for_spare() {
  co_await sleep_for(runtime_, random_.draw_duration(0s, 2s));
  const std::vector<std::string> set_names = cluster_.get_set_names();
  const std::vector<Process*> members = cluster_.get_members(random_.choose_element(set_names));
  Process& member = *random_.choose_element(members);
  member.kill();
  co_await sleep_for(runtime_, random_.draw_duration(1s, 8s));
  member.start();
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

}  // namespace waybill::simulation
