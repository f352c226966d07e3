// Chooses the entries of a global index that cover a filter. It reads no state.

#pragma once

#include <optional>

#include "document/key_interval.h"
#include "query/index_specification.h"
#include "query/match/match_node.h"
#include "query/sort.h"

namespace waybill::router {

struct LookupPlan {
  // The order of the entries is that of the query's sort.
  struct Order {
    bool is_descending = false;
    // Of the later fields that precede the sort's, and have one value.
    std::size_t fixed_bytes = 0;
  };

  // Returns bytes that exceed no sort key of a document whose entries all follow `entry_key`.
  std::string make_sort_bound(std::string_view entry_key, bool is_unique) const;

  // An interval set of entry keys.
  std::vector<document::KeyInterval> intervals;
  // Each interval is one entry.
  bool has_points = false;
  std::size_t bounded_field_count = 0;
  std::optional<Order> order;
};

// Returns nullopt unless every document that matches `filter` has an entry in a few intervals.
std::optional<LookupPlan> plan_lookup(const query::IndexSpecification& index,
                                      const query::MatchNode& filter, const query::Sort& sort);

}  // namespace waybill::router
