#pragma once

// Evaluates parts of a filter on the key of an index entry, which saves reading its document.

#include <optional>
#include <span>
#include <string_view>

#include "shard/index/scan_plan.h"

namespace waybill::shard {

// Returns the one path that `predicate` tests, if a key's value there gives the same result as the
// document's. A key holds neither the type of a number nor whether a null field is absent.
std::optional<std::string_view> find_key_predicate_path(const query::MatchNode& predicate);

// These require an entry of plan.index whose document has no array on an indexed path.
Result<bool> match_key_predicates(const ScanPlan& plan, std::string_view entry);
// Returns the prefix of `entry` whose other entries need no visit if its document matches, or an
// empty one. See ScanPlan::distinct_field_count.
Result<std::string_view> find_distinct_prefix(const ScanPlan& plan, std::string_view entry);

}  // namespace waybill::shard
