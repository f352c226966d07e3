#pragma once

#include <cstdint>
#include <memory>

#include "runtime/condition.h"

namespace waybill {

// A host cannot notice by itself that all its clocks have stopped or jumped. A *check* asks the
// node's peers for their time, and succeeds at the first that agrees. Concurrent callers share one
// check, which the node's clock monitor runs.
class ClockChecks {
 public:
  explicit ClockChecks(Runtime& runtime) : requested_(runtime), finished_(runtime) {}

  // Returns true once a check that began after this call has succeeded. Returns false if that check
  // fails, and at `deadline`.
  Task<bool> run_check(MonotonicTime deadline) {
    const std::uint64_t number = request_check();
    while (finished_number_ < number) {
      if (!co_await finished_.wait(deadline)) co_return false;
    }
    co_return succeeded_number_ >= number;
  }

  // Returns the number of the next check.
  std::uint64_t request_check() {
    is_requested_ = true;
    requested_.notify_all();
    return started_number_ + 1;
  }

  // For the monitor: suspends until a check is requested, and starts it. Call finish_check next.
  Task<> start_check() {
    while (!is_requested_) co_await requested_.wait();
    is_requested_ = false;
    ++started_number_;
  }

  void finish_check(bool has_succeeded) {
    finished_number_ = started_number_;
    if (has_succeeded) succeeded_number_ = started_number_;
    finished_.notify_all();
  }

 private:
  Condition requested_;
  Condition finished_;
  bool is_requested_ = false;
  std::uint64_t started_number_ = 0;
  std::uint64_t finished_number_ = 0;
  std::uint64_t succeeded_number_ = 0;
};

// As ClockChecks::run_check. A runtime without a clock monitor trusts its host's clock.
inline Task<bool> check_time_with_peer(Runtime& runtime, MonotonicTime deadline) {
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the monitor may end first.
  const std::shared_ptr<ClockChecks> checks = runtime.get_clock_checks();
  if (checks == nullptr) co_return true;
  co_return co_await checks->run_check(deadline);
}

}  // namespace waybill
