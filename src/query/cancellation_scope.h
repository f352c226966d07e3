#pragma once

#include <atomic>
#include <utility>

#include "base/result.h"

namespace waybill::query {

// While it lives, the current thread's evaluations that one WorkBudget does not bound fail once
// `flag` is set.
class CancellationScope {
 public:
  explicit CancellationScope(const std::atomic<bool>& flag)
      : outer_flag_(std::exchange(flag_, &flag)) {}
  CancellationScope(const CancellationScope&) = delete;
  CancellationScope& operator=(const CancellationScope&) = delete;
  ~CancellationScope() { flag_ = outer_flag_; }

  static Status check_cancellation() {
    if (flag_ == nullptr || !flag_->load(std::memory_order_relaxed)) return {};
    return make_error(ErrorCode::cancelled, "the evaluation was cancelled");
  }

 private:
  static inline constinit thread_local const std::atomic<bool>* flag_ = nullptr;

  const std::atomic<bool>* outer_flag_;
};

}  // namespace waybill::query
