#pragma once

// A segment's document count stays exact through failovers without a scan: an entry that inserts or
// deletes documents also puts one *journal record* that lists them, and a successor adds the
// records after the last checkpoint to it. Updates log nothing. See journal/exact_counts.md.
//
//   key   = "s" incarnation term:u64 slot:u32                     (big-endian)
//   value = log_index:u64 (byte_change:i32 key_size:u32 key)*     (little-endian)
//
// byte_change is positive for an insert and negative for a delete. A checkpoint frees the slots.

#include <absl/container/flat_hash_map.h>

#include <string>
#include <string_view>
#include <vector>

#include "replication/entry.h"
#include "shard/statistics/segment_map.h"
#include "storage/types.h"

namespace waybill::shard {

class WriteBatch;

// The primary's writer of journal records, for one term.
class CountJournal {
 public:
  // For a change that the caller is staging. Requires `change.count` to be 1 or -1.
  void add_change(IncarnationId incarnation, std::string_view key, Size change);
  // Stages the changes since the last call. Call it before each entry is appended.
  void stage_records(WriteBatch& write_batch);
  // The records that a successor would have to read.
  std::uint32_t get_record_count(IncarnationId incarnation) const;
  // Call it when a checkpoint is staged.
  void free_slots(IncarnationId incarnation);
  void clear();

 private:
  struct Record {
    IncarnationId incarnation;
    std::string value;
  };

  absl::flat_hash_map<IncarnationId, std::uint32_t> record_counts_;
  std::vector<Record> unstaged_records_;
};

// The keys of the journal records that the primaries before `term` have written.
storage::KeyRange make_earlier_journal_range(IncarnationId incarnation, replication::Term term);

// Adds the changes in `value` to `segments`, unless their entry precedes `checkpoint_index`.
Status apply_journal_record(std::string_view value, replication::LogIndex checkpoint_index,
                            SegmentMap& segments);

}  // namespace waybill::shard
