#include "storage/io_budget.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace waybill::storage {
namespace {

constexpr Duration adaptation_interval = 250ms;
// The ratio of the maximum rate to the minimum, which guarantees that maintenance ends.
constexpr std::uint64_t rate_range = 8;

}  // namespace

IoBudget::IoBudget(Runtime& runtime, std::shared_ptr<RateLimiter> limiter,
                   std::uint64_t max_bytes_per_second)
    : runtime_(runtime),
      limiter_(std::move(limiter)),
      max_bytes_per_second_(max_bytes_per_second),
      queue_(runtime),
      rate_gauge_(runtime.get_metrics().get_gauge("waybill_maintenance_budget_bytes_per_second",
                                                  "The current rate of the I/O budget.")),
      used_bytes_(runtime.get_metrics().get_counter("waybill_maintenance_bytes_total",
                                                    "Bytes charged to the I/O budget.")),
      tasks_(runtime) {
  if (max_bytes_per_second == 0) return;
  set_rate(0);
  tasks_.spawn(adapt_rate());
}

Task<> IoBudget::acquire_bytes(std::uint64_t byte_count) {
  const Mutex::Lock lock = co_await queue_.lock();
  const MonotonicTime now = runtime_.get_monotonic_time();
  const MonotonicTime start_time = limiter_->reserve_bytes(byte_count, now);
  if (start_time > now) co_await sleep_until(runtime_, start_time);
}

bool IoBudget::Signal::update(bool had_maintenance) {
  const Histogram::Buckets& buckets = durations->get_buckets();
  const std::uint64_t total_count = std::reduce(buckets.begin(), buckets.end());
  const auto new_count = std::int64_t(total_count - std::exchange(count, total_count));
  const Duration new_sum = durations->get_sum() - std::exchange(sum, durations->get_sum());
  if (new_count == 0) return false;
  const Duration mean = new_sum / new_count;
  if (baseline == Duration::zero()) {
    baseline = mean;
  } else if (!had_maintenance || mean < baseline) {
    baseline = std::midpoint(baseline.count(), mean.count()) * 1ns;
  }
  return mean > 2 * baseline;
}

Task<> IoBudget::adapt_rate() {
  while (true) {
    co_await sleep_for(runtime_, adaptation_interval);
    const std::uint64_t byte_count = limiter_->take_reserved_bytes();
    used_bytes_.increment(byte_count);
    const bool is_used = byte_count > 0 || !limiter_->is_idle(runtime_.get_monotonic_time());
    bool is_congested = false;
    for (Signal& signal : signals_) is_congested |= signal.update(is_used);
    set_rate(is_congested || !is_used ? bytes_per_second_ / 2
                                      : bytes_per_second_ + bytes_per_second_ / 2);
  }
}

void IoBudget::set_rate(std::uint64_t bytes_per_second) {
  const std::uint64_t minimum = (max_bytes_per_second_ + rate_range - 1) / rate_range;
  bytes_per_second_ = std::clamp(bytes_per_second, minimum, max_bytes_per_second_);
  limiter_->set_bytes_per_second(bytes_per_second_);
  rate_gauge_.set_value(double(bytes_per_second_));
}

}  // namespace waybill::storage
