#include "router/protocol/request_backlog.h"

#include "runtime/network.h"

namespace waybill::router {
namespace {

// Requests are deferred in the proportion by which their wait for the loop exceeds this.
constexpr Duration max_delay = 40ms;
// Below this wait, the loop has time for deferred requests.
constexpr Duration spare_delay = 3ms;
// A request that has been deferred for longer is shed, unless the loop has time for it.
constexpr Duration max_deferral = 1s;
// Requests released in a turn with time to spare, and in another, which reads 64 new ones.
constexpr int spare_release_count = 32;
constexpr int min_release_count = 6;

}  // namespace

RequestBacklog::Ticket::Ticket(RequestBacklog& backlog, Condition& released)
    : released_(released), start_time_(backlog.runtime_.get_scheduler().get_recent_time()) {
  backlog.tickets_.push_back(*this);
  backlog.deferred_count_.increment();
  if (backlog.tasks_.get_task_count() == 0) backlog.tasks_.spawn(backlog.release_requests());
}

RequestBacklog::RequestBacklog(Runtime& runtime)
    : runtime_(runtime),
      deferred_count_(runtime.get_metrics().get_counter(
          "waybill_deferred_requests_total", "Client requests that waited for router CPU time")),
      delay_gauge_(runtime, "deferred_request",
                   [this] {
                     if (tickets_.empty()) return Duration();
                     return runtime_.get_monotonic_time() - tickets_.front().start_time_;
                   }),
      tasks_(runtime, WorkClass::control) {}

Duration RequestBacklog::measure_delay() const {
  return runtime_.get_network().get_input_delay() +
         runtime_.get_scheduler().get_queue_delay(WorkClass::point);
}

bool RequestBacklog::should_defer_request() {
  const Duration delay = measure_delay();
  if (delay <= max_delay) return false;
  excess_ += 1 - to_seconds(max_delay) / to_seconds(delay);
  if (excess_ < 1) return false;
  --excess_;
  return true;
}

Task<> RequestBacklog::release_requests() {
  while (!tickets_.empty()) {
    co_await yield(runtime_);
    const bool has_spare_time = measure_delay() < spare_delay;
    const MonotonicTime now = runtime_.get_scheduler().get_recent_time();
    const int release_count = has_spare_time ? spare_release_count : min_release_count;
    for (int count = 0; count < release_count && !tickets_.empty(); ++count) {
      Ticket& ticket = tickets_.front();
      ticket.unlink();
      ticket.is_shed_ = !has_spare_time && now - ticket.start_time_ > max_deferral;
      ticket.released_.notify_one();
    }
  }
}

}  // namespace waybill::router
