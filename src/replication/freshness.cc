#include "replication/freshness.h"

#include <algorithm>

#include "replication/protocol.h"

namespace waybill::replication {
namespace {

// Dropping a sample only overestimates the lag.
constexpr std::size_t max_sample_count = 4096;

}  // namespace

Freshness::Freshness(ReplicaState& state, Applier& applier)
    : state_(state),
      applier_(applier),
      start_time_(state.runtime.get_monotonic_time()),
      request_finished_(state.runtime),
      tasks_(state.runtime) {}

void Freshness::add_sample(const Sample& sample) {
  drop_applied_samples();
  if (unapplied_samples_.size() == max_sample_count) unapplied_samples_.pop_back();
  const auto next =
      std::ranges::upper_bound(unapplied_samples_, sample.commit_index, {}, &Sample::commit_index);
  unapplied_samples_.insert(next, sample);
}

void Freshness::drop_applied_samples() {
  while (!unapplied_samples_.empty() &&
         unapplied_samples_.front().commit_index <= state_.applied_position.index) {
    current_time_ = std::max(current_time_, std::optional(unapplied_samples_.front().request_time));
    current_hybrid_time_ = std::max(current_hybrid_time_, unapplied_samples_.front().hybrid_time);
    unapplied_samples_.pop_front();
  }
}

std::optional<Duration> Freshness::measure_lag() {
  drop_applied_samples();
  if (!current_time_) return std::nullopt;
  return state_.runtime.get_monotonic_time() - *current_time_;
}

Duration Freshness::measure_hybrid_lag() {
  drop_applied_samples();
  const std::int64_t seconds = get_seconds(state_.runtime.get_hybrid_clock().get_time());
  // Hybrid times have a resolution of one second.
  return std::max<std::int64_t>(seconds - get_seconds(current_hybrid_time_) - 1, 0) * 1s;
}

Duration Freshness::estimate_lag() {
  const bool is_current = !state_.primary_name.empty() && !state_.is_rebuilding &&
                          state_.applied_position.index >= state_.contact.commit_index;
  if (is_current) return Duration::zero();
  return measure_lag().value_or(state_.runtime.get_monotonic_time() - start_time_);
}

Task<Status> Freshness::catch_up(HybridTime time, MonotonicTime deadline) {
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

Task<> Freshness::run_requests() {
  while (started_request_count_ < required_request_count_) {
    ++started_request_count_;
    last_result_ = co_await request_commit_index();
    ++finished_request_count_;
    request_finished_.notify_all();
  }
}

Task<Result<LogIndex>> Freshness::request_commit_index() {
  const Member* primary = find_member(state_.members, state_.primary_name);
  if (primary == nullptr) co_return make_error(ErrorCode::unavailable, "no primary is known");
  const rpc::Peer peer = to_peer(*primary);
  const Term term = state_.get_term();
  CommitRequest request;
  request.set_term(to_underlying(term));
  request.set_time(to_underlying(requested_time_));
  const MonotonicTime request_time = state_.runtime.get_monotonic_time();
  CO_ASSIGN_OR_RETURN(
      const IndexReply reply,
      co_await state_.client.call(get_commit_index_method, peer, request,
                                  request_time + state_.election_timeout.get_duration()));
  add_sample({request_time, HybridTime{reply.hybrid_time()}, reply.index()});
  if (state_.get_term() == term) state_.observe_primary_commit(reply.index());
  co_return reply.index();
}

}  // namespace waybill::replication
