#include "simulation/damage_budget.h"

namespace waybill::simulation {

bool DamageBudget::reserve_member(Process& process) {
  if (process.get_set_name().empty()) return false;
  return damaged_member_by_set_.try_emplace(process.get_set_name(), &process).first->second ==
         &process;
}

bool DamageBudget::reserve_set(const std::string& set_name) {
  return damaged_member_by_set_.try_emplace(set_name, nullptr).second;
}

void DamageBudget::release_repaired_members() {
  std::erase_if(damaged_member_by_set_,
                [this](const auto& entry) { return entry.second && is_repaired(*entry.second); });
}

// A member that has not noticed its damage also serves, so that alone does not show a repair.
bool DamageBudget::is_repaired(Process& member) {
  if (!member.is_serving() || !member.get_host().disk.get_faults().unreadable_directory.empty()) {
    return false;
  }
  const Process* primary = cluster_.find_primary(member.get_set_name());
  if (primary == nullptr) return false;
  const replication::MemberStatus status = member.get_status();
  const replication::MemberStatus primary_status = primary->get_status();
  return status.term() == primary_status.term() &&
         status.applied_index() >= primary_status.last_index() && member.can_read_store();
}

}  // namespace waybill::simulation
