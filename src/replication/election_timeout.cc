#include "replication/election_timeout.h"

#include <algorithm>

namespace waybill::replication {
namespace {

// Beyond four configured timeouts, an election costs less than waiting for the primary.
constexpr int max_level = 3;
// A primary that is out of contact for more configured timeouts than this has failed, and was
// rightly deposed.
constexpr int max_timeouts_per_delay = 6;
// A term that is shorter than this many timeouts counts as a repeated election.
constexpr int min_timeouts_per_term = 10;

}  // namespace

Duration ElectionTimeout::get_duration() const {
  return options_.election_timeout * (1 << std::max(get_level() - 1, 0));
}

Duration ElectionTimeout::get_remaining_backoff() const {
  const MonotonicTime now = runtime_.get_monotonic_time();
  return now < backoff_end_time_ ? backoff_end_time_ - now : Duration::zero();
}

int ElectionTimeout::get_level() const {
  const Duration remaining = get_remaining_backoff();
  if (remaining == Duration::zero()) return 0;
  return static_cast<int>((remaining - 1ns) / options_.election_backoff_interval) + 1;
}

void ElectionTimeout::adopt_backoff(Duration remaining_backoff) {
  const Duration interval = options_.election_backoff_interval;
  remaining_backoff = std::min(remaining_backoff, max_level * interval);
  // Without the margin, each exchange would extend the backoff by the message's latency.
  if (remaining_backoff <= interval / 4 + get_remaining_backoff()) return;
  backoff_end_time_ = runtime_.get_deadline_after(remaining_backoff);
}

void ElectionTimeout::hold_level(int level) {
  const Duration previous_duration = get_duration();
  const Duration backoff = std::min(level, max_level) * options_.election_backoff_interval;
  backoff_end_time_ = std::max(backoff_end_time_, runtime_.get_deadline_after(backoff));
  if (get_duration() <= previous_duration) return;
  WAYBILL_LOG(runtime_, warning, "election_timeout_raised", "timeout_ms={}",
              to_milliseconds(get_duration()));
}

void ElectionTimeout::record_deposition(MonotonicTime contact_time) {
  deposition_deadline_ = contact_time + max_timeouts_per_delay * options_.election_timeout;
  deposition_level_ = get_level();
}

void ElectionTimeout::record_new_primary() {
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (now < std::exchange(deposition_deadline_, MonotonicTime::min())) {
    WAYBILL_PROBE(runtime_, "deposition_raised_election_timeout");
    hold_level(deposition_level_ + 1);
  }
  repetition_deadline_ = now + min_timeouts_per_term * get_duration();
}

void ElectionTimeout::record_timeout_election() {
  if (runtime_.get_monotonic_time() >= repetition_deadline_) return;
  WAYBILL_PROBE(runtime_, "repeated_election_raised_election_timeout");
  hold_level(get_level() + 1);
}

void ElectionTimeout::record_silence(Duration silence) {
  const int level = get_level();
  if (level > 1 && silence > get_duration() / 2) hold_level(level);
}

}  // namespace waybill::replication
