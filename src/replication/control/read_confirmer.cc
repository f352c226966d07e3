#include "replication/control/read_confirmer.h"

namespace waybill::replication {

ReadConfirmer::ReadConfirmer(MemberContext& context, Consensus& consensus,
                             const GroupCommit& group_commit)
    : context_(context),
      consensus_(consensus),
      group_commit_(group_commit),
      round_requested_(context.runtime),
      urgency_raised_(context.runtime),
      round_confirmed_{Condition(context.runtime), Condition(context.runtime)} {}

std::uint64_t ReadConfirmer::request_round(bool is_urgent) {
  is_next_round_urgent_ |= is_urgent;
  if (is_urgent) urgency_raised_.notify_all();
  round_requested_.notify_all();
  return requested_round_ = started_round_ + 1;
}

void ReadConfirmer::observe_progress() {
  const std::uint64_t round = consensus_.get_core().find_primary_role()->confirmed_round;
  CHECK(round <= started_round_, "round={} was confirmed before started_round={}", round,
        started_round_);
  if (std::exchange(confirmed_round_, round) < round) round_confirmed_[round % 2].notify_all();
}

void ReadConfirmer::stop() {
  is_stopped_ = true;
  for (Condition& condition : round_confirmed_) condition.notify_all();
}

Task<> ReadConfirmer::run_loop() {
  Runtime& runtime = context_.runtime;
  while (true) {
    while (requested_round_ == started_round_) co_await round_requested_.wait();
    const MonotonicTime release_time = group_commit_.get_next_release_time();
    if (!is_next_round_urgent_ && !runtime.get_pacer().is_paced() &&
        runtime.get_monotonic_time() < release_time) {
      co_await urgency_raised_.wait(release_time);
    }
    co_await wait_for_end_of_turn(runtime);
    if (is_stopped_) co_return;
    is_next_round_urgent_ = false;
    const std::uint64_t round = ++started_round_;
    consensus_.run_step([](Core& core) {
      core.start_round();
      core.request_confirmation(false);
    });
    // After that, the regular heartbeats repeat the round.
    MonotonicTime late_time = runtime.get_deadline_after(group_commit_.get_late_delay());
    while (!is_stopped_ && !is_confirmed(round)) {
      if (co_await wait_for_round(round, late_time) || is_stopped_) continue;
      late_time = no_deadline;
      consensus_.run_step([](Core& core) { core.request_confirmation(true); });
    }
  }
}

}  // namespace waybill::replication
