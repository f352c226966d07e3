#include "replication/shipping/group_commit.h"

namespace waybill::replication {
namespace {

constexpr int delayed_batches_per_overlap = 4;
constexpr int undeferred_batches_per_suspension = 200;
// The deferred follower gets at least this many batches at once.
constexpr int min_deferred_batch_count = 4;
// Each commit moves the typical latency by this fraction, so that no outlier can dominate it.
constexpr int latency_step_divisor = 16;
// Beyond this size, a larger batch saves nothing.
constexpr std::uint64_t max_batch_bytes = 512 * kibibyte;

// How often the deferred follower gets entries while batches are `batch_interval` apart.
Duration get_deferral_interval(const Options& options, Duration batch_interval) {
  if (options.deferred_follower_interval == Duration::zero()) return {};
  return std::max(options.deferred_follower_interval, min_deferred_batch_count * batch_interval);
}

}  // namespace

GroupCommit::GroupCommit(MemberContext& context, const Core& core, const Log& log,
                         std::function<void()> handle_release)
    : context_(context),
      core_(core),
      log_(log),
      handle_release_(std::move(handle_release)),
      released_{log.get_last_index()},
      deferred_(released_),
      watched_commit_(released_),
      watched_sync_(released_),
      typical_latency_(context.options.group_commit_interval / 2),
      batch_changed_(context.runtime) {}

void GroupCommit::schedule_release(bool is_urgent) {
  is_urgent_ |= is_urgent;
  if (!is_urgent && log_.get_last_index() > core_.get_commit_index() + 1) {
    remaining_delayed_batches_ = delayed_batches_per_overlap;
  }
  if (is_urgent && count_waiting_entries() == 0) suspend_deferral();
  if (count_waiting_entries() == 1 || is_batch_complete()) batch_changed_.notify_all();
}

void GroupCommit::suspend_deferral() {
  remaining_undeferred_batches_ = undeferred_batches_per_suspension;
  release_to_deferred_follower();
}

void GroupCommit::end_hold(MonotonicTime due_time) {
  --hold_count_;
  if (is_stopped_ || count_waiting_entries() == 0) return;
  is_overdue_ = context_.runtime.get_scheduler().get_recent_time() >= due_time;
  batch_changed_.notify_all();
}

void GroupCommit::release_to_deferred_follower() {
  if (std::exchange(deferred_, released_).index != released_.index) handle_release_();
}

bool GroupCommit::is_batch_complete() const {
  // The writers of a paced loop do not wait for each other, so an earlier batch gains no
  // throughput.
  const bool has_all_entries = count_waiting_entries() >= context_.options.group_commit_entries &&
                               !context_.runtime.get_pacer().is_paced();
  return is_urgent_ || is_overdue_ || remaining_delayed_batches_ == 0 || has_all_entries ||
         log_.get_cache().get_bytes_after(released_.index) >= max_batch_bytes;
}

bool GroupCommit::should_defer() const {
  return !is_urgent_ && remaining_delayed_batches_ > 0 && remaining_undeferred_batches_ == 0 &&
         !is_late(watched_sync_, log_.get_durable_index()) &&
         !is_late(watched_commit_, core_.get_commit_index()) &&
         released_.time <
             deferred_.time + get_deferral_interval(context_.options, get_interval()) &&
         log_.get_cache().get_bytes_after(deferred_.index) < max_batch_bytes;
}

MonotonicTime GroupCommit::get_next_release_time() const {
  if (remaining_delayed_batches_ == 0) return MonotonicTime::min();
  return released_.time + get_interval();
}

Duration GroupCommit::get_interval() const {
  return std::max(context_.options.group_commit_interval,
                  context_.runtime.get_pacer().get_commit_interval());
}

Duration GroupCommit::get_late_delay() const {
  return std::max(context_.options.group_commit_interval, 2 * typical_latency_);
}

MonotonicTime GroupCommit::get_late_time(const Release& batch) const {
  return batch.time + get_late_delay();
}

bool GroupCommit::is_late(const Release& batch, LogIndex reached_index) const {
  return reached_index < batch.index &&
         context_.runtime.get_monotonic_time() >= get_late_time(batch);
}

void GroupCommit::observe_progress() {
  if (log_.get_durable_index() >= watched_sync_.index) watched_sync_ = released_;
  if (core_.get_commit_index() < watched_commit_.index) return;
  if (std::exchange(is_latency_pending_, false)) {
    const Duration latency = context_.runtime.get_monotonic_time() - watched_commit_.time;
    const Duration step = typical_latency_ / latency_step_divisor + 1us;
    typical_latency_ += latency > typical_latency_ ? step : -step;
  }
  watched_commit_ = released_;
  is_latency_pending_ = core_.get_commit_index() < released_.index;
}

MonotonicTime GroupCommit::get_deferral_deadline() const {
  if (deferred_.index == released_.index) return no_deadline;
  // Under continued writes, the next batch ends the deferral before this.
  const Options& options = context_.options;
  const MonotonicTime deadline =
      std::max(deferred_.time + get_deferral_interval(options, get_interval()), released_.time) +
      get_interval();
  if (core_.get_commit_index() >= watched_commit_.index) return deadline;
  return std::min(deadline, get_late_time(watched_commit_));
}

Task<> GroupCommit::wait_for_change(MonotonicTime deadline) {
  co_await batch_changed_.wait(std::min(deadline, get_deferral_deadline()));
  if (!is_stopped_ && context_.runtime.get_monotonic_time() >= get_deferral_deadline()) {
    release_to_deferred_follower();
  }
}

void GroupCommit::release_batch() {
  released_ = {log_.get_last_index(), context_.runtime.get_monotonic_time()};
  observe_progress();
  if (should_defer()) {
    WAYBILL_PROBE(context_.runtime, "follower_deferred");
  } else {
    deferred_ = released_;
  }
  is_urgent_ = is_overdue_ = false;
  if (remaining_delayed_batches_ > 0) --remaining_delayed_batches_;
  if (remaining_undeferred_batches_ > 0) --remaining_undeferred_batches_;
  handle_release_();
}

Task<> GroupCommit::run_loop() {
  Runtime& runtime = context_.runtime;
  while (true) {
    const MonotonicTime due_time = released_.time + get_interval();
    while (!is_stopped_ && count_waiting_entries() == 0) co_await wait_for_change(no_deadline);
    while (!is_stopped_ && !is_batch_complete() &&
           (hold_count_ > 0 || runtime.get_monotonic_time() < due_time)) {
      co_await wait_for_change(hold_count_ > 0 ? no_deadline : due_time);
    }
    co_await wait_for_end_of_turn(runtime);
    if (is_stopped_) co_return;
    release_batch();
  }
}

}  // namespace waybill::replication
