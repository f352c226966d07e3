#include "replication/shipping/lag_tracker.h"

#include <algorithm>

#include "replication/protocol.h"

namespace waybill::replication {
namespace {

// Dropping a sample only overestimates the lag.
constexpr std::size_t max_sample_count = 4096;

}  // namespace

LagTracker::LagTracker(MemberContext& context, Consensus& consensus, Applier& applier)
    : context_(context),
      consensus_(consensus),
      applier_(applier),
      start_time_(context.runtime.get_monotonic_time()),
      request_finished_(context.runtime),
      tasks_(context.runtime, WorkClass::point) {}

void LagTracker::add_sample(const LagSample& sample) {
  drop_applied_samples();
  if (unapplied_samples_.size() == max_sample_count) unapplied_samples_.pop_back();
  const auto next = std::ranges::upper_bound(unapplied_samples_, sample.commit_index, {},
                                             &LagSample::commit_index);
  const Duration age = context_.runtime.get_monotonic_time() - sample.request_time;
  unapplied_samples_.insert(next, {sample, context_.runtime.get_wall_time() - age});
}

void LagTracker::drop_applied_samples() {
  while (!unapplied_samples_.empty() &&
         unapplied_samples_.front().commit_index <= context_.applied_position.index) {
    const Sample& sample = unapplied_samples_.front();
    if (sample.request_time >= current_time_) {
      current_time_ = sample.request_time;
      current_wall_time_ = sample.wall_time;
    }
    current_hybrid_time_ = std::max(current_hybrid_time_, sample.hybrid_time);
    unapplied_samples_.pop_front();
  }
}

std::optional<Duration> LagTracker::measure_lag() {
  drop_applied_samples();
  if (!current_time_) return std::nullopt;
  return context_.runtime.get_monotonic_time() - *current_time_;
}

Duration LagTracker::measure_hybrid_lag() {
  drop_applied_samples();
  const std::int64_t seconds = get_seconds(context_.runtime.get_hybrid_clock().get_time());
  // Hybrid times have a resolution of one second.
  return std::max<std::int64_t>(seconds - get_seconds(current_hybrid_time_) - 1, 0) * 1s;
}

bool LagTracker::has_applied_commits() const {
  const Follower* follower = consensus_.get_core().find_follower_role();
  return follower != nullptr && follower->is_primary_alive && !context_.is_rebuilding &&
         context_.applied_position.index >= follower->primary_commit_index;
}

bool LagTracker::is_behind() {
  return !has_applied_commits() &&
         measure_lag().value_or(Duration::max()) > context_.options.max_follower_lag;
}

Duration LagTracker::estimate_lag() {
  if (has_applied_commits()) return Duration::zero();
  return measure_lag().value_or(context_.runtime.get_monotonic_time() - start_time_);
}

Task<Status> LagTracker::catch_up(HybridTime time, MonotonicTime deadline) {
  requested_time_ = std::max(requested_time_, time);
  const std::uint64_t request_count = required_request_count_ = started_request_count_ + 1;
  if (tasks_.get_task_count() == 0) tasks_.spawn(run_requests());
  while (finished_request_count_ < request_count) {
    const bool is_notified = co_await request_finished_.wait(deadline);
    if (!is_notified)
      co_return make_error(ErrorCode::timeout, "the primary did not answer in time");
  }
  if (!last_result_.ok()) co_return last_result_.error();
  co_return co_await applier_.wait_until_applied(*last_result_, deadline);
}

void LagTracker::refresh_lag() {
  if (tasks_.get_task_count() > 0) return;
  required_request_count_ = started_request_count_ + 1;
  tasks_.spawn(run_requests());
}

Task<> LagTracker::run_requests() {
  while (started_request_count_ < required_request_count_) {
    ++started_request_count_;
    last_result_ = co_await request_commit_index();
    ++finished_request_count_;
    request_finished_.notify_all();
  }
}

Task<Result<LogIndex>> LagTracker::request_commit_index() {
  const Follower* follower = consensus_.get_core().find_follower_role();
  if (follower == nullptr || !follower->is_primary_alive) {
    co_return make_error(ErrorCode::unavailable, "no primary is known");
  }
  const rpc::Peer peer{follower->primary_name, follower->primary_address};
  const Term term = consensus_.get_core().get_term();
  CommitRequest request;
  request.set_term(to_underlying(term));
  request.set_time(to_underlying(requested_time_));
  const MonotonicTime request_time = context_.runtime.get_monotonic_time();
  CO_ASSIGN_OR_RETURN(const IndexReply reply,
                      co_await consensus_.get_control_client().call(
                          get_commit_index_method, peer, request,
                          request_time + 2 * context_.options.election_timeout));
  add_sample({request_time, HybridTime{reply.hybrid_time()}, reply.index()});
  consensus_.run_step([&](Core& core) { core.handle_commit_index(term, reply.index()); });
  co_return reply.index();
}

}  // namespace waybill::replication
