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
                      round_ = std::max(round_, requested_round_);
                      state_.log->request_sync();
                      wake_pulls();
                    }),
      last_request_time_(state.runtime.get_monotonic_time()),
      round_requested_(state.runtime),
      round_confirmed_(state.runtime),
      progress_changed_(state.runtime),
      tasks_(state.runtime) {
  ReplicaSet members = state_.members;
  const Ballot& ballot = state_.ballot;
  set_disk_epoch(members, state_.name, ballot.get_disk_epoch() + (ballot.is_recovering() ? 1 : 0));
  for (const auto& [name, vote] : unanimous_votes) {
    const std::uint64_t disk_epoch = std::max(vote.disk_epoch(), get_disk_epoch(members, name));
    set_disk_epoch(members, name, disk_epoch + (vote.is_recovering() ? 1 : 0));
  }
  append_entry(EntryKind::membership, encode_first_membership(state.runtime, members), true);
  for (const auto& [name, vote] : unanimous_votes) {
    FollowerProgress& follower = *find_follower(name);
    follower.is_witness = !vote.is_recovering();
    if (vote.is_recovering()) {
      follower.admission = {vote.process_id(), get_disk_epoch(members, name), first_index_};
    }
  }
  tasks_.spawn(group_commit_.run_loop());
  tasks_.spawn(run_confirmations());
  tasks_.spawn(supervise_followers());
}

void Primary::deactivate() {
  is_active_ = is_serving_ = false;
  state_.role = Role::follower;
  state_.primary_name.clear();
  state_.role_changed.notify_all();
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
  Ballot& ballot = state_.ballot;
  if (ballot.is_recovering() && is_first_entry_witnessed()) ballot.end_recovery();
  const LogIndex own_index = ballot.is_recovering() ? 0 : state_.log->get_durable_index();
  const LogIndex index = find_quorum_value(followers_, own_index, &FollowerProgress::durable_index);
  // An entry of an earlier term can be replaced even when a majority holds it.
  if (index >= first_index_) state_.advance_commit_index(index);
  group_commit_.observe_progress();
  progress_changed_.notify_all();
}

Task<Status> Primary::confirm_leadership(MonotonicTime deadline) {
  last_request_time_ = state_.runtime.get_monotonic_time();
  const std::uint64_t round = requested_round_ = round_ + 1;
  round_requested_.notify_all();
  while (is_active_ && confirmed_round_ < round) {
    const bool is_notified = co_await round_confirmed_.wait(deadline);
    if (!is_notified) {
      co_return make_error(ErrorCode::timeout, "no quorum confirmed {} as primary in time",
                           state_.name);
    }
  }
  if (!is_active_) co_return make_inactive_error();
  co_return Status();
}

void Primary::update_confirmed_round() {
  const std::uint64_t round =
      find_quorum_value(followers_, round_, &FollowerProgress::confirmed_round);
  if (round <= confirmed_round_) return;
  confirmed_round_ = round;
  round_confirmed_.notify_all();
}

// Keeps one exchange in flight for all waiting reads. While writers overlap, their next batch
// carries it. It involves only the fastest follower, unless its answer is late.
Task<> Primary::run_confirmations() {
  Runtime& runtime = state_.runtime;
  while (is_active_) {
    while (confirmed_round_ >= requested_round_) co_await round_requested_.wait();
    const std::uint64_t round = requested_round_;
    while (round_ < round && runtime.get_monotonic_time() < group_commit_.get_next_release_time()) {
      co_await round_confirmed_.wait(group_commit_.get_next_release_time());
    }
    co_await wait_for_end_of_turn(runtime);
    round_ = std::max(round_, round);
    update_confirmed_round();
    MonotonicTime late_time = runtime.get_deadline_after(group_commit_.get_late_delay());
    bool is_late = fastest_follower_ == nullptr || followers_.size() != 2;
    while (is_active_ && confirmed_round_ < round) {
      for (const FollowerPointer& follower : followers_) {
        if (is_late || follower.get() == fastest_follower_) follower->due_round = round;
        if (follower->due_round > follower->sent_round) follower->reply_due.notify_all();
      }
      is_late = !co_await round_confirmed_.wait(is_late ? no_deadline : late_time);
    }
  }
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

LogIndex Primary::append_disk_epoch(const std::string& member_name, std::uint64_t disk_epoch) {
  ReplicaSet members = state_.members;
  set_disk_epoch(members, member_name, disk_epoch);
  return append_entry(EntryKind::membership, members.SerializeAsString(), true).index;
}

bool Primary::is_first_entry_witnessed() const {
  return state_.log->get_durable_index() >= first_index_ &&
         std::ranges::none_of(followers_, [this](const FollowerPointer& follower) {
           return follower->is_witness && follower->durable_index < first_index_;
         });
}

Task<Result<RecoveryReply>> Primary::admit_member(const RecoveryRequest& request,
                                                  MonotonicTime deadline) {
  const FollowerPointer follower = find_follower(request.member_name());
  if (!follower) {
    co_return make_error(ErrorCode::node_not_found, "{} is not a member of replica set {}",
                         request.member_name(), state_.members.name());
  }
  const std::uint64_t disk_epoch =
      std::max(request.disk_epoch(), get_disk_epoch(state_.members, request.member_name()));
  if (follower->admission.process_id != request.process_id() ||
      follower->admission.disk_epoch != disk_epoch || follower->admission.index == 0) {
    follower->admission = {request.process_id(), disk_epoch + 1,
                           append_disk_epoch(request.member_name(), disk_epoch + 1)};
  }
  RecoveryReply reply;
  reply.set_index(follower->admission.index);
  reply.set_disk_epoch(follower->admission.disk_epoch);
  if (reply.index() != first_index_) {
    // No earlier process of the requester counts from that entry on, so every other voter stores
    // it.
    CO_RETURN_IF_ERROR(co_await wait_for_commit(reply.index(), deadline));
    co_return reply;
  }
  // The election compared this log with that of every voter, after that process had started.
  while (is_active_ && !is_first_entry_witnessed()) {
    if (!co_await progress_changed_.wait(deadline)) {
      co_return make_error(ErrorCode::timeout, "a voter has not stored index {}", first_index_);
    }
  }
  if (!is_active_) co_return make_inactive_error();
  co_return reply;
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
