#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "document/key_encoding.h"
#include "document/key_interval.h"
#include "shard/index/index.h"

namespace waybill::shard {

// Which plans may have ScanPlan::is_merged.
enum class MergePolicy : std::uint8_t {
  none,
  // Those that release 0.2 can continue: equalities on null precede the sort's fields.
  null_equalities,
  all,
};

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
  // With required_index_id, any other than `none` means that the plan is merged.
  MergePolicy merge_policy = MergePolicy::none;
  // `filter` with compiled expressions, if it outlives the plans. Without it, no plan has
  // key_predicates or takes bounds from $expr.
  const query::MatchNode* compiled_filter = nullptr;
  // Only this many first matches in sort order are needed. Zero: all.
  std::uint64_t limit = 0;
  // If not empty, one match for each value at this path suffices.
  std::string_view distinct_path;
  // An absent field and null are the same value of distinct_path.
  bool merges_distinct_nulls = false;
  document::Collation collation;
};

// A conjunct of the filter that an entry's key decides, unless the index has arrays.
struct KeyPredicate {
  std::size_t field_index = 0;
  const query::MatchNode* predicate = nullptr;
};

struct ScanPlan {
  // Null: scan in document key order. Points into the IndexSet.
  const Index* index = nullptr;
  // With an index: an interval set of (index key + document key) that holds an entry of every
  // matching document. The scan returns a document at its first entry in these intervals.
  std::vector<document::KeyInterval> intervals;
  // If the index has an entry in multikey_markers, the scan uses multikey_intervals instead, and
  // ignores key_predicates, is_exact and distinct_field_count.
  std::vector<document::KeyInterval> multikey_markers;
  std::vector<document::KeyInterval> multikey_intervals;
  // In order of field_index.
  std::vector<KeyPredicate> key_predicates;
  // True if every entry in `intervals` that satisfies key_predicates is a matching document.
  bool is_exact = false;
  // False if the filter excludes no entry.
  bool is_bounded = false;
  // If not zero, a match lets the scan skip the entries that have its first so many fields.
  std::size_t distinct_field_count = 0;
  // See PlanRequest::merges_distinct_nulls.
  bool merges_distinct_nulls = false;
  document::Direction direction = document::Direction::ascending;
  // True if the scan yields the requested order, or if there is none.
  bool is_sorted = true;
  // A descending scan in key order.
  bool is_reversed_after_equalities = false;
  // The plan gives the sort order, which the index's ordinary plan for this filter does not.
  bool is_merged = false;
  // The fields before the sort's can have several values: those of an $in, or null and the key
  // `undefined`, which an equality on null selects too. The plan's intervals and positions have
  // only `common_prefix`, and the scan reads an entry with one of the sorted `merged_prefixes` as
  // if it had that one.
  std::string common_prefix;
  std::vector<std::string> merged_prefixes;
  // Without an index: the branches of an $or, each with an index or with intervals of document
  // keys. Every match is found by one of them, so the scan may skip all other documents.
  std::vector<ScanPlan> branches;
  // Without an index: a hinted sparse or partial index. The scan skips the documents that it omits.
  const Index* restricting_index = nullptr;
  // BSON, if requested: the plan in the form of MongoDB's explain.
  std::string explanation;
};

}  // namespace waybill::shard
