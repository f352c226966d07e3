#include "storage/disk/io_budget.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace waybill::storage {
namespace {

constexpr Duration adaptation_interval = 250ms;
// The ratio of the maximum rate to the minimum, which guarantees that maintenance ends.
constexpr std::uint64_t rate_range = 8;
// A migration's own entries lengthen the log's syncs, by more than a fast disk's whole baseline. So
// it may add this much to a mean latency. See journal/fast_moves.md.
constexpr Duration migration_tolerance = 2ms;

}  // namespace

IoBudget::IoBudget(Runtime& runtime, std::shared_ptr<RateLimiter> limiter,
                   std::uint64_t max_bytes_per_second)
    : runtime_(runtime),
      limiter_(std::move(limiter)),
      max_bytes_per_second_(max_bytes_per_second),
      rate_changed_(runtime),
      rate_gauge_(runtime.get_metrics().get_gauge("waybill_maintenance_budget_bytes_per_second",
                                                  "The current rate of the I/O budget.")),
      tasks_(runtime) {
  consumers_.reserve(io_consumer_names.size());
  for (const std::string_view name : io_consumer_names) {
    consumers_.emplace_back(
        Mutex(runtime), runtime.get_metrics().get_counter("waybill_maintenance_bytes_total",
                                                          "Bytes charged to the I/O budget.",
                                                          fmt::format("consumer=\"{}\"", name)));
  }
  if (max_bytes_per_second == 0) return;
  set_rate(0);
  tasks_.spawn(adapt_rate());
}

Task<> IoBudget::acquire_bytes(IoConsumer consumer, std::uint64_t byte_count) {
  const Mutex::Lock lock = co_await consumers_[to_underlying(consumer)].queue.lock();
  while (const std::optional<MonotonicTime> retry_time =
             limiter_->try_reserve_bytes(consumer, byte_count, runtime_.get_monotonic_time())) {
    co_await rate_changed_.wait(*retry_time);
  }
}

bool IoBudget::Signal::update(bool had_maintenance, bool had_migration) {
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
  return mean > baseline + std::max(baseline, had_migration ? migration_tolerance : 0ns);
}

Task<> IoBudget::adapt_rate() {
  while (true) {
    co_await sleep_for(runtime_, adaptation_interval);
    bool is_used = !limiter_->is_idle(runtime_.get_monotonic_time());
    const PerIoConsumer<std::uint64_t> byte_counts = limiter_->take_reserved_bytes();
    for (std::size_t index = 0; index < byte_counts.size(); ++index) {
      consumers_[index].used_bytes.increment(byte_counts[index]);
      is_used |= byte_counts[index] > 0;
    }
    bool is_congested = false;
    const bool had_migration = byte_counts[to_underlying(IoConsumer::migration)] > 0;
    for (Signal& signal : signals_) is_congested |= signal.update(is_used, had_migration);
    set_rate(is_congested || !is_used ? bytes_per_second_ / 2
                                      : bytes_per_second_ + bytes_per_second_ / 2);
  }
}

void IoBudget::set_rate(std::uint64_t bytes_per_second) {
  const std::uint64_t minimum = (max_bytes_per_second_ + rate_range - 1) / rate_range;
  bytes_per_second_ = std::clamp(bytes_per_second, minimum, max_bytes_per_second_);
  limiter_->set_bytes_per_second(bytes_per_second_);
  rate_gauge_.set_value(double(bytes_per_second_));
  rate_changed_.notify_all();
}

}  // namespace waybill::storage
