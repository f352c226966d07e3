#include "config/balancer/primary_policy.h"

#include <algorithm>
#include <functional>
#include <map>
#include <string_view>
#include <tuple>
#include <utility>

namespace waybill::config {
namespace {

struct DomainLookup {
  std::string operator()(const std::string& host) const {
    const auto found = domains_by_host.find(host);
    return found == domains_by_host.end() ? host : found->second;
  }

  const std::map<std::string, std::string>& domains_by_host;
};

// Finds moves that even out the hosts and make the domains no less even.
class ChainSearch {
 public:
  ChainSearch(const std::vector<PrimaryPlacement>& placements, const DomainLookup& get_domain) {
    const auto add_host = [&](const std::string& name) -> Host& {
      const auto [entry, is_new] = hosts_.try_emplace(name);
      Host& host = entry->second;
      if (is_new) {
        host.name = name;
        host.domain = &domains_[get_domain(name)];
        host.domain->hosts.push_back(&host);
      }
      return host;
    };
    for (const PrimaryPlacement& placement : placements) {
      Host& host = add_host(placement.host);
      host.primaries.push_back(&placement);
      ++host.domain->primary_count;
      for (const std::string& successor_host : placement.successor_hosts) add_host(successor_host);
    }
  }

  std::vector<PrimaryMove> plan_moves() const {
    std::multimap<std::size_t, const Host*, std::greater<>> hosts_by_count;
    for (const auto& [name, host] : hosts_) hosts_by_count.emplace(host.primaries.size(), &host);
    for (const auto& [count, host] : hosts_by_count) {
      if (count < 2) break;
      std::vector<PrimaryMove> moves = find_chain(*host);
      if (!moves.empty()) return moves;
    }
    return {};
  }

 private:
  struct Host;
  struct Domain {
    std::vector<const Host*> hosts;
    std::size_t primary_count = 0;
  };
  struct Host {
    std::string_view name;
    Domain* domain = nullptr;
    std::vector<const PrimaryPlacement*> primaries;
  };
  // How a chain reaches a host. Without `primary`, the previous host keeps the primary that it has
  // gained, and this host of the same domain passes one on in its place.
  struct Arrival {
    const Host* previous_host = nullptr;
    const PrimaryPlacement* primary = nullptr;
  };
  using Arrivals = std::map<const Host*, Arrival>;

  static const Host* choose_target(const Host& source, const std::vector<const Host*>& hosts) {
    const Host* target = nullptr;
    for (const Host* host : hosts) {
      const bool keeps_domains_even = host->domain == source.domain ||
                                      host->domain->primary_count < source.domain->primary_count;
      const std::size_t count_limit =
          target == nullptr ? source.primaries.size() - 1 : target->primaries.size();
      if (keeps_domains_even && host->primaries.size() < count_limit) target = host;
    }
    return target;
  }

  static std::vector<PrimaryMove> list_moves(const Arrivals& arrivals, const Host* target) {
    std::vector<PrimaryMove> moves;
    for (const Host* host = target; host != nullptr; host = arrivals.at(host).previous_host) {
      if (const PrimaryPlacement* primary = arrivals.at(host).primary)
        moves.push_back({primary->shard, std::string(host->name)});
    }
    return moves;
  }

  // Searches breadth-first.
  std::vector<PrimaryMove> find_chain(const Host& source) const {
    Arrivals arrivals{{&source, {}}};
    for (std::vector<const Host*> donors{&source}; !donors.empty();) {
      std::vector<const Host*> recipients;
      for (const Host* donor : donors) {
        for (const PrimaryPlacement* primary : donor->primaries) {
          for (const std::string& name : primary->successor_hosts) {
            const Host* host = &hosts_.at(name);
            if (arrivals.try_emplace(host, Arrival{donor, primary}).second)
              recipients.push_back(host);
          }
        }
      }
      if (const Host* target = choose_target(source, recipients))
        return list_moves(arrivals, target);
      donors = recipients;
      for (const Host* recipient : recipients) {
        for (const Host* host : recipient->domain->hosts) {
          if (host->primaries.size() > recipient->primaries.size() &&
              arrivals.try_emplace(host, Arrival{recipient, nullptr}).second) {
            donors.push_back(host);
          }
        }
      }
    }
    return {};
  }

  std::map<std::string, Domain> domains_;
  std::map<std::string_view, Host> hosts_;
};

}  // namespace

std::vector<PrimaryMove> plan_primary_moves(const std::vector<PrimaryPlacement>& placements) {
  return ChainSearch(placements, DomainLookup{{}}).plan_moves();
}

std::vector<PrimaryMove> plan_domain_moves(
    const std::vector<PrimaryPlacement>& placements,
    const std::map<std::string, std::string>& domains_by_host) {
  const DomainLookup get_domain{domains_by_host};
  std::map<std::string, int> counts_by_host;
  for (const PrimaryPlacement& placement : placements) ++counts_by_host[placement.host];
  // A chain prefers earlier placements, and so takes its primaries from the fullest hosts.
  std::vector<PrimaryPlacement> by_domain = placements;
  std::ranges::stable_sort(by_domain, std::greater(), [&](const PrimaryPlacement& placement) {
    return counts_by_host.at(placement.host);
  });
  for (PrimaryPlacement& placement : by_domain) {
    placement.host = get_domain(placement.host);
    for (std::string& host : placement.successor_hosts) host = get_domain(host);
  }
  std::vector<PrimaryMove> moves = plan_primary_moves(by_domain);
  if (moves.empty()) return ChainSearch(placements, get_domain).plan_moves();
  for (PrimaryMove& move : moves) {
    const auto placement = std::ranges::find(placements, move.shard, &PrimaryPlacement::shard);
    move.host = *std::ranges::find(placement->successor_hosts, move.host, get_domain);
  }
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
