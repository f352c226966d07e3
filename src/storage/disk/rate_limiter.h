#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <string_view>

#include "base/time.h"

namespace waybill::storage {

// The kinds of maintenance, which get equal shares of a RateLimiter.
enum class IoConsumer : std::uint8_t {
  compaction,
  scrub,
  checkpoint,
  migration,
  scan,
  backup,
  collection
};
inline constexpr std::array<std::string_view, 7> io_consumer_names = {
    "compaction", "scrub", "checkpoint", "migration", "scan", "backup", "collection"};

// A deletion is charged this part of its bytes. It must be several times as fast as the compactions
// whose inputs it frees.
inline constexpr std::uint64_t deletion_cost_divisor = 4;

template <typename Element>
using PerIoConsumer = std::array<Element, io_consumer_names.size()>;

// Divides a variable rate by generalized processor sharing. A transfer adds its bytes to its
// consumer's backlog, and all backlogs drain at equal rates. So the size and the number of a
// consumer's transfers do not affect its share. Thread-safe.
class RateLimiter {
 public:
  // Zero is unlimited.
  void set_bytes_per_second(std::uint64_t bytes_per_second);
  // Returns nullopt if the transfer may begin. Otherwise it reserves nothing, and returns the time
  // at which to try again.
  std::optional<MonotonicTime> try_reserve_bytes(IoConsumer consumer, std::uint64_t byte_count,
                                                 MonotonicTime now);
  // Blocks until the transfer may begin. For background threads of a real process.
  void wait_for_bytes(IoConsumer consumer, std::uint64_t byte_count);
  // Returns the bytes reserved since the previous call.
  PerIoConsumer<std::uint64_t> take_reserved_bytes();
  bool is_idle(MonotonicTime now);

 private:
  // A consumer's threads reserve in their order of arrival. Its large transfers would otherwise
  // keep its backlog above the size of a small one for ever.
  struct ThreadQueue {
    std::atomic<std::uint32_t> next_ticket = 0;
    std::atomic<std::uint32_t> served_ticket = 0;
  };

  void drain_backlogs(MonotonicTime now);

  PerIoConsumer<ThreadQueue> thread_queues_;
  // Guards the members below.
  std::mutex mutex_;
  std::uint64_t bytes_per_second_ = 0;
  PerIoConsumer<std::uint64_t> reserved_bytes_{};
  // In bytes, as of drain_time_.
  PerIoConsumer<double> backlogs_{};
  MonotonicTime drain_time_;
};

}  // namespace waybill::storage
