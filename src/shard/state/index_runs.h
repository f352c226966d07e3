#pragma once

#include <span>
#include <vector>

#include "shard/state/log_entry.h"
#include "shard/state/storage_keys.h"

namespace waybill::shard {

// If `mutations` change many index entries one by one, replaces those by one run per index, at the
// end. The effect stays the same, but the loop stages and applies a run in one step. Each client's
// write gets its own entries as Mutation::index_entries.
//
// The result must not be encoded, because readers of the log find a write's entries directly before
// its document. For a background thread.
void merge_index_entries(std::vector<Mutation>& mutations);

// Returns the runs that have the effect of the index changes among `mutations`, or none if those
// are few. For a background thread.
std::vector<Mutation> make_index_runs(std::span<const Mutation> mutations);

// Returns Mutation::index_entries for the mutations that precede a document.
storage::Value pack_index_entries(std::span<const Mutation> entries);

inline bool is_index_change(const Mutation& mutation) {
  return mutation.kind != MutationKind::remove_range && mutation.key.starts_with(index_tag);
}

}  // namespace waybill::shard
