#include "config/balancer/primary_policy.h"

#include <algorithm>
#include <functional>
#include <map>
#include <string_view>
#include <tuple>
#include <utility>

namespace waybill::config {
namespace {

using PrimariesByHost = std::map<std::string_view, std::vector<const PrimaryPlacement*>>;

struct DomainLookup {
  std::string operator()(const std::string& host) const {
    const auto found = domains_by_host.find(host);
    return found == domains_by_host.end() ? host : found->second;
  }

  const std::map<std::string, std::string>& domains_by_host;
};

// Searches breadth-first from `source`. `primaries` has an entry for every successor host.
std::vector<PrimaryMove> find_chain(const PrimariesByHost& primaries, std::string_view source) {
  const auto count_primaries = [&](std::string_view host) { return primaries.at(host).size(); };
  // The primary whose move reaches each visited host.
  std::map<std::string_view, const PrimaryPlacement*> arrivals{{source, nullptr}};
  std::vector<std::string_view> level{source};
  while (!level.empty()) {
    std::string_view target = std::ranges::min(level, {}, count_primaries);
    if (count_primaries(target) + 2 <= count_primaries(source)) {
      std::vector<PrimaryMove> moves;
      for (; target != source; target = arrivals.at(target)->host) {
        moves.push_back({arrivals.at(target)->shard, std::string(target)});
      }
      return moves;
    }
    for (const std::string_view host : std::exchange(level, {})) {
      for (const PrimaryPlacement* primary : primaries.at(host)) {
        for (const std::string& successor_host : primary->successor_hosts) {
          if (arrivals.try_emplace(successor_host, primary).second) level.push_back(successor_host);
        }
      }
    }
  }
  return {};
}

}  // namespace

std::vector<PrimaryMove> plan_primary_moves(const std::vector<PrimaryPlacement>& placements) {
  PrimariesByHost primaries;
  for (const PrimaryPlacement& placement : placements) {
    primaries[placement.host].push_back(&placement);
    for (const std::string& host : placement.successor_hosts) primaries.try_emplace(host);
  }
  std::multimap<std::size_t, std::string_view, std::greater<>> hosts_by_count;
  for (const auto& [host, placed] : primaries) hosts_by_count.emplace(placed.size(), host);
  for (const auto& [count, host] : hosts_by_count) {
    if (count < 2) break;
    std::vector<PrimaryMove> moves = find_chain(primaries, host);
    if (!moves.empty()) return moves;
  }
  return {};
}

std::vector<PrimaryMove> plan_domain_moves(
    const std::vector<PrimaryPlacement>& placements,
    const std::map<std::string, std::string>& domains_by_host) {
  const DomainLookup get_domain{domains_by_host};
  const auto find_placement = [&](const PrimaryMove& move) -> const PrimaryPlacement& {
    return *std::ranges::find(placements, move.shard, &PrimaryPlacement::shard);
  };
  std::map<std::string, int> primary_counts;
  std::vector<PrimaryPlacement> by_domain = placements;
  for (PrimaryPlacement& placement : by_domain) {
    placement.host = get_domain(placement.host);
    ++primary_counts[placement.host];
    for (std::string& host : placement.successor_hosts) host = get_domain(host);
  }
  std::vector<PrimaryMove> moves = plan_primary_moves(by_domain);
  for (PrimaryMove& move : moves) {
    move.host = *std::ranges::find(find_placement(move).successor_hosts, move.host, get_domain);
  }
  if (!moves.empty()) return moves;

  moves = plan_primary_moves(placements);
  int squared_count_change = 0;
  for (const PrimaryMove& move : moves) {
    squared_count_change -= 2 * primary_counts[get_domain(find_placement(move).host)]-- - 1;
    squared_count_change += 2 * primary_counts[get_domain(move.host)]++ + 1;
  }
  if (squared_count_change > 0) moves.clear();
  return moves;
}

std::vector<PrimaryMove> plan_successors(
    const std::vector<PrimaryPlacement>& placements,
    const std::map<std::string, std::string>& domains_by_host) {
  const DomainLookup get_domain{domains_by_host};
  struct PrimaryCounts {
    std::map<std::string, int> by_domain;
    std::map<std::string, int> by_host;
  };
  const auto add_primary = [&](PrimaryCounts& counts, const std::string& host) {
    ++counts.by_domain[get_domain(host)];
    ++counts.by_host[host];
  };
  PrimaryCounts current_counts;
  for (const PrimaryPlacement& placement : placements) add_primary(current_counts, placement.host);
  std::map<std::string, PrimaryCounts> counts_by_lost_domain;
  std::vector<PrimaryMove> successors;
  for (const PrimaryPlacement& placement : placements) {
    if (placement.successor_hosts.empty()) continue;
    const std::string lost_domain = get_domain(placement.host);
    PrimaryCounts& counts =
        counts_by_lost_domain.try_emplace(lost_domain, current_counts).first->second;
    const auto get_cost = [&](const std::string& host) {
      const std::string domain = get_domain(host);
      return std::tuple(domain == lost_domain, counts.by_domain[domain], counts.by_host[host]);
    };
    successors.push_back(
        {placement.shard, std::ranges::min(placement.successor_hosts, {}, get_cost)});
    add_primary(counts, successors.back().host);
  }
  return successors;
}

}  // namespace waybill::config
