#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "runtime/task_group.h"
#include "storage/disk/rate_limiter.h"

namespace waybill::storage {

// Paces all of a member's maintenance: compactions, file deletions, scrubs, checkpoint copies,
// migrations, index builds and backups. See journal/io_budget.md.
//
// The rate starts at an eighth of its maximum. It rises while the disk latencies that requests wait
// for stay near their values without maintenance, and halves when they do not.
class IoBudget {
 public:
  // A `max_bytes_per_second` of zero is unlimited.
  IoBudget(Runtime& runtime, std::shared_ptr<RateLimiter> limiter,
           std::uint64_t max_bytes_per_second);

  // Suspends until `byte_count` may be read or written. A task that is cancelled pays nothing.
  Task<> acquire_bytes(IoConsumer consumer, std::uint64_t byte_count);
  // `durations` outlives the budget.
  void watch_latency(const Histogram& durations) { signals_.push_back({&durations}); }

 private:
  struct Signal {
    // Returns true if maintenance has raised the mean latency since the previous call.
    bool update(bool had_maintenance, bool had_migration);

    const Histogram* durations;
    std::uint64_t count = 0;
    Duration sum{};
    // The mean without maintenance; zero until it is known.
    Duration baseline{};
  };

  struct Consumer {
    // Its tasks reserve in their order of arrival.
    Mutex queue;
    Counter& used_bytes;
  };

  Task<> adapt_rate();
  void set_rate(std::uint64_t bytes_per_second);

  Runtime& runtime_;
  std::shared_ptr<RateLimiter> limiter_;
  std::uint64_t max_bytes_per_second_;
  std::uint64_t bytes_per_second_ = 0;
  std::vector<Signal> signals_;
  // Indexed by IoConsumer.
  std::vector<Consumer> consumers_;
  Condition rate_changed_;
  Gauge& rate_gauge_;
  TaskGroup tasks_;
};

}  // namespace waybill::storage
