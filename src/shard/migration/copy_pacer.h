#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>

#include "messages/migration.pb.h"
#include "replication/rate_limiter.h"
#include "shard/shard_context.h"

namespace waybill::shard {

// Limits the speed of a recipient's copy, and how much of it is uncommitted.
class CopyPacer {
 public:
  // A `bytes_per_second` of zero means unthrottled.
  CopyPacer(ShardContext& context, std::uint64_t bytes_per_second)
      : context_(context), rate_limiter_(context.runtime, bytes_per_second) {}

  // A request that arrives behind a chunk waits for all of it, so a throttled copy sends small
  // chunks often: one per millisecond.
  std::uint32_t get_chunk_bytes() const {
    const std::uint64_t limit = context_.options.migration_chunk_bytes;
    const std::uint64_t bytes_per_second = rate_limiter_.get_bytes_per_second();
    if (bytes_per_second == 0) return static_cast<std::uint32_t>(limit);
    return static_cast<std::uint32_t>(
        std::min(limit, std::max(bytes_per_second / 1000, min_chunk_bytes)));
  }

  // Call it once for each chunk. Changes are paced like the copy while that reduces their backlog
  // at half of the limit or more.
  bool should_pace(const messages::FetchChunkReply& chunk) {
    if (!chunk.holds_changes()) return true;
    const std::optional<std::uint64_t> previous_bytes =
        std::exchange(backlog_bytes_, chunk.backlog_bytes());
    if (chunk.is_caught_up()) return false;
    return !previous_bytes || chunk.backlog_bytes() + chunk.ByteSizeLong() / 2 <= *previous_bytes;
  }

  // Call it after appending a chunk. Completes when the next may be fetched.
  Task<Status> wait_after_chunk(std::size_t chunk_bytes) {
    pending_indexes_.push_back(context_.replica.get_last_position().index);
    if (pending_indexes_.size() >= context_.options.migration_window_chunks) {
      CO_RETURN_IF_ERROR(
          co_await context_.replica.wait_for_applied(pending_indexes_.front(), no_deadline));
      pending_indexes_.pop_front();
    }
    co_await rate_limiter_.wait_after_transfer(chunk_bytes);
    co_return Status();
  }

 private:
  static constexpr std::uint64_t min_chunk_bytes = 16 * kibibyte;

  ShardContext& context_;
  replication::RateLimiter rate_limiter_;
  std::deque<replication::LogIndex> pending_indexes_;
  std::optional<std::uint64_t> backlog_bytes_;
};

}  // namespace waybill::shard
