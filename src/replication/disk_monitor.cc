#include "replication/disk_monitor.h"

#include "replication/administration.h"

namespace waybill::replication {
namespace {

// A new primary, or one whose transfer failed, serves for this many slow_disk_timeouts before it
// tries one. That bounds the rate of elections when several disks are intermittently slow.
constexpr int timeouts_between_transfers = 25;
// The followers must commit this many times during the timeout. Otherwise their disks may be as
// slow as the primary's, and a transfer would only add an election.
constexpr int min_commits_per_timeout = 5;

// Returns false if the role ends first.
Task<bool> wait_for_slow_sync(ReplicaState& state, const Primary& primary) {
  while (primary.is_active()) {
    const LogIndex commit_index = state.commit_index;
    if (state.log->get_durable_index() >= commit_index) {
      co_await state.commit_advanced.wait();
      continue;
    }
    const MonotonicTime deadline =
        state.runtime.get_deadline_after(state.options.slow_disk_timeout);
    int commit_count = 0;
    while (state.runtime.get_monotonic_time() < deadline) {
      const bool is_notified = co_await state.commit_advanced.wait(deadline);
      if (is_notified) ++commit_count;
    }
    if (commit_count >= min_commits_per_timeout && primary.is_serving() &&
        state.log->get_durable_index() < commit_index) {
      co_return true;
    }
  }
  co_return false;
}

}  // namespace

Task<> run_disk_monitor(ReplicaState& state, std::shared_ptr<Primary> primary) {
  const Duration timeout = state.options.slow_disk_timeout;
  while (timeout > Duration::zero() && primary->is_active()) {
    co_await sleep_for(state.runtime, timeouts_between_transfers * timeout);
    const bool is_slow = co_await wait_for_slow_sync(state, *primary);
    if (!is_slow) co_return;
    WAYBILL_PROBE(state.runtime, "slow_disk_caused_transfer");
    WAYBILL_LOG(state.runtime, warning, "slow_disk",
                "a committed entry is not synced after {} ms; transferring the leadership",
                to_milliseconds(timeout));
    state.slow_disk_deadline = state.runtime.get_deadline_after(state.options.slow_disk_penalty);
    const Status status = co_await transfer_leadership(state, primary, no_deadline);
    if (!status.ok()) {
      WAYBILL_LOG(state.runtime, warning, "transfer_failed", "{}", status.error().message);
    }
  }
}

}  // namespace waybill::replication
