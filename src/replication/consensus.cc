#include "replication/consensus.h"

#include <algorithm>

#include "replication/administration.h"
#include "replication/disk_monitor.h"
#include "replication/log_trimmer.h"
#include "runtime/executor.h"

namespace waybill::replication {
namespace {

// A member with a slow disk lets the others campaign for this many configured election timeouts.
constexpr int slow_disk_delay_timeouts = 4;
constexpr int failures_before_warning = 8;
constexpr int failures_per_warning = 64;

}  // namespace

Consensus::Consensus(Runtime& runtime, Options options, const rpc::Identity& identity,
                     storage::Store& store, StateMachine& state_machine)
    : state_(runtime, std::move(options), identity, store),
      state_machine_(state_machine),
      applier_(state_, state_machine,
               [this] {
                 if (primary_ && primary_->is_serving()) primary_->deactivate();
               }),
      freshness_(state_, applier_),
      checkpoint_server_(state_),
      rebuild_(state_, applier_),
      repair_(state_, applier_, rebuild_,
              {[this](std::string name) {
                 return transfer_to_follower(state_, primary_, std::move(name));
               },
               [this] { primary_->deactivate(); }}),
      won_elections_(runtime.get_metrics().get_counter("waybill_elections_total",
                                                       "Elections that this process won")),
      tasks_(runtime) {
  state_.handle_log_sync = [this] {
    if (primary_) primary_->advance_commit();
  };
}

Consensus::~Consensus() {
  // Suspended callers may keep these objects alive, but their tasks must end with this one.
  if (primary_) primary_->cancel_tasks();
  if (state_.log) state_.log->stop();
}

Task<Status> Consensus::start() {
  Runtime& runtime = state_.runtime;
  const Options& options = state_.options;
  CO_RETURN_IF_ERROR(validate_replica_set(options.initial_set));

  FileSystem& file_system = runtime.get_file_system();
  const std::string staging_directory = options.directory + "/" + staging_log_name;
  CO_RETURN_IF_ERROR(co_await run_in_background(
      runtime, Lane::log, [&] { return file_system.remove_path(staging_directory); }));
  CO_RETURN_IF_ERROR(co_await repair_.load_store());
  const std::string log_name = active_log_name;
  const LogPosition applied = to_log_position(state_.store.get_applied_position());
  CO_ASSIGN_OR_RETURN(state_.log, co_await state_.open_log(log_name, applied));
  CO_RETURN_IF_ERROR(co_await state_.ballot.open(state_.log->get_outline(), applied.index));

  state_.log->start_maintenance();
  state_.contact_deadline = runtime.get_deadline_after(options.election_timeout);
  state_.is_started = true;
  applier_.start();
  repair_.start();
  tasks_.spawn(run_log_trimmer(state_, checkpoint_server_));
  tasks_.spawn(run_roles());
  co_return Status();
}

void Consensus::observe_term(Term term) {
  if (term > state_.get_term()) enter_term(term, {});
}

void Consensus::enter_term(Term term, std::string voted_name) {
  state_.ballot.set_vote(term, std::move(voted_name));
  if (primary_ && primary_->is_active()) {
    WAYBILL_PROBE(state_.runtime, "primary_saw_newer_term");
    primary_->depose();
  }
  follower_.reset();
  state_.role = Role::follower;
  state_.primary_name.clear();
  state_.contact = {};
  state_.role_changed.notify_all();
}

Result<std::shared_ptr<Primary>> Consensus::find_primary_of(Term term) {
  if (state_.is_started) observe_term(term);
  if (primary_ && primary_->is_active() && primary_->get_term() == term) return primary_;
  return state_.make_refusal(ErrorCode::not_primary,
                             fmt::format("is not the primary of term {}", term));
}

Task<Status> Consensus::catch_up(HybridTime time, MonotonicTime deadline) {
  CO_RETURN_IF_ERROR(state_.check_serving());
  if (state_.role == Role::primary) {
    const std::shared_ptr<Primary> primary = primary_;
    Result<LogIndex> index = co_await primary->commit_through_time(time, deadline);
    if (index.ok()) co_return Status();
    index.error().outcome_unknown = false;
    co_return std::move(index).error();
  }
  const Status status = co_await freshness_.catch_up(time, deadline);
  if (status.ok()) co_return state_.check_serving();
  co_return state_.make_refusal(ErrorCode::follower_lagging,
                                "cannot catch up with the primary: " + status.error().message);
}

void Consensus::handle_announcement(const Announcement& announcement) {
  const Term term{announcement.term()};
  observe_term(term);
  if (term < state_.get_term() || state_.role == Role::primary) return;
  state_.role = Role::follower;
  state_.primary_name = announcement.primary_name();
  state_.election_timeout.adopt_backoff(Duration(announcement.election_backoff_ns()));
  lost_vote_count_ = 0;
  if (!follower_) state_.election_timeout.record_new_primary();
  state_.record_contact();
  state_.role_changed.notify_all();
  if (follower_) {
    follower_->handle_announcement();
    return;
  }
  WAYBILL_LOG(state_.runtime, info, "following", "primary={} term={}", state_.primary_name, term);
  const Member* member = find_member(state_.members, state_.primary_name);
  rpc::Peer peer{state_.primary_name,
                 member == nullptr ? announcement.primary_address() : member->address()};
  follower_.emplace(state_, freshness_, rebuild_, std::move(peer));
}

void Consensus::handle_take_over(Term term) {
  if (term != state_.get_term() || state_.role != Role::follower) return;
  take_over_term_ = term;
  state_.role_changed.notify_all();
}

bool Consensus::is_primary_alive() const {
  return state_.role == Role::primary ||
         (!state_.primary_name.empty() &&
          state_.runtime.get_monotonic_time() < state_.contact_deadline);
}

Task<Result<VoteReply>> Consensus::handle_vote_request(const VoteRequest& request) {
  VoteReply reply;
  reply.set_is_new_term(Term{request.term()} > state_.get_term());
  reply.set_is_recovering(state_.ballot.is_recovering());
  reply.set_process_id(state_.process_id);
  reply.set_disk_epoch(state_.ballot.get_disk_epoch());
  reply.set_candidate_disk_epoch(get_disk_epoch(state_.members, request.candidate_name()));
  *reply.mutable_marker() = state_.ballot.get_marker_evidence();
  reply.set_is_trusted_by_operator(state_.ballot.is_trusted_by_operator());
  reply.set_is_granted(grant_vote(request));
  reply.set_term(to_underlying(state_.get_term()));
  if (reply.is_granted() && !request.is_pre_vote()) co_await state_.ballot.wait_until_durable();
  co_return reply;
}

bool Consensus::grant_vote(const VoteRequest& request) {
  const Term term{request.term()};
  if (state_.role == Role::primary) {
    primary_->announce_to(request.candidate_name());
    return false;
  }
  if (request.is_pre_vote()) {
    state_.suspect_primary();
    if (is_primary_alive() || term <= state_.get_term()) return false;
    if (is_log_current(state_, request)) return true;
    if (std::exchange(outdated_candidate_term_, state_.get_term()) != state_.get_term()) {
      state_.role_changed.notify_all();
    }
    return false;
  }
  observe_term(term);
  const std::string& voted_name = state_.ballot.get_voted_name();
  if (term < state_.get_term() || !is_log_current(state_, request) ||
      (!voted_name.empty() && voted_name != request.candidate_name())) {
    return false;
  }
  state_.ballot.set_vote(term, request.candidate_name());
  state_.record_contact();
  return true;
}

// The followers campaign in the order of the member list, so that votes are rarely split.
int Consensus::get_election_rank() const {
  int rank = 0;
  for (const Member& member : state_.members.members()) {
    if (member.name() == state_.name) break;
    if (member.name() != state_.primary_name) ++rank;
  }
  return rank;
}

Task<> Consensus::wait_for_election_timeout() {
  const Duration step = state_.options.election_timeout / 12;
  const Duration jitter = state_.runtime.generate_random_duration(Duration::zero(), step / 2);
  while (take_over_term_ != state_.get_term()) {
    const Duration delay = get_election_rank() * step + jitter;
    MonotonicTime deadline = state_.contact_deadline + delay;
    if (deadline < state_.slow_disk_deadline && outdated_candidate_term_ != state_.get_term()) {
      deadline += slow_disk_delay_timeouts * state_.options.election_timeout;
    }
    if (state_.runtime.get_monotonic_time() >= deadline) break;
    co_await state_.role_changed.wait(deadline);
  }
  state_.forget_primary();
}

Task<> Consensus::run_roles() {
  Runtime& runtime = state_.runtime;
  int failure_count = 0;
  while (true) {
    const MonotonicTime last_contact_deadline = state_.contact_deadline;
    co_await wait_for_election_timeout();
    if (state_.contact_deadline != last_contact_deadline) failure_count = 0;
    ElectionTiming timing = choose_election_timing(state_, failure_count, lost_vote_count_);
    std::optional<UnanimousVotes> unanimous_votes = co_await run_election(timing);
    if (unanimous_votes) {
      co_await run_primary(*std::move(unanimous_votes));
      failure_count = 0;
      continue;
    }
    if (state_.role == Role::candidate) state_.role = Role::follower;
    if (++failure_count % failures_per_warning == failures_before_warning) {
      WAYBILL_LOG(runtime, warning, "no_primary", "waiting for {}", describe_wait());
    }
    co_await state_.role_changed.wait(runtime.get_deadline_after(timing.retry_delay));
  }
}

Task<std::optional<UnanimousVotes>> Consensus::run_election(ElectionTiming& timing) {
  const Term term = state_.get_term();
  const bool is_transfer = std::exchange(take_over_term_, std::nullopt) == term;
  if (!is_voter(state_.members, state_.name)) co_return std::nullopt;
  // A halted member cannot serve, but it may have to pass its log to the others.
  if (applier_.find_failure() != nullptr && outdated_candidate_term_ != term) {
    co_return std::nullopt;
  }
  Runtime& runtime = state_.runtime;
  Duration round_trip_time{};
  if (!is_transfer) {
    const MonotonicTime start_time = runtime.get_monotonic_time();
    const MonotonicTime contact_deadline = state_.contact_deadline;
    VoteRequest pre_vote = make_vote_request(state_);
    pre_vote.set_is_pre_vote(true);
    const ElectionResult result = co_await collect_votes(state_, pre_vote, timing);
    round_trip_time = runtime.get_monotonic_time() - start_time;
    unreachable_names_ = result.unreachable_names;
    lost_index_ = result.lost_index;
    if (lost_index_ > 0) WAYBILL_PROBE(runtime, "marker_prevented_unanimous_election");
    observe_term(result.highest_term);
    // A later contact_deadline means that a primary or another candidate was heard meanwhile.
    if (!result.is_won || state_.get_term() != term ||
        state_.contact_deadline != contact_deadline) {
      co_return std::nullopt;
    }
  }
  if (!rebuild_.cancel()) co_return std::nullopt;

  VoteRequest request = make_vote_request(state_);
  enter_term(Term{request.term()}, state_.name);
  state_.role = Role::candidate;
  // This member's vote is synced while the others sync theirs. It counts only afterwards.
  ElectionResult result = co_await collect_votes(state_, request, timing);
  co_await state_.ballot.wait_until_durable();
  observe_term(result.highest_term);
  if (!result.is_won || state_.role != Role::candidate) {
    ++lost_vote_count_;
    // Candidates that start within a round trip of each other split the vote again.
    timing.retry_delay += runtime.generate_random_duration(Duration::zero(), 3 * round_trip_time);
    co_return std::nullopt;
  }
  lost_vote_count_ = 0;
  if (!is_transfer) state_.election_timeout.record_timeout_election();
  state_.election_timeout.record_new_primary();
  co_return std::move(result.unanimous_votes);
}

Task<> Consensus::run_primary(UnanimousVotes unanimous_votes) {
  Runtime& runtime = state_.runtime;
  const Term term = state_.get_term();
  WAYBILL_LOG(runtime, info, "election_won", "term={} last_index={}", term,
              state_.log->get_last_index());
  won_elections_.increment();
  if (state_.ballot.is_recovering()) WAYBILL_PROBE(runtime, "recovered_by_unanimous_election");
  state_.role = Role::primary;
  primary_ = std::make_shared<Primary>(state_, applier_, unanimous_votes,
                                       [this](Term reported) { observe_term(reported); });
  Status caught_up;
  while (caught_up.ok() && state_.applied_position.index < state_.log->get_last_index()) {
    caught_up = co_await primary_->wait_for_commit(state_.log->get_last_index(), no_deadline);
  }
  if (caught_up.ok() && primary_->is_active()) {
    primary_->set_serving(true);
    state_.primary_name = state_.name;
    state_.role_changed.notify_all();
    state_machine_.handle_step_up(term);
    tasks_.spawn(run_disk_monitor(state_, primary_));
    while (primary_->is_active()) co_await state_.role_changed.wait();
    state_machine_.handle_step_down();
  }
  primary_->cancel_tasks();
  // Entries that were waiting for their batch must reach the disk before a successor counts them.
  state_.log->request_sync();
  state_.record_contact();
  WAYBILL_LOG(runtime, info, "stepped_down", "term={}", term);
}

}  // namespace waybill::replication
