#include "replication/primary.h"

#include <algorithm>

namespace waybill::replication {

Primary::Primary(ReplicaState& state, Applier& applier, const UnanimousVotes& unanimous_votes,
                 std::function<void(Term)> handle_term)
    : state_(state),
      applier_(applier),
      handle_term_(std::move(handle_term)),
      term_(state.get_term()),
      first_index_(state.log->get_last_index() + 1),
      group_commit_(state,
                    [this] {
                      last_request_time_ = state_.runtime.get_monotonic_time();
                      state_.log->request_sync();
                      wake_pulls();
                    }),
      last_request_time_(state.runtime.get_monotonic_time()),
      round_confirmed_(state.runtime),
      progress_changed_(state.runtime),
      tasks_(state.runtime) {
  append_entry(EntryKind::membership, encode_first_membership(state.runtime, state.members), true);
  for (const auto& [name, process_id] : unanimous_votes) {
    find_follower(name)->unanimous_process_id = process_id;
  }
  tasks_.spawn(group_commit_.run_loop());
  tasks_.spawn(supervise_followers());
}

void Primary::surrender_lease() {
  is_lease_surrendered_ = true;
  lease_deadline_ = MonotonicTime::min();
  for (const FollowerPointer& follower : followers_) follower->lease_deadline = lease_deadline_;
}

void Primary::deactivate() {
  is_active_ = is_serving_ = false;
  state_.role = Role::follower;
  state_.primary_name.clear();
  state_.role_changed.notify_all();
  lease_deadline_ = MonotonicTime::min();
  wake_pulls();
  round_confirmed_.notify_all();
  progress_changed_.notify_all();
  applier_.wake_waiters();
}

void Primary::depose() {
  state_.election_timeout.record_deposition(find_quorum_value(
      followers_, state_.runtime.get_monotonic_time(), &FollowerProgress::confirmed_time));
  deactivate();
}

Error Primary::make_inactive_error() const {
  return state_.make_refusal(ErrorCode::not_primary,
                             fmt::format("is no longer the primary of term {}", term_));
}

LogPosition Primary::append_entry(EntryKind kind, std::string payload, bool is_urgent) {
  CHECK(is_active_);
  Runtime& runtime = state_.runtime;
  const LogPosition position{state_.log->get_last_index() + 1, term_,
                             runtime.generate_hybrid_time()};
  state_.log->append_entry({position, kind, std::move(payload)});
  if (kind == EntryKind::membership) update_followers();
  group_commit_.schedule_release(is_urgent);
  return position;
}

bool Primary::has_capacity() const {
  const LogIndex settled_index =
      std::min(state_.applied_position.index, state_.log->get_durable_index());
  return state_.log->get_cache().get_bytes_after(settled_index) < state_.options.max_pending_bytes;
}

Task<Status> Primary::wait_for_capacity(MonotonicTime deadline) {
  while (is_active_ && !has_capacity()) {
    bool is_notified = false;
    if (state_.applied_position.index < state_.log->get_durable_index()) {
      is_notified = co_await applier_.wait_for_index(state_.applied_position.index + 1, deadline);
    } else {
      is_notified = co_await progress_changed_.wait(deadline);
    }
    if (!is_notified) {
      co_return make_error(ErrorCode::overloaded, "{} has more than {} bytes of pending writes",
                           state_.name, state_.options.max_pending_bytes);
    }
  }
  if (!is_serving_) co_return make_inactive_error();
  co_return Status();
}

Task<Status> Primary::wait_for_commit(LogIndex index, MonotonicTime deadline) {
  bool is_notified = true;
  while (is_active_ && is_notified && state_.applied_position.index < index) {
    is_notified = co_await applier_.wait_for_index(index, deadline);
  }
  // After the role has ended, another term's entry may have been applied at that index.
  if (state_.applied_position.index >= index &&
      (is_active_ || state_.log->get_outline().contains({index, term_}))) {
    co_return Status();
  }
  Error error =
      is_active_ ? make_error(ErrorCode::timeout, "{} did not commit index {} before the deadline",
                              state_.name, index)
                 : make_inactive_error();
  error.outcome_unknown = true;
  co_return error;
}

void Primary::advance_commit() {
  if (!is_active_) return;
  const LogIndex index = find_quorum_value(followers_, state_.log->get_durable_index(),
                                           &FollowerProgress::durable_index);
  // An entry of an earlier term can be replaced even when a majority holds it.
  if (index >= first_index_) state_.advance_commit_index(index);
  group_commit_.observe_progress();
  progress_changed_.notify_all();
}

bool Primary::has_lease() {
  last_request_time_ = state_.runtime.get_monotonic_time();
  return last_request_time_ < lease_deadline_;
}

Task<Status> Primary::confirm_with_quorum(MonotonicTime deadline) {
  last_request_time_ = state_.runtime.get_monotonic_time();
  if (std::exchange(is_round_sent_, false)) {
    ++round_;
    wake_pulls();
  }
  const std::uint64_t round = round_;
  while (is_active_ &&
         find_quorum_value(followers_, round, &FollowerProgress::confirmed_round) < round) {
    const bool is_notified = co_await round_confirmed_.wait(deadline);
    if (!is_notified) {
      co_return make_error(ErrorCode::timeout, "no quorum confirmed {} as primary in time",
                           state_.name);
    }
  }
  if (!is_active_) co_return make_inactive_error();
  co_return Status();
}

Task<Status> Primary::confirm_leadership(MonotonicTime deadline) {
  if (has_lease()) co_return Status();
  WAYBILL_PROBE(state_.runtime, "expired_lease_replaced_by_quorum");
  co_return co_await confirm_with_quorum(deadline);
}

Task<Result<LogIndex>> Primary::commit_through_time(HybridTime time, MonotonicTime deadline) {
  if (!is_serving_) co_return make_inactive_error();
  if (state_.log->get_last_position().time < time) {
    WAYBILL_PROBE(state_.runtime, "idle_log_advanced");
    state_.runtime.get_hybrid_clock().observe_time(time);
    append_entry(EntryKind::no_op, {}, false);
  }
  if (state_.applied_position.time < time) {
    CO_RETURN_IF_ERROR(co_await wait_for_commit(state_.log->get_last_index(), deadline));
  }
  const LogIndex applied_index = state_.applied_position.index;
  CO_RETURN_IF_ERROR(co_await confirm_leadership(deadline));
  co_return applied_index;
}

Task<Result<LogIndex>> Primary::find_recovery_index(const RecoveryRequest& request,
                                                    MonotonicTime deadline) {
  const FollowerPointer follower = find_follower(request.member_name());
  // The election compared this log with that of every voter, after that process had started.
  if (follower && follower->unanimous_process_id == request.process_id()) co_return first_index_;
  // The requester is recovering, so it is not part of this quorum. The last index, unlike the
  // commit index, covers an acknowledgement of its earlier process that is still in flight.
  CO_RETURN_IF_ERROR(co_await confirm_with_quorum(deadline));
  co_return state_.log->get_last_index();
}

FollowerPointer Primary::find_follower(const std::string& member_name) const {
  const auto found = std::ranges::find_if(
      followers_, [&](const auto& follower) { return follower->peer.name == member_name; });
  return found == followers_.end() ? nullptr : *found;
}

void Primary::update_followers() {
  state_.refresh_members();
  std::vector<FollowerPointer> followers;
  for (const Member& member : state_.members.members()) {
    if (member.name() == state_.name) continue;
    FollowerPointer follower = find_follower(member.name());
    if (!follower) {
      follower = std::make_shared<FollowerProgress>(state_.runtime, to_peer(member));
      const MonotonicTime now = state_.runtime.get_monotonic_time();
      follower->pull_deadline = follower->confirmed_time = now;
      follower->support_deadline = now + 2 * state_.election_timeout.get_duration();
    }
    follower->is_voter = !member.is_learner();
    followers.push_back(std::move(follower));
  }
  // A removed member never receives its removal, so its log cannot outrank those of the voters.
  for (const FollowerPointer& follower : followers_) {
    follower->is_removed = find_member(state_.members, follower->peer.name) == nullptr;
  }
  wake_pulls();
  followers_ = std::move(followers);
  fastest_follower_ = nullptr;
  lease_deadline_ = find_quorum_value(followers_, no_deadline, &FollowerProgress::lease_deadline);
  round_confirmed_.notify_all();
}

void Primary::wake_pulls() {
  for (const FollowerPointer& follower : followers_) follower->reply_due.notify_all();
}

Duration Primary::choose_heartbeat_interval(MonotonicTime now) const {
  const Options& options = state_.options;
  const bool is_idle = now - last_request_time_ > options.idle_heartbeat_interval &&
                       state_.applied_position.index == state_.log->get_last_index();
  return std::max(options.get_heartbeat_interval(),
                  is_idle ? options.idle_heartbeat_interval : Duration::zero());
}

Task<> Primary::supervise_followers() {
  while (is_active_) {
    const MonotonicTime now = state_.runtime.get_monotonic_time();
    if (find_quorum_value(followers_, no_deadline, &FollowerProgress::support_deadline) < now) {
      WAYBILL_PROBE(state_.runtime, "primary_lost_quorum");
      WAYBILL_LOG(state_.runtime, warning, "quorum_lost", "term={}", term_);
      depose();
      co_return;
    }
    for (const FollowerPointer& follower : followers_) {
      if (follower->pull_deadline <= now) announce_to(follower->peer.name);
    }
    co_await sleep_for(state_.runtime, choose_heartbeat_interval(now));
  }
}

void Primary::announce_to(const std::string& member_name) {
  FollowerPointer follower = find_follower(member_name);
  if (!is_active_ || !follower || std::exchange(follower->is_announcing, true)) return;
  tasks_.spawn(send_announcement(std::move(follower)));
}

Task<> Primary::send_announcement(FollowerPointer follower) {
  Announcement announcement;
  announcement.set_primary_name(state_.name);
  announcement.set_primary_address(find_member(state_.members, state_.name)->address());
  announcement.set_term(to_underlying(term_));
  announcement.set_election_backoff_ns(state_.election_timeout.get_remaining_backoff().count());
  const MonotonicTime deadline =
      state_.runtime.get_deadline_after(state_.election_timeout.get_duration() / 2);
  const Result<TermMessage> reply =
      co_await state_.client.call(announce_method, follower->peer, announcement, deadline);
  follower->is_announcing = false;
  if (reply.ok()) handle_term_(Term{reply->term()});
}

}  // namespace waybill::replication
