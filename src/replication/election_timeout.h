#pragma once

#include "replication/options.h"
#include "runtime/runtime.h"

namespace waybill::replication {

// The silence after which a member treats its primary as failed. It is Options::election_timeout,
// doubled after each but the first of a series of elections that a longer timeout would probably
// have avoided, and halved after each election_backoff_interval in which half of it would have
// sufficed.
//
// It affects only liveness. Leases, and the votes withheld for them, always use the configured
// value. See journal/election_timeout.md.
class ElectionTimeout {
 public:
  ElectionTimeout(Runtime& runtime, const Options& options)
      : runtime_(runtime), options_(options) {}

  Duration get_duration() const;

  // The time until the timeout has decayed to the configured value. Members exchange it.
  Duration get_remaining_backoff() const;
  void adopt_backoff(Duration remaining_backoff);

  // This member lost the primary's role without a transfer. A quorum last answered a message that
  // it sent at `contact_time`.
  void record_deposition(MonotonicTime contact_time);
  // This member has won an election, or has heard from the winner for the first time.
  void record_new_primary();
  // This member has won an election that a timeout started. Precedes record_new_primary.
  void record_timeout_election();
  // An active primary's message arrived `silence` after the previous one.
  void record_silence(Duration silence);

 private:
  // Level 1 only remembers an avoidable election. Each further level doubles the timeout.
  int get_level() const;
  // Keeps the level at `level` or above for one election_backoff_interval.
  void hold_level(int level);

  Runtime& runtime_;
  const Options& options_;
  MonotonicTime backoff_end_time_ = MonotonicTime::min();
  // A new primary before this time shows that the deposition followed only a short delay.
  MonotonicTime deposition_deadline_ = MonotonicTime::min();
  int deposition_level_ = 0;
  // An election that is won before this time repeats the previous one.
  MonotonicTime repetition_deadline_ = MonotonicTime::min();
};

}  // namespace waybill::replication
