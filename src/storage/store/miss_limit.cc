#include "storage/store/miss_limit.h"

#include <algorithm>

namespace waybill::storage {
namespace {

constexpr Duration max_standing_delay = 20ms;
constexpr Duration target_delay = 25ms;
// Fewer keys occupy too few of the clients' connections to matter.
constexpr std::size_t min_limited_count = 32;
// A burst only waits, and so does a backlog that drains, but not for longer than the second value.
constexpr Duration min_standing_duration = 500ms;
constexpr Duration max_standing_duration = 2s;
// The limit applies until it has refused nothing for this long.
constexpr Duration expiry_duration = 1s;

}  // namespace

void MissLimit::record_finish(std::size_t key_count, std::size_t initial_count, Duration delay,
                              Duration latency, MonotonicTime now) {
  pending_count_ -= key_count;
  max_pending_count_ =
      initial_count * (latency - delay + target_delay) / std::max(latency, target_delay / 2);
  if (delay <= max_standing_delay || pending_count_ < min_limited_count) {
    standing_time_ = no_deadline;
  } else if (standing_time_ == no_deadline) {
    standing_time_ = now;
    standing_count_ = pending_count_;
  }
}

bool MissLimit::admit_miss(MonotonicTime now) {
  if (pending_count_ < std::max(max_pending_count_, min_limited_count)) return true;
  const Duration duration =
      pending_count_ < standing_count_ ? max_standing_duration : min_standing_duration;
  if (standing_time_ > now - duration && refusal_time_ < now - expiry_duration) return true;
  refusal_time_ = now;
  return false;
}

}  // namespace waybill::storage
