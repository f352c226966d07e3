#pragma once

#include <cstdint>
#include <memory>

#include "runtime/condition.h"

namespace waybill::storage {

// Limits the bytes of large values that requests have loaded and still hold. Requests are admitted
// in order, and one that exceeds the budget is admitted alone.
class LoadBudget {
 public:
  struct Releaser {
    void operator()(LoadBudget* budget) const {
      budget->used_bytes_ -= byte_count;
      budget->released_.notify_all();
    }

    std::uint64_t byte_count;
  };
  using Permit = std::unique_ptr<LoadBudget, Releaser>;

  LoadBudget(Runtime& runtime, std::uint64_t limit_bytes)
      : runtime_(runtime), limit_bytes_(limit_bytes), queue_(runtime), released_(runtime) {}

  Task<Permit> acquire(std::uint64_t byte_count) {
    const Mutex::Lock lock = co_await queue_.lock();
    while (used_bytes_ > 0 && used_bytes_ + byte_count > limit_bytes_) {
      if (!co_await released_.wait(runtime_.get_deadline_after(release_timeout))) break;
    }
    used_bytes_ += byte_count;
    co_return Permit(this, {byte_count});
  }

 private:
  // The holders may be waiting for the next request, which then exceeds the budget.
  static constexpr Duration release_timeout = 3s;

  Runtime& runtime_;
  std::uint64_t limit_bytes_;
  std::uint64_t used_bytes_ = 0;
  Mutex queue_;
  Condition released_;
};

}  // namespace waybill::storage
