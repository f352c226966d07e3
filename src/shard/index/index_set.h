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
#include "document/key_encoding.h"
#include "document/key_interval.h"
#include "document/shard_key_pattern.h"
#include "routing/routing.pb.h"
#include "shard/index/index.h"

namespace waybill::shard {

// The implicit index on `_id`, which has entries unless `_id` is the whole shard key.
inline constexpr std::uint64_t id_index_id = 1;

struct PlanRequest {
  document::DocumentView filter;
  document::DocumentView sort;
  // Missing if there is no hint.
  document::ValueView hint;
  // Indexes that are still being built.
  std::span<const std::uint64_t> unusable_index_ids;
  // Set when a scan continues: the plan must use this index (zero: document key order), with the
  // bounds and direction of the first batch, or fail with query_plan_killed.
  std::optional<std::uint64_t> required_index_id;
  // The plan must scan in ascending order of document keys. `sort` is ignored, and `hint` only sets
  // ScanPlan::restricting_index.
  bool requires_key_order = false;
  bool explain = false;
  // The plan may have ScanPlan::is_reversed_after_equalities.
  bool allows_reversal = false;
  // The plan may have ScanPlan::merged_prefixes. With required_index_id, it has them.
  bool allows_merge = false;
};

struct ScanPlan {
  // Null: scan in document key order. Points into the IndexSet.
  const Index* index = nullptr;
  // With an index: an interval set of (index key + document key) that holds an entry of every
  // matching document. The scan returns a document at its first entry in these intervals, and
  // evaluates the whole filter on it.
  std::vector<document::KeyInterval> intervals;
  // If the index has an entry in multikey_markers, the scan uses multikey_intervals instead.
  std::vector<document::KeyInterval> multikey_markers;
  std::vector<document::KeyInterval> multikey_intervals;
  // True if, without such an entry, every entry in `intervals` is a distinct matching document.
  bool is_exact = false;
  document::Direction direction = document::Direction::ascending;
  // True if the scan yields the requested order, or if there is none.
  bool is_sorted = true;
  // A descending scan in key order.
  bool is_reversed_after_equalities = false;
  // An equality on null also selects the key `undefined`, which an empty array has too. To give the
  // sort order, the plan's intervals and positions have only null, in their common `null_prefix`.
  // The scan reads each entry with one of the equally long `merged_prefixes` as if it had that one.
  std::string null_prefix;
  std::vector<std::string> merged_prefixes;
  // Without an index: the branches of an $or, each with an index or with intervals of document
  // keys. Every match is found by one of them, so the scan may skip all other documents.
  std::vector<ScanPlan> branches;
  // Without an index: a hinted sparse or partial index. The scan skips the documents that it omits.
  const Index* restricting_index = nullptr;
  // BSON, if requested: the winning plan.
  std::string explanation;
};

// The indexes of one collection under one shard key.
class IndexSet {
 public:
  static Result<IndexSet> compile(const routing::CollectionMetadata& metadata);

  // Those that have entries, implicit ones included, in order of identifiers.
  std::span<const Index> get_indexes() const { return indexes_; }

  // Depends only on the metadata and the request, so that all shards choose alike.
  Result<ScanPlan> plan_scan(const PlanRequest& request) const;

  // Returns the index that `request.hint` names if it is sparse or partial, and otherwise null.
  // Only its documents match the request. Fails if the hint names no usable index.
  Result<const Index*> find_restricting_index(const PlanRequest& request) const;

  // Returns one filter (BSON) per TTL index: the documents that have expired at `now_ms`.
  std::vector<std::string> get_expiry_filters(std::int64_t now_ms) const;

 private:
  // Returns the hinted index, or null for the order of document keys.
  Result<const Index*> resolve_hint(const PlanRequest& request) const;
  // Returns ScanPlan::branches, or none unless every branch has bounds and one needs an index.
  std::vector<ScanPlan> plan_branches(const query::MatchNode& filter,
                                      const PlanRequest& request) const;
  // Appends the fields of an IXSCAN stage.
  void explain_index(const ScanPlan& plan, document::Builder& stage) const;
  std::string explain_plan(const ScanPlan& plan, bool has_key_bounds) const;

  document::ShardKeyPattern pattern_;
  std::vector<Index> indexes_;
  // See IndexDefinition.is_build_uncommitted.
  std::vector<std::uint64_t> uncommitted_ids_;
  // Of every index, also those that the order of document keys serves.
  std::vector<query::IndexSpecification> specifications_;
};

}  // namespace waybill::shard
