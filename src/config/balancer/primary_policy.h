#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/identifiers.h"

namespace waybill::config {

// The hosts on which one shard's primary is, and could be.
struct PrimaryPlacement {
  ShardId shard{};
  std::string host;
  // Empty if the primary must stay.
  std::vector<std::string> successor_hosts;
};

struct PrimaryMove {
  ShardId shard{};
  std::string host;

  bool operator==(const PrimaryMove&) const = default;
};

// Returns the shortest chain of moves that takes one primary from a host with the most primaries
// possible, and adds one to a host with at least two fewer. The hosts in between keep their counts.
// Returns no moves if there is no such chain. The moves are ordered so that no prefix of them
// raises the highest count.
std::vector<PrimaryMove> plan_primary_moves(const std::vector<PrimaryPlacement>& placements);

// Evens out the primaries over failure domains first, and then over hosts as far as that keeps the
// domains even: a move to another domain can come with one that returns a primary. A host that
// `domains_by_host` lacks is a domain of its own.
std::vector<PrimaryMove> plan_domain_moves(
    const std::vector<PrimaryPlacement>& placements,
    const std::map<std::string, std::string>& domains_by_host);

// Returns the host of each shard's next primary, such that the loss of any one failure domain
// leaves the primaries as even as a greedy choice can, over the other domains and then over their
// hosts. A host in the primary's own domain is the last choice. Omits shards without a successor
// host.
std::vector<PrimaryMove> plan_successors(const std::vector<PrimaryPlacement>& placements,
                                         const std::map<std::string, std::string>& domains_by_host);

}  // namespace waybill::config
