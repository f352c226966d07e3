#pragma once

#include <cstdint>
#include <limits>

#include "base/time.h"
#include "replication/administration.pb.h"

namespace waybill::config {

// Detects a spare that runs but does not catch up with its set, as on too small a disk. Only a new
// record counts as progress, because such a spare repeats its copy.
class SpareProgress {
 public:
  explicit SpareProgress(MonotonicTime now) : progress_time_(now) {}

  // `commit_index` is that of the set's primary.
  void observe_status(const replication::MemberStatus& spare, std::uint64_t commit_index,
                      MonotonicTime now);
  // True if the last progress is older than `timeout`, plus the time to verify a complete copy.
  bool is_stalled(Duration timeout, MonotonicTime now) const;

 private:
  MonotonicTime progress_time_;
  std::uint64_t max_copied_bytes_ = 0;
  std::uint64_t complete_copy_bytes_ = 0;
  std::uint64_t min_missing_entry_count_ = std::numeric_limits<std::uint64_t>::max();
  std::uint64_t previous_commit_index_ = std::numeric_limits<std::uint64_t>::max();
};

}  // namespace waybill::config
