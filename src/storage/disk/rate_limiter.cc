#include "storage/disk/rate_limiter.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "base/identifiers.h"
#include "runtime/real/event_loop.h"

namespace waybill::storage {

void RateLimiter::set_bytes_per_second(std::uint64_t bytes_per_second) {
  const std::scoped_lock lock(mutex_);
  bytes_per_second_ = bytes_per_second;
  if (bytes_per_second == 0) backlogs_ = {};
}

void RateLimiter::drain_backlogs(MonotonicTime now) {
  if (now <= drain_time_) return;
  double available_bytes =
      to_seconds(now - std::exchange(drain_time_, now)) * double(bytes_per_second_);
  // What a small backlog leaves of its share goes to the larger ones.
  PerIoConsumer<double> ascending = backlogs_;
  std::ranges::sort(ascending);
  double share_bytes = 0;
  for (std::size_t index = 0; index < ascending.size(); ++index) {
    share_bytes = available_bytes / double(ascending.size() - index);
    if (ascending[index] > share_bytes) break;
    available_bytes -= ascending[index];
  }
  for (double& backlog : backlogs_) backlog = std::max(0.0, backlog - share_bytes);
}

std::optional<MonotonicTime> RateLimiter::try_reserve_bytes(IoConsumer consumer,
                                                            std::uint64_t byte_count,
                                                            MonotonicTime now) {
  const std::scoped_lock lock(mutex_);
  if (bytes_per_second_ > 0) {
    drain_backlogs(now);
    double& backlog = backlogs_[to_underlying(consumer)];
    // A consumer may be one transfer ahead, so that it loses no share by waking late.
    const double excess_bytes = backlog - double(byte_count);
    if (excess_bytes >= 1) {
      double total_bytes = 0;
      for (const double each : backlogs_) total_bytes += std::min(each, excess_bytes);
      return now + std::chrono::ceil<Duration>(
                       std::chrono::duration<double>(total_bytes / double(bytes_per_second_)));
    }
    backlog += double(byte_count);
  }
  reserved_bytes_[to_underlying(consumer)] += byte_count;
  return std::nullopt;
}

void RateLimiter::wait_for_bytes(IoConsumer consumer, std::uint64_t byte_count) {
  ThreadQueue& queue = thread_queues_[to_underlying(consumer)];
  const std::uint32_t ticket = queue.next_ticket++;
  for (std::uint32_t served = 0; (served = queue.served_ticket) != ticket;) {
    queue.served_ticket.wait(served);
  }
  while (const auto retry_time = try_reserve_bytes(consumer, byte_count, read_boot_clock())) {
    std::this_thread::sleep_for(*retry_time - read_boot_clock());
  }
  ++queue.served_ticket;
  queue.served_ticket.notify_all();
}

bool RateLimiter::is_idle(MonotonicTime now) {
  const std::scoped_lock lock(mutex_);
  drain_backlogs(now);
  return std::ranges::max(backlogs_) == 0;
}

PerIoConsumer<std::uint64_t> RateLimiter::take_reserved_bytes() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(reserved_bytes_, {});
}

}  // namespace waybill::storage
