#include "simulation/damage_budget.h"

#include <algorithm>
#include <ranges>

#include "replication/membership.h"

namespace waybill::simulation {

bool DamageBudget::reserve_member(Process& process) {
  if (process.get_set_name().empty() || process.get_set_name() == spare_set_name ||
      has_unfilled_peer(process))
    return false;
  return damaged_member_by_set_.try_emplace(process.get_set_name(), &process).first->second ==
         &process;
}

bool DamageBudget::reserve_set(const std::string& set_name) {
  return damaged_member_by_set_.try_emplace(set_name, nullptr).second;
}

void DamageBudget::add_corrupt_byte(Process& process, std::string path, std::uint64_t offset) {
  const char value = process.get_host().disk.find_inode(path)->content.at(offset);
  corrupt_bytes_[&process].push_back({std::move(path), offset, value});
}

// A founding member's disk is empty until that member first recovers.
bool DamageBudget::has_unfilled_peer(const Process& process) {
  const std::vector<Process*> members = cluster_.get_members(process.get_set_name());
  const auto has_served = [this](Process* member) {
    return served_members_.contains(member) || member->is_serving();
  };
  const auto is_unfilled = [&](Process* member) {
    return member != &process && !member->is_retired() && !has_served(member);
  };
  return std::ranges::any_of(members | std::views::take(replication::expected_voter_count),
                             is_unfilled);
}

void DamageBudget::release_repaired_members() {
  for (const Process& process : cluster_.get_processes()) {
    if (process.is_serving()) served_members_.insert(&process);
  }
  std::erase_if(damaged_member_by_set_,
                [this](const auto& entry) { return entry.second && is_repaired(*entry.second); });
}

// A member that has not noticed its damage also serves, so that alone does not show a repair.
bool DamageBudget::is_repaired(Process& member) {
  if (!member.is_serving() || !member.get_host().disk.get_faults().unreadable_directory.empty()) {
    return false;
  }
  std::vector<CorruptByte>& bytes = corrupt_bytes_[&member];
  std::erase_if(bytes, [&](const CorruptByte& byte) {
    const auto file = member.get_host().disk.find_inode(byte.path);
    return !file || byte.offset >= file->content.size() || file->content[byte.offset] != byte.value;
  });
  if (!bytes.empty()) return false;
  const Process* primary = cluster_.find_primary(member.get_set_name());
  if (primary == nullptr) return false;
  const replication::MemberStatus status = member.get_status();
  const replication::MemberStatus primary_status = primary->get_status();
  return status.term() == primary_status.term() &&
         status.applied_index() >= primary_status.last_index() && member.can_read_store();
}

}  // namespace waybill::simulation
