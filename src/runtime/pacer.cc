#include "runtime/pacer.h"

#include <algorithm>
#include <utility>

#include "runtime/scheduler.h"

namespace waybill {
namespace {

// journal/pacing.md has the measurements behind these values.
constexpr Duration window_duration = 100ms;
// With fewer requests per tick, pacing saves little.
constexpr int min_requests_per_tick = 3;
// With more requests per tick of a router, it saves little more.
constexpr int max_requests_per_tick = 16;
// The same for a member, whose tick also costs a quorum exchange. A longer tick would take so long
// to serve that its reads miss their latency target.
constexpr int max_member_requests_per_tick = 40;
// A connection with this many immediate requests in a row belongs to a closed loop, whose
// throughput is inverse to its latency. One of a pool is idle now and then, because a pool has
// connections for its peak.
constexpr std::uint64_t closed_loop_request_count = 64;
constexpr int max_urgent_percent = 20;
// A loop is busy above this share of its time in bulk work. Point work does not count: it costs
// twice as much without pacing, so a loop that had once exceeded a limit would stay above it.
constexpr int max_bulk_percent = 5;
// A burst of bulk turns that is this short, such as a change stream's poll, suspends no tick.
constexpr int max_paced_burst_turn_count = 8;
// With this, writes reach their latency target of 25 ms a little after reads reach 10 ms.
constexpr int ticks_per_commit = 4;

}  // namespace

void Pacer::set_fixed_period(Duration period) {
  has_fixed_period_ = true;
  max_period_ = period_ = period;
  is_paced_ = period > Duration();
}

Duration Pacer::get_period() const {
  if (has_clients_) return std::min(period_, max_period_ * 2 / 3);
  // Without ticks, a member's cost doubles. That saturates its loop and lengthens the disk wait.
  return std::min(period_, std::max(max_period_ / 3, max_period_ - disk_wait_));
}

void Pacer::record_client_request(ClientHistory& history, MonotonicTime now) {
  has_clients_ = true;
  if (std::exchange(history.request_time, now) < window_.start_time) ++window_.active_client_count;
  // A paced loop sees an immediate request up to one period after the reply.
  const bool is_immediate = now - history.reply_time < max_period_ * 3 / 2;
  std::uint64_t& count = history.immediate_request_count;
  // A closed loop remains one through an occasional pause of its client.
  const std::uint64_t count_after_pause = count < closed_loop_request_count ? 0 : count / 2;
  count = is_immediate ? count + 1 : count_after_pause;
  record_request(count >= closed_loop_request_count ? Duration() : max_period_);
}

void Pacer::record_request(Duration allowed_delay) {
  ++(allowed_delay > Duration() ? window_.delayable_request_count : window_.urgent_request_count);
  window_.max_allowed_delay = std::max(window_.max_allowed_delay, allowed_delay);
}

void Pacer::record_bulk_turn(MonotonicTime now) {
  ++window_.bulk_turn_count;
  const bool continues_burst = now - std::exchange(bulk_turn_time_, now) < 2 * max_period_;
  burst_turn_count_ = continues_burst ? burst_turn_count_ + 1 : 1;
  if (burst_turn_count_ > max_paced_burst_turn_count) suspend_ticks(now);
}

MonotonicTime Pacer::get_window_end() const {
  return max_period_ == Duration() || has_fixed_period_ ? no_deadline
                                                        : window_.start_time + window_duration;
}

void Pacer::evaluate_window(MonotonicTime now) {
  const Duration elapsed = now - window_.start_time;
  is_busy_ = window_.bulk_turn_count * Scheduler::get_quantum() > elapsed / 100 * max_bulk_percent;
  const std::int64_t request_count = window_.delayable_request_count + window_.urgent_request_count;
  const bool is_suitable =
      !is_busy_ && !window_.has_busy_peer &&
      (!has_clients_ || window_.active_client_count > min_requests_per_tick) &&
      window_.delayable_request_count * max_period_ >= elapsed * min_requests_per_tick &&
      window_.urgent_request_count * 100 <= request_count * max_urgent_percent;
  if (is_suitable) {
    // A member's lower bound keeps its log batches large.
    const Duration member_period =
        std::min(window_.max_allowed_delay,
                 std::max(max_period_ / 2, elapsed * max_member_requests_per_tick / request_count));
    // A router's keeps its members' ticks long, and its own cheap when it is nearly saturated.
    const Duration router_period =
        std::max(max_period_ / 3, elapsed * max_requests_per_tick / request_count);
    period_ = std::min(max_period_, has_clients_ ? router_period : member_period);
  }
  disk_wait_ = window_.disk_wait_count * 100 > request_count
                   ? std::min(window_.disk_wait_sum / window_.disk_wait_count, max_period_)
                   : Duration();
  (suitable_windows_ <<= 1).set(0, is_suitable);
  // A cluster that is sized for paced loops is overloaded without them, so one outlier is ignored.
  is_paced_ = suitable_windows_.count() + 1 >= suitable_windows_.size();
  window_ = {now};
}

// A timer waits for the next tick, which rounds this up. On a slow disk, reads queue behind log
// syncs, so those become rarer.
Duration Pacer::get_commit_interval() const {
  const Duration period = std::max(period_, disk_wait_);
  return is_paced_ ? ticks_per_commit * period - period / 2 : Duration();
}

}  // namespace waybill
