#include "storage/store/load_budget.h"

#include <algorithm>

namespace waybill::storage {
namespace {

// The holders may be waiting for the next request, or for a caller that does not read its reply.
// That request then exceeds the budget, and the tracked values no longer count.
constexpr Duration release_timeout = 3s;
// A tenth of the time that a large load takes. Tracked values end without a notification.
constexpr Duration poll_interval = 1ms;

}  // namespace

Task<LoadBudget::Permit> LoadBudget::acquire(std::uint64_t byte_count) {
  const Mutex::Lock lock = co_await queue_.lock();
  const MonotonicTime start_time = runtime_.get_monotonic_time();
  while (true) {
    if (std::optional<Permit> permit = try_acquire(byte_count)) co_return *std::move(permit);
    if (runtime_.get_monotonic_time() >= std::max(start_time, release_time_) + release_timeout) {
      tracked_values_.clear();
      break;
    }
    co_await sleep_for(runtime_, poll_interval);
  }
  permitted_bytes_ += byte_count;
  co_return Permit(this, {byte_count});
}

std::optional<LoadBudget::Permit> LoadBudget::try_acquire(std::uint64_t byte_count) {
  const std::uint64_t used_bytes = count_used_bytes();
  if (used_bytes != 0 && used_bytes + byte_count > limit_bytes_) return std::nullopt;
  permitted_bytes_ += byte_count;
  return Permit(this, {byte_count});
}

Value LoadBudget::track_value(Value value) {
  count_used_bytes();
  const auto holder = std::make_shared<const Value>(std::move(value));
  tracked_values_.push_back({holder, (*holder)->size()});
  return {holder, holder->get()};
}

std::uint64_t LoadBudget::count_used_bytes() {
  const auto is_released = [](const TrackedValue& tracked) { return tracked.holder.expired(); };
  if (std::erase_if(tracked_values_, is_released) > 0)
    release_time_ = runtime_.get_monotonic_time();
  std::uint64_t byte_count = permitted_bytes_;
  for (const TrackedValue& tracked : tracked_values_) byte_count += tracked.byte_count;
  return byte_count;
}

}  // namespace waybill::storage
