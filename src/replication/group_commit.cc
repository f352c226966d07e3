#include "replication/group_commit.h"

namespace waybill::replication {
namespace {

constexpr int delayed_batches_per_overlap = 4;

}  // namespace

GroupCommit::GroupCommit(ReplicaState& state, std::function<void()> handle_release)
    : state_(state),
      handle_release_(std::move(handle_release)),
      released_index_(state.log->get_last_index()),
      batch_changed_(state.runtime) {}

void GroupCommit::schedule_release(bool is_urgent) {
  is_urgent_ |= is_urgent;
  if (!is_urgent && state_.log->get_last_index() > state_.commit_index + 1) {
    remaining_delayed_batches_ = delayed_batches_per_overlap;
  }
  if (count_waiting_entries() == 1 || is_batch_complete()) batch_changed_.notify_all();
}

bool GroupCommit::is_batch_complete() const {
  return is_urgent_ || remaining_delayed_batches_ == 0 ||
         count_waiting_entries() >= state_.options.group_commit_entries ||
         state_.log->get_cache().get_bytes_after(released_index_) >= state_.options.max_pull_bytes;
}

Task<> GroupCommit::run_loop() {
  Runtime& runtime = state_.runtime;
  while (true) {
    while (count_waiting_entries() == 0) co_await batch_changed_.wait();
    const MonotonicTime due_time = release_time_ + state_.options.group_commit_interval;
    while (!is_batch_complete() && runtime.get_monotonic_time() < due_time) {
      co_await batch_changed_.wait(due_time);
    }
    co_await wait_for_end_of_turn(runtime);
    if (state_.role != Role::primary) co_return;

    released_index_ = state_.log->get_last_index();
    release_time_ = runtime.get_monotonic_time();
    is_urgent_ = false;
    if (remaining_delayed_batches_ > 0) --remaining_delayed_batches_;
    handle_release_();
  }
}

}  // namespace waybill::replication
