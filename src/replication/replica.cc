#include "replication/replica.h"

#include <algorithm>

#include "replication/administration.h"
#include "replication/handlers.h"

namespace waybill::replication {
namespace {

Error make_not_primary_error(const ReplicaState& state) {
  return state.make_refusal(ErrorCode::not_primary, "is not the primary");
}

// Returns the role of `term`, which may have ended.
Result<std::shared_ptr<Primary>> find_role(Consensus& consensus, Term term) {
  const std::shared_ptr<Primary>& primary = consensus.get_primary();
  if (primary && primary->get_term() == term) return primary;
  return make_not_primary_error(consensus.get_state());
}

Duration choose_lag_bound(const Options& options, Duration max_lag) {
  return max_lag > Duration::zero() ? std::min(max_lag, options.max_follower_lag)
                                    : options.max_follower_lag;
}

Status check_follower(const ReplicaState& state) {
  RETURN_IF_ERROR(state.check_serving());
  if (state.role != Role::primary) return {};
  return state.make_refusal(ErrorCode::follower_lagging, "is the primary, not a follower");
}

}  // namespace

Replica::Replica(Runtime& runtime, Options options, rpc::Server& server, storage::Store& store,
                 StateMachine& state_machine)
    : consensus_(std::make_unique<Consensus>(runtime, std::move(options), server.get_identity(),
                                             store, state_machine)) {
  register_handlers(server, *this, *consensus_);
  server.bind_set_id([this] { return get_replica_set().id(); });
}

Replica::~Replica() = default;

Task<Status> Replica::start() { return consensus_->start(); }

bool Replica::is_primary() const {
  const std::shared_ptr<Primary>& primary = consensus_->get_primary();
  return primary && primary->is_serving();
}

Result<Term> Replica::check_primary() const {
  if (!is_primary()) return make_not_primary_error(consensus_->get_state());
  return consensus_->get_primary()->get_term();
}

Result<LogPosition> Replica::append_entry(std::string payload, Urgency urgency) {
  if (!is_primary()) return make_not_primary_error(consensus_->get_state());
  if (payload.size() > max_payload_bytes) {
    return make_error(ErrorCode::bad_value, "a log entry of {} bytes exceeds the limit of {}",
                      payload.size(), max_payload_bytes);
  }
  return consensus_->get_primary()->append_entry(EntryKind::command, std::move(payload),
                                                 urgency == Urgency::immediate);
}

Task<Status> Replica::wait_for_commit(LogPosition position, MonotonicTime deadline) {
  Result<std::shared_ptr<Primary>> primary = find_role(*consensus_, position.term);
  if (primary.ok()) co_return co_await (*primary)->wait_for_commit(position.index, deadline);
  primary.error().outcome_unknown = true;
  co_return std::move(primary).error();
}

Task<Status> Replica::wait_for_barrier(Term term, MonotonicTime deadline) {
  CO_ASSIGN_OR_RETURN(const auto primary, find_role(*consensus_, term));
  Status committed = co_await primary->wait_for_commit(get_last_position().index, deadline);
  if (committed.ok()) co_return co_await primary->confirm_leadership(deadline);
  // The caller appended nothing.
  committed.error().outcome_unknown = false;
  co_return committed;
}

void Replica::suspend_deferral() {
  if (is_primary()) consensus_->get_primary()->suspend_deferral();
}

bool Replica::has_capacity() const {
  return !is_primary() || consensus_->get_primary()->has_capacity();
}

Task<Status> Replica::wait_for_capacity(MonotonicTime deadline) {
  CO_RETURN_IF_ERROR(check_primary());
  const std::shared_ptr<Primary> primary = consensus_->get_primary();
  co_return co_await primary->wait_for_capacity(deadline);
}

Task<Status> Replica::confirm_primary(Term term, MonotonicTime deadline) {
  CO_ASSIGN_OR_RETURN(const auto primary, find_role(*consensus_, term));
  co_return co_await primary->confirm_leadership(deadline);
}

Status Replica::check_follower_read(Duration max_lag) {
  const ReplicaState& state = consensus_->get_state();
  const Duration bound = choose_lag_bound(state.options, max_lag);
  RETURN_IF_ERROR(check_follower(state));
  const std::optional<Duration> lag = consensus_->get_freshness().measure_lag();
  if (lag && *lag <= bound) return {};
  return state.make_refusal(
      ErrorCode::follower_lagging,
      fmt::format("may be more than {} ms behind the primary", to_milliseconds(bound)));
}

Task<Status> Replica::prepare_follower_read(HybridTime after_time, MonotonicTime deadline,
                                            Duration max_lag) {
  const ReplicaState& state = consensus_->get_state();
  const Options& options = state.options;
  const Duration bound = choose_lag_bound(options, max_lag);
  CO_RETURN_IF_ERROR(check_follower(state));
  Freshness& freshness = consensus_->get_freshness();
  const std::optional<Duration> lag = freshness.measure_lag();
  const bool is_behind_gossip = freshness.measure_hybrid_lag() >= bound;
  // The slack keeps the bound from passing between this check and the one after the read.
  if (lag && *lag <= bound / 2 && !is_behind_gossip && get_applied_time() >= after_time) {
    co_return Status();
  }
  const bool is_within_bound = lag && *lag <= bound && !is_behind_gossip;
  const Duration timeout = is_within_bound && get_applied_time() < after_time
                               ? std::max(bound, options.election_timeout)
                               : options.election_timeout;
  deadline = std::min(deadline, state.runtime.get_deadline_after(timeout));
  const Status caught_up = co_await consensus_->catch_up(after_time, deadline);
  if (is_behind_gossip && !caught_up.ok()) WAYBILL_PROBE(state.runtime, "gossip_revealed_lag");
  if (get_applied_time() < after_time || (is_behind_gossip && !caught_up.ok())) co_return caught_up;
  Status readable = check_follower_read(max_lag);
  if (!readable.ok()) WAYBILL_PROBE(state.runtime, "lagging_follower_refused_read");
  co_return readable;
}

bool Replica::is_serving() const {
  const ReplicaState& state = consensus_->get_state();
  return state.is_started && !state.is_rebuilding && !state.ballot.is_recovering() &&
         (!state.damage || state.role == Role::primary);
}

LogIndex Replica::get_applied_index() const {
  return consensus_->get_state().applied_position.index;
}

HybridTime Replica::get_applied_time() const {
  return consensus_->get_state().applied_position.time;
}

LogPosition Replica::get_last_position() const {
  const ReplicaState& state = consensus_->get_state();
  return state.log ? state.log->get_last_position() : LogPosition();
}

Task<Status> Replica::wait_for_applied(LogIndex index, MonotonicTime deadline) {
  return consensus_->get_applier().wait_until_applied(index, deadline);
}

LogIndex Replica::get_first_index() const {
  return consensus_->get_state().log->get_outline().get_base_index() + 1;
}

Task<Result<std::vector<EntryPointer>>> Replica::read_applied_entries(LogIndex first_index,
                                                                      std::size_t max_bytes) {
  CO_RETURN_IF_ERROR(consensus_->get_state().check_serving());
  const std::shared_ptr<Log> log = consensus_->get_state().log;
  co_return co_await log->read_entries(first_index, get_applied_index(), max_bytes);
}

Task<Status> Replica::commit_through_time(HybridTime time, MonotonicTime deadline) {
  CO_ASSIGN_OR_RETURN(const Term term, check_primary());
  if (get_applied_time() >= time) co_return Status();
  CO_ASSIGN_OR_RETURN(const auto primary, find_role(*consensus_, term));
  CO_RETURN_IF_ERROR(co_await primary->commit_through_time(time, deadline));
  co_return Status();
}

Task<Status> Replica::transfer_leadership(MonotonicTime deadline) {
  if (!is_primary()) co_return Status();
  co_return co_await replication::transfer_leadership(consensus_->get_state(),
                                                      consensus_->get_primary(), deadline);
}

Task<Status> Replica::trust_disk() {
  ReplicaState& state = consensus_->get_state();
  if (!state.is_started) co_return state.make_refusal(ErrorCode::recovering, "is starting");
  co_await state.ballot.wait_until_durable();
  if (!state.ballot.is_recovering()) co_return Status();
  WAYBILL_LOG(state.runtime, warning, "disk_trusted", "an operator ended the recovery at index {}",
              state.log->get_last_index());
  state.ballot.trust_disk();
  state.restart_pulls();
  co_return Status();
}

MemberStatus Replica::get_status() const { return consensus_->describe_status(); }

const ReplicaSet& Replica::get_replica_set() const {
  return consensus_->get_state().committed_members;
}

}  // namespace waybill::replication
