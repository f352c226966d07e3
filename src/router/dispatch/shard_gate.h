#pragma once

#include <cstddef>
#include <memory>

#include "base/time.h"
#include "router/options.h"

namespace waybill::router {

// Limits the commands that wait for a stalled shard. Each of them occupies a connection of a
// driver's bounded pool, so without a limit they would delay the commands for every other shard.
// See journal/shard_isolation.md.
//
// A shard is stalled once at least max_stalled_command_count commands have been waiting for it for
// shard_stall_timeout, and no call was answered within that timeout meanwhile. The next answer
// within the timeout ends the stall.
class ShardGate {
 public:
  struct Releaser {
    void operator()(ShardGate* gate) const { --gate->waiting_count_; }
  };
  // Counts one waiting command.
  using Permit = std::unique_ptr<ShardGate, Releaser>;

  explicit ShardGate(const Options& options) : options_(options) {}

  // Returns null if the command must be refused, which requires `can_refuse()`.
  template <typename Predicate>
  Permit try_acquire(MonotonicTime now, Predicate can_refuse) {
    if (waiting_count_ < options_.max_stalled_command_count) {
      progress_time_ = now;
    } else if (check_stall(now) && can_refuse() && !try_start_probe(now)) {
      return nullptr;
    }
    ++waiting_count_;
    return Permit(this);
  }

  void record_answer(MonotonicTime start_time, MonotonicTime now) {
    if (now - start_time >= options_.shard_stall_timeout) return;
    progress_time_ = now;
    is_stalled_ = false;
  }

  bool is_stalled() const { return is_stalled_; }

 private:
  // A stall that affects only some keys, such as a fence, ends with a probe for another key.
  static constexpr int probes_per_timeout = 8;

  bool check_stall(MonotonicTime now) {
    const Duration timeout = options_.shard_stall_timeout;
    is_stalled_ |= timeout > Duration::zero() && now - progress_time_ >= timeout;
    return is_stalled_;
  }

  bool try_start_probe(MonotonicTime now) {
    if (now < next_probe_time_) return false;
    next_probe_time_ = now + options_.shard_stall_timeout / probes_per_timeout;
    return true;
  }

  const Options& options_;
  std::size_t waiting_count_ = 0;
  // When a call was last answered in time, or a command last found fewer than the limit waiting.
  MonotonicTime progress_time_{};
  MonotonicTime next_probe_time_{};
  bool is_stalled_ = false;
};

}  // namespace waybill::router
