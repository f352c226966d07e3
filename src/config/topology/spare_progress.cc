#include "config/topology/spare_progress.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"

namespace waybill::config {
namespace {

// A member reports no progress while it reads the blocks of a complete copy.
constexpr std::uint64_t min_verified_bytes_per_second = 8 * mebibyte;

}  // namespace

void SpareProgress::observe_status(const replication::MemberStatus& spare,
                                   std::uint64_t commit_index, MonotonicTime now) {
  const std::uint64_t copied_bytes = spare.rebuild_copied_bytes();
  const std::uint64_t missing_count = commit_index - std::min(commit_index, spare.durable_index());
  // A spare that keeps up may be waiting for another member.
  const bool keeps_up =
      spare.durable_index() >= std::exchange(previous_commit_index_, commit_index);
  if (keeps_up || copied_bytes > max_copied_bytes_ || missing_count < min_missing_entry_count_)
    progress_time_ = now;
  max_copied_bytes_ = std::max(max_copied_bytes_, copied_bytes);
  min_missing_entry_count_ = std::min(min_missing_entry_count_, missing_count);
  if (copied_bytes > 0 && copied_bytes == spare.rebuild_total_bytes())
    complete_copy_bytes_ = copied_bytes;
}

bool SpareProgress::is_stalled(Duration timeout, MonotonicTime now) const {
  const std::chrono::seconds verification(complete_copy_bytes_ / min_verified_bytes_per_second);
  return now - progress_time_ >= timeout + verification;
}

}  // namespace waybill::config
