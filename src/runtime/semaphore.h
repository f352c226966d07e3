#pragma once

#include <cstddef>
#include <memory>

#include "runtime/condition.h"

namespace waybill {

// Limits how many coroutines are inside a section. Unlike a queued background job, a waiter leaves
// at its deadline, so expired work does not delay the rest.
class Semaphore {
 public:
  struct Releaser {
    void operator()(Semaphore* semaphore) const {
      ++semaphore->available_count_;
      semaphore->released_.notify_one();
    }
  };
  using Permit = std::unique_ptr<Semaphore, Releaser>;

  Semaphore(Runtime& runtime, std::size_t permit_count)
      : released_(runtime), available_count_(permit_count) {}

  // Returns null at `deadline`. If a woken waiter is cancelled, the next one waits for another
  // release or for its own deadline.
  Task<Permit> acquire(MonotonicTime deadline) {
    while (available_count_ == 0) {
      const bool is_notified = co_await released_.wait(deadline);
      if (!is_notified) co_return Permit();
    }
    --available_count_;
    co_return Permit(this);
  }

 private:
  Condition released_;
  std::size_t available_count_;
};

}  // namespace waybill
