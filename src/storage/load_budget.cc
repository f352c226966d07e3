#include "storage/load_budget.h"

#include <algorithm>

namespace waybill::storage {
namespace {

// The holders of permits may be waiting for the next request, which then exceeds the budget.
constexpr Duration release_timeout = 3s;
// A caller that does not read its reply must not hold up the others.
constexpr Duration max_tracking_duration = 1s;
// A tenth of the time that a large load takes. Tracked values end without a notification.
constexpr Duration poll_interval = 1ms;

}  // namespace

Task<LoadBudget::Permit> LoadBudget::acquire(std::uint64_t byte_count) {
  const Mutex::Lock lock = co_await queue_.lock();
  const MonotonicTime start_time = runtime_.get_monotonic_time();
  while (runtime_.get_monotonic_time() < std::max(start_time, release_time_) + release_timeout) {
    const std::uint64_t used_bytes = count_used_bytes();
    if (used_bytes == 0 || used_bytes + byte_count <= limit_bytes_) break;
    co_await sleep_for(runtime_, poll_interval);
  }
  permitted_bytes_ += byte_count;
  co_return Permit(this, {byte_count});
}

Value LoadBudget::track_value(Value value) {
  count_used_bytes();
  const auto holder = std::make_shared<const Value>(std::move(value));
  tracked_values_.push_back(
      {holder, (*holder)->size(), runtime_.get_deadline_after(max_tracking_duration)});
  return {holder, holder->get()};
}

std::uint64_t LoadBudget::count_used_bytes() {
  const MonotonicTime now = runtime_.get_monotonic_time();
  std::erase_if(tracked_values_, [now](const TrackedValue& tracked) {
    return tracked.holder.expired() || tracked.deadline <= now;
  });
  std::uint64_t byte_count = permitted_bytes_;
  for (const TrackedValue& tracked : tracked_values_) byte_count += tracked.byte_count;
  return byte_count;
}

}  // namespace waybill::storage
