#pragma once

#include <algorithm>
#include <deque>

#include "replication/log/format.h"

namespace waybill::replication {

// The newest records that a primary has encoded for one follower, so that the others get the same
// bytes. A deferred follower's entries have left the CPU's cache, and this saves reading them.
class RecordRuns {
 public:
  // The records of consecutive entries, in at most one fragment.
  struct Run {
    LogIndex first_index = 0;
    EntryId last_entry;
    SharedBytes records;
  };

  // Returns null unless a run starts at `index`.
  const Run* find_run(LogIndex index) const {
    const auto run = std::ranges::lower_bound(runs_, index, {}, &Run::first_index);
    return run != runs_.end() && run->first_index == index ? &*run : nullptr;
  }

  // Ignores a run that does not follow all earlier ones.
  void add_run(const Run& run) {
    if (!runs_.empty() && run.first_index <= runs_.back().last_entry.index) return;
    runs_.push_back(run);
    byte_count_ += run.records->size();
    while (byte_count_ > max_byte_count || runs_.size() > max_run_count) {
      byte_count_ -= runs_.front().records->size();
      runs_.pop_front();
    }
  }

 private:
  // More than GroupCommit defers.
  static constexpr std::size_t max_byte_count = 768 * kibibyte;
  static constexpr std::size_t max_run_count = 24;

  std::deque<Run> runs_;
  std::size_t byte_count_ = 0;
};

}  // namespace waybill::replication
