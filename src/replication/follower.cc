#include "replication/follower.h"

#include <algorithm>

namespace waybill::replication {
namespace {

// The wait for a session's first reply doubles this many times, for large entries on slow links.
constexpr int max_backoff_exponent = 5;

}  // namespace

Follower::Follower(ReplicaState& state, Freshness& freshness, Rebuild& rebuild, rpc::Peer primary)
    : state_(state),
      freshness_(freshness),
      rebuild_(rebuild),
      primary_(std::move(primary)),
      announced_(state.runtime),
      tasks_(state.runtime) {
  tasks_.spawn(run_sessions());
  tasks_.spawn(run_recoveries());
}

Task<> Follower::run_sessions() {
  Runtime& runtime = state_.runtime;
  const Duration heartbeat_interval = state_.options.get_heartbeat_interval();
  // Every pull acknowledges the term.
  co_await state_.ballot.wait_until_durable();
  while (true) {
    const std::uint64_t session_id = ++state_.pull_session_id;
    const int exponent = std::min(unanswered_session_count_++, max_backoff_exponent);
    const MonotonicTime start_time = runtime.get_monotonic_time();
    reply_deadline_ = start_time + std::max((2 << exponent) * heartbeat_interval,
                                            state_.election_timeout.get_duration() / 2);
    has_failed_ = false;
    {
      TaskGroup session_tasks(runtime);
      session_tasks.spawn_inline(run_pulls(session_tasks, session_id, true));
      while (state_.pull_session_id == session_id &&
             runtime.get_monotonic_time() < reply_deadline_) {
        co_await state_.pull_session_ended.wait(reply_deadline_);
      }
    }
    if (has_failed_)
      co_await announced_.wait(start_time + (1 << exponent) * heartbeat_interval / 2);
  }
}

Task<> Follower::run_pulls(TaskGroup& session_tasks, std::uint64_t session_id, bool is_first) {
  const Options& options = state_.options;
  while (state_.pull_session_id == session_id) {
    // The other pulls of the window are answered first, one per heartbeat.
    const Duration pull_timeout =
        (options.pull_window + 1) *
        std::max(options.idle_heartbeat_interval, state_.election_timeout.get_duration());
    const PullRequest request = make_request(is_first);
    const MonotonicTime request_time = state_.runtime.get_monotonic_time();
    const Result<PullReply> reply = co_await state_.client.call(
        pull_method, primary_, request, std::max(request_time + pull_timeout, reply_deadline_));
    if (state_.pull_session_id != session_id) co_return;
    if (!reply.ok()) {
      handle_pull_error(reply.error());
      co_return;
    }
    record_heartbeat(*reply);
    if (reply->is_log_trimmed()) {
      rebuild_.start(primary_);
    } else if (!append_records(*reply)) {
      WAYBILL_PROBE(state_.runtime, "pull_reply_out_of_order");
      state_.restart_pulls();
    } else if (reply->is_commit_current() && !state_.ballot.is_recovering()) {
      freshness_.add_sample(
          {request_time, HybridTime{reply->hybrid_time()}, reply->commit_index()});
    }
    if (std::exchange(is_first, false)) {
      for (std::uint32_t count = 1; count < options.pull_window; ++count) {
        session_tasks.spawn(run_pulls(session_tasks, session_id, false));
      }
    }
    // Entries from before this session are acknowledged as soon as they are durable, too.
    if (!reply->records().empty() || request.term_ends_size() > 0) co_await wait_for_sync();
  }
}

// A slow disk delays a pull by at most one heartbeat, so that it does not cause an election.
Task<> Follower::wait_for_sync() {
  const LogIndex index = state_.contact.matched_index;
  const MonotonicTime deadline =
      state_.runtime.get_deadline_after(state_.options.get_heartbeat_interval());
  bool is_notified = true;
  while (is_notified && state_.get_pull_log().get_durable_index() < index) {
    is_notified = co_await state_.log_synced.wait(deadline);
  }
}

LogIndex Follower::get_acknowledged_index() const {
  if (state_.staging_log) return 0;
  return std::min(state_.contact.matched_index, state_.log->get_durable_index());
}

PullRequest Follower::make_request(bool starts_session) const {
  const Log& log = state_.get_pull_log();
  PullRequest request;
  request.set_member_name(state_.name);
  request.set_term(to_underlying(state_.get_term()));
  request.set_process_id(state_.process_id);
  request.set_session_id(state_.pull_session_id);
  request.set_durable_index(get_acknowledged_index());
  request.set_is_recovering(state_.ballot.is_recovering());
  request.set_disk_epoch(state_.ballot.get_disk_epoch());
  request.set_is_saturated(log.get_cache().get_bytes_after(log.get_durable_index()) >=
                           state_.options.max_pending_bytes);
  request.set_election_backoff_ns(state_.election_timeout.get_remaining_backoff().count());
  if (primary_send_time_ns_) {
    request.set_round(round_);
    request.set_send_time_ns(*primary_send_time_ns_);
  }
  if (starts_session) {
    for (const EntryId& id : log.get_outline().get_term_ends()) {
      TermEnd& end = *request.add_term_ends();
      end.set_index(id.index);
      end.set_term(to_underlying(id.term));
    }
  }
  return request;
}

void Follower::record_heartbeat(const PullReply& reply) {
  const Options& options = state_.options;
  const MonotonicTime now = state_.runtime.get_monotonic_time();
  const Duration interval(reply.heartbeat_interval_ns());
  ElectionTimeout& timeout = state_.election_timeout;
  timeout.adopt_backoff(Duration(reply.election_backoff_ns()));
  if (!state_.is_primary_idle) timeout.record_silence(now - state_.contact_time);
  const MonotonicTime reply_deadline = now + interval + timeout.get_duration() / 2;
  // The deadlines come closer when an idle set becomes active.
  if (reply_deadline < reply_deadline_) state_.pull_session_ended.notify_all();
  if (state_.primary_name.empty()) {
    state_.primary_name = primary_.name;
    state_.role_changed.notify_all();
  }
  reply_deadline_ = reply_deadline;
  state_.record_contact(interval - options.get_heartbeat_interval());
  unanswered_session_count_ = 0;
  round_ = std::max(round_, reply.round());
  primary_send_time_ns_ = std::max(primary_send_time_ns_, std::optional(reply.send_time_ns()));
}

bool Follower::append_records(const PullReply& reply) {
  Log& log = state_.get_pull_log();
  const LogOutline& outline = log.get_outline();
  // Entries before the base are committed, so they equal the primary's.
  LogIndex index = reply.previous_index();
  if (index > outline.get_base_index() && !outline.contains({index, Term{reply.previous_term()}})) {
    return false;
  }
  bool affects_members = false;
  RecordReader reader(reply.records(), 0, network_salt, index + 1);
  while (const std::optional<Record> record = reader.read_record()) {
    index = record->position.index;
    if (index < outline.get_base_index() || outline.contains(to_entry_id(record->position)))
      continue;
    const bool is_conflict = index <= log.get_last_index();
    if (index <= std::max(outline.get_base_index(), state_.staging_log ? 0 : state_.commit_index)) {
      state_.runtime.stop_on_fatal_error(fmt::format(
          "the log of primary {} lacks the committed entry {}, which trust-disk can cause; start "
          "this member with an empty data directory to adopt the primary's history",
          primary_.name, index));
      return false;
    }
    if (is_conflict) WAYBILL_PROBE(state_.runtime, "divergent_entries_truncated");
    affects_members |= is_conflict || record->kind == EntryKind::membership;
    log.append_entry(record->to_entry());
  }
  if (affects_members) {
    state_.ballot.set_durable_entry(state_.log->get_durable_id());
    state_.refresh_members();
  }
  if (log.get_durable_index() < log.get_last_index()) log.request_sync();
  state_.contact.matched_index = std::max(state_.contact.matched_index, index);
  state_.observe_primary_commit(reply.commit_index());
  return reader.get_end_offset() == reply.records().size();
}

void Follower::handle_pull_error(const Error& error) {
  WAYBILL_LOG(state_.runtime, debug, "pull_failed", "{}", error.to_string());
  has_failed_ = true;
  if (error.code != ErrorCode::cancelled) state_.suspect_primary();
  if (error.code == ErrorCode::not_primary) state_.forget_primary();
  // A refused connection is no delay: the primary's process has ended.
  const MonotonicTime now = state_.runtime.get_monotonic_time();
  if (error.code == ErrorCode::unavailable && !error.outcome_unknown &&
      now < state_.contact_deadline && primary_send_time_ns_) {
    WAYBILL_PROBE(state_.runtime, "refused_connection_shortened_election_timeout");
    state_.contact_deadline = now;
    state_.role_changed.notify_all();
  }
  state_.restart_pulls();
}

Task<> Follower::run_recoveries() {
  while (true) {
    while (!state_.ballot.is_recovering()) co_await state_.role_changed.wait();
    co_await run_recovery();
  }
}

Task<> Follower::run_recovery() {
  Runtime& runtime = state_.runtime;
  const Options& options = state_.options;
  RecoveryRequest request;
  request.set_member_name(state_.name);
  request.set_term(to_underlying(state_.get_term()));
  request.set_process_id(state_.process_id);
  request.set_disk_epoch(state_.ballot.get_disk_epoch());
  std::optional<RecoveryReply> admission;
  while (!admission) {
    if (!state_.ballot.is_recovering()) co_return;
    const MonotonicTime retry_time = runtime.get_deadline_after(options.election_timeout);
    // The answer takes two round trips.
    const MonotonicTime deadline =
        runtime.get_deadline_after(3 * state_.election_timeout.get_duration());
    const Result<RecoveryReply> reply =
        co_await state_.client.call(get_recovery_index_method, primary_, request, deadline);
    if (reply.ok()) {
      admission = *reply;
    } else {
      co_await sleep_until(runtime, retry_time);
    }
  }

  // This member may have voted in this term before it lost its disk.
  if (state_.ballot.get_voted_name().empty())
    state_.ballot.set_vote(state_.get_term(), primary_.name);
  co_await state_.ballot.wait_until_durable();
  // The log may need no further sync: a reply can show that it already matches.
  while (get_acknowledged_index() < admission->index()) {
    co_await state_.log_synced.wait(runtime.get_deadline_after(options.get_heartbeat_interval()));
  }
  if (!state_.ballot.is_recovering() || state_.ballot.get_disk_epoch() != admission->disk_epoch()) {
    co_return;
  }
  WAYBILL_PROBE(runtime, "recovered_from_primary");
  WAYBILL_LOG(runtime, info, "recovery_finished", "holds the log of {} through index {}",
              primary_.name, admission->index());
  state_.ballot.end_recovery();
  state_.restart_pulls();
}

}  // namespace waybill::replication
