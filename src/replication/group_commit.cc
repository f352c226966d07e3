#include "replication/group_commit.h"

namespace waybill::replication {
namespace {

constexpr int delayed_batches_per_overlap = 4;
// Keeps the share of batches that wait for a slow member well below one percent.
constexpr int undeferred_batches_per_suspension = 200;
// Beyond this size, a larger batch saves nothing.
constexpr std::uint64_t max_deferred_bytes = 512 * kibibyte;

}  // namespace

GroupCommit::GroupCommit(ReplicaState& state, std::function<void()> handle_release)
    : state_(state),
      handle_release_(std::move(handle_release)),
      released_{state.log->get_last_index()},
      deferred_(released_),
      batch_changed_(state.runtime) {}

void GroupCommit::schedule_release(bool is_urgent) {
  is_urgent_ |= is_urgent;
  if (!is_urgent && state_.log->get_last_index() > state_.commit_index + 1) {
    remaining_delayed_batches_ = delayed_batches_per_overlap;
  }
  if (is_urgent && count_waiting_entries() == 0) suspend_deferral();
  if (count_waiting_entries() == 1 || is_batch_complete()) batch_changed_.notify_all();
}

void GroupCommit::suspend_deferral() {
  remaining_undeferred_batches_ = undeferred_batches_per_suspension;
  if (std::exchange(deferred_, released_).index != released_.index) handle_release_();
}

bool GroupCommit::is_batch_complete() const {
  return is_urgent_ || remaining_delayed_batches_ == 0 ||
         count_waiting_entries() >= state_.options.group_commit_entries ||
         state_.log->get_cache().get_bytes_after(released_.index) >= state_.options.max_pull_bytes;
}

bool GroupCommit::should_defer() const {
  return !is_urgent_ && remaining_delayed_batches_ > 0 && remaining_undeferred_batches_ == 0 &&
         released_.time < deferred_.time + state_.options.deferred_follower_interval &&
         state_.log->get_cache().get_bytes_after(deferred_.index) < max_deferred_bytes;
}

void GroupCommit::check_commit_latency() {
  if (state_.commit_index >= watched_.index) watched_ = released_;
  if (state_.commit_index < watched_.index &&
      state_.runtime.get_monotonic_time() >= watched_.time + state_.options.group_commit_interval) {
    suspend_deferral();
  }
}

void GroupCommit::release_batch() {
  check_commit_latency();
  released_ = {state_.log->get_last_index(), state_.runtime.get_monotonic_time()};
  if (should_defer()) {
    WAYBILL_PROBE(state_.runtime, "follower_deferred");
  } else {
    deferred_ = released_;
  }
  is_urgent_ = false;
  if (remaining_delayed_batches_ > 0) --remaining_delayed_batches_;
  if (remaining_undeferred_batches_ > 0) --remaining_undeferred_batches_;
  handle_release_();
}

Task<> GroupCommit::run_loop() {
  Runtime& runtime = state_.runtime;
  while (true) {
    const MonotonicTime due_time = released_.time + state_.options.group_commit_interval;
    while (count_waiting_entries() == 0) {
      // The last batch may need the deferred follower, and no further batch would notice.
      const bool is_at_risk =
          deferred_.index < released_.index && state_.commit_index < released_.index;
      co_await batch_changed_.wait(is_at_risk ? due_time : no_deadline);
      check_commit_latency();
    }
    while (!is_batch_complete() && runtime.get_monotonic_time() < due_time) {
      co_await batch_changed_.wait(due_time);
    }
    co_await wait_for_end_of_turn(runtime);
    if (state_.role != Role::primary) co_return;
    release_batch();
  }
}

}  // namespace waybill::replication
