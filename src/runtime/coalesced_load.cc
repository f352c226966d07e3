#include "runtime/coalesced_load.h"

#include <utility>

namespace waybill {

CoalescedLoad::CoalescedLoad(Runtime& runtime, Backoff backoff,
                             std::function<Task<Status>()> attempt_load)
    : runtime_(runtime),
      backoff_(backoff),
      attempt_load_(std::move(attempt_load)),
      loaded_(runtime),
      attempts_(runtime, WorkClass::point) {}

void CoalescedLoad::request_load() {
  const bool is_running = served_request_count_ < request_count_;
  ++request_count_;
  if (!is_running) attempts_.spawn(run_attempts());
}

Task<bool> CoalescedLoad::wait_for_load(MonotonicTime deadline) {
  const std::uint64_t required_count = request_count_ + 1;
  request_load();
  while (served_request_count_ < required_count) {
    const bool is_notified = co_await loaded_.wait(deadline);
    if (!is_notified) co_return false;
  }
  co_return true;
}

Task<> CoalescedLoad::run_attempts() {
  while (served_request_count_ < request_count_) {
    const std::uint64_t covered_count = request_count_;
    const Status status = co_await attempt_load_();
    if (status.ok()) {
      served_request_count_ = covered_count;
      backoff_.reset();
      loaded_.notify_all();
    } else {
      co_await backoff_.wait(runtime_);
    }
  }
}

}  // namespace waybill
