#pragma once

// Secondary indexes as pure functions of documents and filters. The rest of the shard stores one
// entry per (index key, document key), and maintains, builds, migrates and scans those entries.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "document/builder.h"
#include "document/shard_key_pattern.h"
#include "routing/routing.pb.h"
#include "shard/index/scan_plan.h"

namespace waybill::shard {

// The implicit index on `_id`, which has entries unless `_id` is the whole shard key.
inline constexpr std::uint64_t id_index_id = 1;

struct ExpiryFilter {
  std::string filter;
  document::Collation collation;
};

// The indexes of one collection under one shard key.
class IndexSet {
 public:
  static Result<IndexSet> compile(const routing::CollectionMetadata& metadata);

  // Those that have entries, implicit ones included, in order of identifiers.
  std::span<const Index> get_indexes() const { return indexes_; }

  // Continues the use counts of the same indexes in an earlier set.
  void inherit_use_counts(const IndexSet& earlier) const;

  // Returns one or more plans, any of which answers the request. Several need an estimate of their
  // costs; the first is the best guess without one. A plan depends only on the request and on its
  // index, so that any shard can continue its scan.
  Result<std::vector<ScanPlan>> list_plans(const PlanRequest& request) const;

  // Returns the index that `request.hint` names if it is sparse or partial, and otherwise null.
  // Only its documents match the request. Fails if the hint names no usable index.
  Result<const Index*> find_restricting_index(const PlanRequest& request) const;

  // Returns one filter (BSON) per TTL index: the documents that have expired at `now_ms`.
  std::vector<ExpiryFilter> get_expiry_filters(std::int64_t now_ms) const;

 private:
  // Returns the hinted index, which may be global, or null for one without entries anywhere.
  Result<const Index*> resolve_hint(const PlanRequest& request) const;
  // Returns those that a planner may choose without a hint.
  std::vector<const Index*> list_eligible_indexes(const PlanRequest& request) const;
  // Appends the fields of an IXSCAN stage.
  void explain_index(const ScanPlan& plan, document::Builder& stage) const;
  std::string explain_plan(const ScanPlan& plan, bool has_sort) const;

  document::ShardKeyPattern pattern_;
  std::vector<Index> indexes_;
  // Their entries are in other collections, so a scan only filters by them.
  std::vector<Index> global_indexes_;
  // See IndexDefinition.is_build_uncommitted.
  std::vector<std::uint64_t> uncommitted_ids_;
  // Of every index, also those that the order of document keys serves.
  std::vector<query::IndexSpecification> specifications_;
};

}  // namespace waybill::shard
