#include "config/topology/replacement_policy.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <tuple>

#include "messages/failure_domain.h"

namespace waybill::config {
namespace {

using messages::get_failure_domain;
using messages::get_host;
using messages::ShardMember;

// Machines that fail one by one stay far below this share of the members.
constexpr std::size_t outage_share_divisor = 4;

// A host without a named domain is one machine, however many members it runs.
void find_domain_outages(const std::vector<const SurveyedMember*>& members,
                         const std::vector<ShardMember>& spares, ReplacementPlan& plan) {
  std::map<std::string, std::vector<std::string>> absent_names_by_domain;
  std::set<std::string> live_domains;
  for (const ShardMember& spare : spares) live_domains.insert(spare.failure_domain());
  for (const SurveyedMember* member : members) {
    if (member->is_absent) {
      absent_names_by_domain[member->node.failure_domain()].push_back(member->node.name());
    } else {
      live_domains.insert(member->node.failure_domain());
    }
  }
  for (const auto& [domain, names] : absent_names_by_domain) {
    if (domain.empty() || names.size() < 2 || live_domains.contains(domain)) continue;
    plan.outage_member_names.insert(names.begin(), names.end());
    plan.obstacles.push_back(fmt::format(
        "no node of the failure domain {} answers, so spares do not replace its members", domain));
  }
}

// Such as a partition, or the outage of a zone that no failure_domain names.
void find_wide_outage(const std::vector<const SurveyedMember*>& members, ReplacementPlan& plan) {
  std::set<std::string> names;
  std::set<std::string> hosts;
  for (const SurveyedMember* member : members) {
    if (!member->is_absent || plan.outage_member_names.contains(member->node.name())) continue;
    names.insert(member->node.name());
    hosts.insert(get_host(member->node.address()));
  }
  if (hosts.size() < 2 || outage_share_divisor * names.size() <= members.size()) return;
  plan.obstacles.push_back(
      fmt::format("{} of {} members on {} hosts do not answer, so spares do not replace them",
                  names.size(), members.size(), hosts.size()));
  plan.outage_member_names.merge(names);
}

// The set's spread over the domains must not become worse.
std::optional<ShardMember> take_spare(const SurveyedSet& set, const ShardMember& dead,
                                      std::vector<ShardMember>& spares) {
  std::set<std::string> other_domains;
  std::set<std::string> other_hosts;
  for (const SurveyedMember& member : set.members) {
    if (member.node.name() == dead.name()) continue;
    other_domains.insert(get_failure_domain(member.node));
    other_hosts.insert(get_host(member.node.address()));
  }
  const auto get_cost = [&](const ShardMember& spare) {
    const bool is_in_own_domain = get_failure_domain(spare) == get_failure_domain(dead);
    const bool shares_domain = other_domains.contains(get_failure_domain(spare));
    const bool is_unusable =
        (shares_domain && !is_in_own_domain) || set.removed_names.contains(spare.name());
    return std::tuple(is_unusable, shares_domain, !is_in_own_domain,
                      other_hosts.contains(get_host(spare.address())));
  };
  const auto best = std::ranges::min_element(spares, {}, get_cost);
  if (best == spares.end() || std::get<0>(get_cost(*best))) return std::nullopt;
  ShardMember spare = std::move(*best);
  spares.erase(best);
  return spare;
}

}  // namespace

bool can_replace(const SurveyedSet& set, const std::string& dead_name,
                 std::vector<ShardMember> spares) {
  const auto dead = std::ranges::find_if(
      set.members, [&](const SurveyedMember& member) { return member.node.name() == dead_name; });
  return dead != set.members.end() && take_spare(set, dead->node, spares);
}

ReplacementPlan plan_replacements(const std::vector<SurveyedSet>& sets,
                                  std::vector<ShardMember> spares, std::size_t max_count) {
  ReplacementPlan plan;
  std::vector<const SurveyedMember*> members;
  for (const SurveyedSet& set : sets) {
    for (const SurveyedMember& member : set.members) members.push_back(&member);
  }
  find_domain_outages(members, spares, plan);
  find_wide_outage(members, plan);
  for (const SurveyedSet& set : sets) {
    const auto dead = std::ranges::find_if(set.members, [&](const SurveyedMember& member) {
      return member.is_dead && !plan.outage_member_names.contains(member.node.name());
    });
    if (dead == set.members.end() || !set.accepts_replacement) continue;
    if (!set.unfinished_change.empty()) {
      plan.obstacles.push_back(fmt::format("no spare replaces {} during a change of its set; {}",
                                           dead->node.name(), set.unfinished_change));
      continue;
    }
    if (plan.replacements.size() >= max_count) break;
    std::optional<ShardMember> spare = take_spare(set, dead->node, spares);
    if (!spare) {
      plan.obstacles.push_back(fmt::format(
          "no spare can replace {}; start one in the failure domain {}, or in one without a "
          "member of {}",
          dead->node.name(), get_failure_domain(dead->node), set.name));
      continue;
    }
    messages::Replacement& replacement = plan.replacements.emplace_back();
    replacement.set_set_name(set.name);
    replacement.set_dead_member_name(dead->node.name());
    *replacement.mutable_spare() = *std::move(spare);
  }
  return plan;
}

}  // namespace waybill::config
