#pragma once

#include <algorithm>
#include <deque>

#include "runtime/condition.h"
#include "shard/shard_context.h"

namespace waybill::shard {

// Limits the speed of a recipient's copy, and how much of it is uncommitted.
class CopyPacer {
 public:
  // A `bytes_per_second` of zero means unthrottled.
  CopyPacer(ShardContext& context, std::uint64_t bytes_per_second)
      : context_(context),
        bytes_per_second_(bytes_per_second),
        next_fetch_time_(context.runtime.get_monotonic_time()) {}

  // A request that arrives behind a chunk waits for all of it, so a throttled copy sends small
  // chunks often: one per millisecond.
  std::uint32_t get_chunk_bytes() const {
    const std::uint64_t limit = context_.options.migration_chunk_bytes;
    if (bytes_per_second_ == 0) return static_cast<std::uint32_t>(limit);
    return static_cast<std::uint32_t>(
        std::min(limit, std::max(bytes_per_second_ / 1000, min_chunk_bytes)));
  }

  // Call it after appending a chunk. Completes when the next may be fetched.
  Task<Status> wait_after_chunk(std::size_t chunk_bytes) {
    pending_indexes_.push_back(context_.replica.get_last_position().index);
    if (pending_indexes_.size() >= context_.options.migration_window_chunks) {
      CO_RETURN_IF_ERROR(
          co_await context_.replica.wait_for_applied(pending_indexes_.front(), no_deadline));
      pending_indexes_.pop_front();
    }
    if (bytes_per_second_ == 0) co_return Status();
    const Duration duration =
        std::chrono::microseconds(chunk_bytes * 1'000'000 / bytes_per_second_);
    // Time that was lost to a stall is not made up in a burst.
    next_fetch_time_ = std::max(next_fetch_time_ + duration, context_.runtime.get_monotonic_time());
    co_await sleep_until(context_.runtime, next_fetch_time_);
    co_return Status();
  }

 private:
  static constexpr std::uint64_t min_chunk_bytes = 16 * kibibyte;

  ShardContext& context_;
  std::uint64_t bytes_per_second_;
  MonotonicTime next_fetch_time_;
  std::deque<replication::LogIndex> pending_indexes_;
};

}  // namespace waybill::shard
