#include "router/protocol/refusal_pacer.h"

#include <algorithm>

namespace waybill::router {
namespace {

// journal/admission_control.md has the measurements behind these values.
constexpr Duration window_duration = 100ms;
// The share of the time in which the loop is not idle. Above it, other requests begin to queue.
constexpr double max_shared_utilization = 0.7;
// The same if refusals take time from no other shard's commands and from no other process.
constexpr double max_exclusive_utilization = 0.97;
// However busy the router is, it refuses this many commands a second, and this share of the others.
constexpr double min_refusal_rate = 200;
constexpr double min_refusal_share = 0.125;
constexpr double unlimited_rate = 1e9;
constexpr Duration min_refusal_delay = 10ms;
constexpr Duration release_interval = 1ms;
// Unused credit is kept for this long.
constexpr Duration burst_duration = 4ms;
constexpr double min_burst_count = 2;
constexpr double min_starved_share = 0.5;
constexpr Duration smoothing_duration = 400ms;

}  // namespace

RefusalPacer::Ticket::Ticket(RefusalPacer& pacer, std::uint64_t client_id, Condition& released)
    : queue_(pacer.queues_[client_id]),
      released_(released),
      start_time_(pacer.runtime_.get_scheduler().get_recent_time()) {
  queue_.tickets.push_back(*this);
  pacer.delayed_count_.increment();
  if (pacer.tasks_.get_task_count() == 0) pacer.tasks_.spawn(pacer.release_refusals());
}

RefusalPacer::Ticket::~Ticket() {
  if (is_linked()) queue_.max_delay = std::max(queue_.max_delay * 9 / 10, min_refusal_delay);
}

RefusalPacer::RefusalPacer(Runtime& runtime)
    : runtime_(runtime),
      window_start_time_(runtime.get_monotonic_time()),
      cpu_time_(runtime.get_cpu_time()),
      run_queue_time_(runtime.get_run_queue_time()),
      max_rate_(unlimited_rate),
      credit_time_(window_start_time_),
      delayed_count_(runtime.get_metrics().get_counter(
          "waybill_delayed_refusals_total", "Refusals that waited for spare router CPU time")),
      tasks_(runtime, WorkClass::control) {}

bool RefusalPacer::try_send_refusal() {
  advance_time();
  if (!queues_.empty() || (credit_ < 1 && max_rate_ < unlimited_rate)) return false;
  credit_ = std::max(credit_ - 1, 0.0);
  ++refusal_count_;
  return true;
}

bool RefusalPacer::is_starved() {
  advance_time();
  return run_queue_share_ > min_starved_share;
}

void RefusalPacer::advance_time() {
  const MonotonicTime now = std::max(runtime_.get_scheduler().get_recent_time(), credit_time_);
  credit_ = std::min(credit_ + max_rate_ * to_seconds(now - std::exchange(credit_time_, now)),
                     std::max(max_rate_ * to_seconds(burst_duration), min_burst_count));
  if (now >= window_start_time_ + window_duration) evaluate_window(now);
}

void RefusalPacer::evaluate_window(MonotonicTime now) {
  const double seconds = to_seconds(now - std::exchange(window_start_time_, now));
  const auto update_total = [seconds](Duration& total, Duration new_total) {
    return std::clamp(to_seconds(new_total - std::exchange(total, new_total)) / seconds, 0.0, 1.0);
  };
  const double cpu_share = update_total(cpu_time_, runtime_.get_cpu_time());
  const double run_queue_share = update_total(run_queue_time_, runtime_.get_run_queue_time());
  const double weight = std::min(seconds / to_seconds(smoothing_duration), 1.0);
  run_queue_share_ += weight * (run_queue_share - run_queue_share_);

  const double utilization = cpu_share + run_queue_share;
  const double refusal_rate = std::exchange(refusal_count_, 0) / seconds;
  const double request_rate = std::exchange(request_count_, 0) / seconds;
  const bool is_shared =
      std::exchange(has_unaffected_command_, false) || run_queue_share_ > min_starved_share;
  const double max_utilization = is_shared ? max_shared_utilization : max_exclusive_utilization;
  // The limit follows from this window alone, so it does not grow while it is not reached. A
  // refusal costs less than the mean request, so neither correction overshoots.
  const double spare_rate = request_rate * (max_utilization / std::max(utilization, 0.01) - 1);
  const double min_rate =
      min_refusal_rate + min_refusal_share * std::max(request_rate - refusal_rate, 0.0);
  // A long window had no refusals, and says little about the present load.
  max_rate_ = seconds > to_seconds(max_refusal_delay)
                  ? unlimited_rate
                  : std::max(refusal_rate + spare_rate, min_rate);
  for (auto& [client_id, queue] : queues_) {
    queue.max_delay = std::min(queue.max_delay * 11 / 10, max_refusal_delay);
  }
}

void RefusalPacer::release_ticket(Ticket& ticket) {
  ticket.unlink();
  ticket.released_.notify_one();
  credit_ = std::max(credit_ - 1, 0.0);
  ++refusal_count_;
}

Task<> RefusalPacer::release_refusals() {
  while (!queues_.empty()) {
    const Duration interval = std::chrono::round<Duration>(1.0s / max_rate_);
    co_await sleep_for(runtime_, std::max(interval, release_interval));
    advance_time();
    while (credit_ >= 1 && !queues_.empty()) {
      auto client = queues_.upper_bound(last_client_id_);
      if (client == queues_.end()) client = queues_.begin();
      last_client_id_ = client->first;
      if (client->second.tickets.empty()) {
        queues_.erase(client);
      } else {
        release_ticket(client->second.tickets.front());
      }
    }
    for (auto& [client_id, queue] : queues_) {
      IntrusiveList<Ticket>& tickets = queue.tickets;
      while (!tickets.empty() && tickets.front().start_time_ <= credit_time_ - queue.max_delay) {
        release_ticket(tickets.front());
      }
    }
  }
}

}  // namespace waybill::router
