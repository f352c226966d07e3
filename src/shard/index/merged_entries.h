#pragma once

// Reads the index entries of a plan with ScanPlan::merged_prefixes as one sorted sequence.

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "shard/index/scan_plan.h"
#include "storage/store/snapshot.h"

namespace waybill::shard {

// Returns `entry`, or an index key, with plan.common_prefix in place of a merged prefix.
std::string get_merged_entry(const ScanPlan& plan, std::string entry);

// Visits the stored entries of an interval, in the plan's direction and by their storage keys.
using EntryReader =
    absl::FunctionRef<Status(const document::KeyInterval&, const storage::Visitor&)>;

// Like `read_entries`, for the merged entries in `interval`. Equal ones are visited once.
// `index_prefix` precedes each entry in its storage key.
Status visit_merged_entries(const ScanPlan& plan, std::string_view index_prefix,
                            const document::KeyInterval& interval, EntryReader read_entries,
                            const storage::Visitor& visitor);

}  // namespace waybill::shard
