#include "cluster/stop_check.h"

#include <algorithm>
#include <map>
#include <optional>

#include "replication/membership.h"

namespace waybill::cluster {
namespace {

using node::MemberReport;
using replication::MemberStatus;

// Returns nullopt for a member that could commit the set's next write.
std::optional<std::string> describe_fault(const MemberReport& member) {
  if (!member.status.ok()) return "is unreachable";
  const MemberStatus& status = *member.status;
  if (status.state() != "primary" && status.state() != "follower") return "is " + status.state();
  if (!status.damage().empty()) return "has damaged data";
  if (status.is_behind() || status.is_late() || status.is_halted()) return "is behind";
  return std::nullopt;
}

std::optional<std::string> find_set_risk(const std::vector<const MemberReport*>& members,
                                         const std::set<std::string>& names) {
  const std::string& set_name = members.front()->set_name;
  const MemberStatus* primary = nullptr;
  std::set<std::string> remaining_names;
  std::vector<std::string> causes;
  for (const MemberReport* member : members) {
    const std::string& name = member->peer.name;
    if (member->status.ok() && member->status->state() == "primary" &&
        (primary == nullptr || primary->term() < member->status->term())) {
      primary = &*member->status;
    }
    if (const std::optional<std::string> fault = describe_fault(*member)) {
      causes.push_back(fmt::format("{} {}", name, *fault));
    } else if (names.contains(name)) {
      causes.push_back(name + " would stop");
    } else {
      remaining_names.insert(name);
    }
  }
  if (primary == nullptr)
    return set_name + " has no primary, and its election may need every member";
  // The retained voters of a replacement are a quorum only until the next election.
  replication::ReplicaSet voters = primary->replica_set();
  voters.clear_retained_names();
  const auto is_remaining = [&](const std::string& name) { return remaining_names.contains(name); };
  if (replication::is_quorum(voters, is_remaining)) return std::nullopt;
  return fmt::format("{} would lose its majority: {}", set_name, fmt::join(causes, ", "));
}

}  // namespace

std::vector<std::string> find_stop_risks(std::span<const MemberReport> reports,
                                         const std::set<std::string>& names) {
  std::map<std::string, std::vector<const MemberReport*>> members_by_set;
  for (const MemberReport& report : reports) members_by_set[report.set_name].push_back(&report);
  std::vector<std::string> risks;
  for (const auto& [set_name, members] : members_by_set) {
    const auto is_named = [&](const MemberReport* member) {
      return names.contains(member->peer.name);
    };
    if (std::ranges::none_of(members, is_named)) continue;
    if (std::optional<std::string> risk = find_set_risk(members, names))
      risks.push_back(*std::move(risk));
  }
  return risks;
}

}  // namespace waybill::cluster
