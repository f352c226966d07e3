// Faults beyond the assumptions under which a replica set has to recover. Every answer must still
// be an error or right.

#include "simulation/fault_injector.h"

namespace waybill::simulation {

Task<> FaultInjector::empty_replica_set() {
  const std::string set_name = co_await reserve_replica_set(cluster_.get_set_names());
  WAYBILL_LOG(runtime_, warning, "set_emptied", "set={}", set_name);
  recorder_.add_lost_set(set_name, SetLoss::emptied);
  if (set_name == config_set_name)
    recorder_.permit_error(ErrorCode::shard_not_found, Duration::max());
  const std::vector<Process*> members = cluster_.get_members(set_name);
  const bool loses_power = random_.draw_boolean();
  for (Process* member : members) {
    if (loses_power) member->lose_power();
    member->wipe_disk();
  }
  co_await wait_for_fault_duration();
  for (Process* member : members) member->start();
}

// Nobody accepts the loss, so the set must not elect the member that is behind.
Task<> FaultInjector::empty_majority() {
  const std::string set_name = co_await reserve_replica_set(cluster_.get_set_names());
  const std::vector<Process*> members = cluster_.get_members(set_name);
  Process* survivor = random_.choose_element(members);
  survivor->kill();
  co_await wait_for_fault_duration();
  WAYBILL_LOG(runtime_, warning, "majority_emptied", "set={} survivor={}", set_name,
              survivor->get_name());
  recorder_.add_lost_set(set_name, SetLoss::emptied);
  if (set_name == config_set_name)
    recorder_.permit_error(ErrorCode::shard_not_found, Duration::max());
  for (Process* member : members) {
    if (member == survivor) continue;
    member->lose_power();
    member->wipe_disk();
  }
  for (Process* member : members) member->start();
}

Task<> FaultInjector::corrupt_replica_set() {
  const std::string set_name = co_await reserve_replica_set(cluster_.get_shard_names());
  for (Process* member : cluster_.get_members(set_name)) {
    member->kill();
    if (corrupt_stored_document(*member)) recorder_.add_lost_set(set_name, SetLoss::corrupted);
    member->start();
    co_await sleep_for(runtime_, draw_fault_duration() / 4);
  }
}

Task<std::string> FaultInjector::reserve_replica_set(std::vector<std::string> set_names) {
  while (true) {
    co_await sleep_for(runtime_, random_.draw_duration(500ms, 3s));
    const std::string& set_name = random_.choose_element(set_names);
    if (damage_budget_.reserve_set(set_name)) co_return set_name;
  }
}

}  // namespace waybill::simulation
