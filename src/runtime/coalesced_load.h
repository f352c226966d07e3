#pragma once

#include <cstdint>
#include <functional>

#include "base/result.h"
#include "runtime/backoff.h"
#include "runtime/task_group.h"

namespace waybill {

// Shares one load among concurrent callers. At most one attempt runs at a time, and a failed one is
// repeated with backoff. Destruction cancels the attempt.
class CoalescedLoad {
 public:
  CoalescedLoad(Runtime& runtime, Backoff backoff, std::function<Task<Status>()> attempt_load);

  // Ensures that an attempt begins after this call, and does not wait for it.
  void request_load();
  // Returns true once an attempt that began after this call has succeeded, or false at `deadline`.
  Task<bool> wait_for_load(MonotonicTime deadline);
  bool has_loaded() const { return served_request_count_ > 0; }

 private:
  Task<> run_attempts();

  Runtime& runtime_;
  Backoff backoff_;
  std::function<Task<Status>()> attempt_load_;
  std::uint64_t request_count_ = 0;
  // The value of request_count_ when the last successful attempt began.
  std::uint64_t served_request_count_ = 0;
  Condition loaded_;
  TaskGroup attempts_;
};

}  // namespace waybill
