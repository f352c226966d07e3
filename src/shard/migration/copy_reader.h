#pragma once

#include <deque>
#include <vector>

#include "runtime/task_group.h"
#include "shard/shard_context.h"

namespace waybill::shard {

// Reads storage ranges in order on a background thread, about one migration_chunk_bytes ahead of
// its caller. Each entry comes from a state that was applied after this object's construction.
class CopyReader {
 public:
  CopyReader(ShardContext& context, std::vector<storage::KeyRange> ranges);

  // True if every entry has been taken.
  bool is_complete() const { return is_read_complete_ && entries_.empty(); }
  // Returns the next entries, ending with the one that reaches `max_bytes` or
  // migration_chunk_items at the latest. They are empty only if is_complete(). A read error is
  // final.
  Task<Result<std::vector<storage::KeyValue>>> take_entries(std::size_t max_bytes);
  // Completes when no read is running, so that the destructor does not block on one.
  Task<> wait_until_idle();

 private:
  Task<> run_reads(std::vector<storage::KeyRange> ranges);
  Task<Status> read_range(storage::KeyRange range);

  ShardContext& context_;
  std::deque<storage::KeyValue> entries_;
  std::size_t entry_bytes_ = 0;
  bool is_reading_ = false;
  bool is_read_complete_ = false;
  Status read_status_;
  Condition changed_;
  TaskGroup tasks_;
};

}  // namespace waybill::shard
