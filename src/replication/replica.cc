#include "replication/replica.h"

#include <algorithm>

#include "replication/control/cluster_identity.h"
#include "replication/control/leadership_transfer.h"
#include "replication/control/removal_file.h"
#include "replication/handlers.h"

namespace waybill::replication {
namespace {

Error make_not_primary_error(LocalMember& member) {
  return member.get_consensus().make_refusal(ErrorCode::not_primary, "is not the primary");
}

// Returns the role of `term`, which may have ended. Valid until the next suspension.
Leadership* find_leadership(LocalMember& member, Term term) {
  Leadership* leadership = member.get_leadership().get();
  return leadership != nullptr && leadership->get_term() == term ? leadership : nullptr;
}

Result<std::shared_ptr<Leadership>> find_role(LocalMember& member, Term term) {
  if (find_leadership(member, term) != nullptr) return member.get_leadership();
  return make_not_primary_error(member);
}

Duration choose_lag_bound(const Options& options, Duration max_lag) {
  return max_lag > Duration::zero() ? std::min(max_lag, options.max_follower_lag)
                                    : options.max_follower_lag;
}

Status check_follower(LocalMember& member) {
  const Consensus& consensus = member.get_consensus();
  RETURN_IF_ERROR(consensus.check_serving());
  if (!consensus.is_primary()) return member.check_follower_disk();
  return consensus.make_refusal(ErrorCode::follower_lagging, "is the primary, not a follower");
}

bool is_primary_maintenance(LocalMember& member) {
  return member.get_consensus().is_serving_primary() &&
         get_work_class(member.get_context().runtime) == WorkClass::maintenance;
}

}  // namespace

Replica::Replica(Runtime& runtime, Options options, rpc::Server& server, storage::Store& store,
                 StateMachine& state_machine)
    : member_(std::make_unique<LocalMember>(runtime, std::move(options), server, store,
                                            state_machine)) {
  register_handlers(server, *this, *member_);
  server.bind_set_id([this] { return member_->get_consensus().get_set_id(); });
}

Replica::~Replica() = default;

Task<Status> Replica::start() { return member_->start(); }

bool Replica::is_primary() const { return member_->get_consensus().is_serving_primary(); }

Result<Term> Replica::check_primary() const {
  if (!is_primary()) return make_not_primary_error(*member_);
  return member_->get_leadership()->get_term();
}

Result<LogPosition> Replica::append_entry(std::string payload, Urgency urgency) {
  if (!is_primary()) return make_not_primary_error(*member_);
  if (payload.size() > max_payload_bytes) {
    return make_error(ErrorCode::bad_value, "a log entry of {} bytes exceeds the limit of {}",
                      payload.size(), max_payload_bytes);
  }
  return member_->get_leadership()->append_entry(EntryKind::command, std::move(payload),
                                                 urgency == Urgency::immediate);
}

PrimaryWait Replica::wait_for_commit(LogPosition position, MonotonicTime deadline) {
  if (Leadership* leadership = find_leadership(*member_, position.term)) {
    return leadership->wait_for_commit(position.index, deadline);
  }
  Error error = make_not_primary_error(*member_);
  error.outcome_unknown = true;
  return Status(std::move(error));
}

Task<Status> Replica::wait_for_barrier(Term term, MonotonicTime deadline) {
  CO_ASSIGN_OR_RETURN(const auto leadership, find_role(*member_, term));
  Status committed = co_await leadership->wait_for_commit(get_last_position().index, deadline);
  if (committed.ok()) co_return co_await leadership->confirm_leadership(deadline);
  // The caller appended nothing.
  committed.error().outcome_unknown = false;
  co_return committed;
}

void Replica::suspend_deferral() {
  if (is_primary()) member_->get_leadership()->suspend_deferral();
}

HybridTime Replica::fix_next_entry_time() {
  return member_->get_leadership()->fix_next_entry_time();
}

Status Replica::check_free_space(storage::SpaceShortage shortage) const {
  return is_primary() ? member_->get_leadership()->check_free_space(shortage) : Status();
}

bool Replica::has_capacity() const {
  return !is_primary() || member_->get_leadership()->has_capacity();
}

Task<Status> Replica::wait_for_capacity(MonotonicTime deadline) {
  CO_RETURN_IF_ERROR(check_primary());
  const std::shared_ptr<Leadership> leadership = member_->get_leadership();
  co_return co_await leadership->wait_for_capacity(deadline);
}

Task<> Replica::wait_for_maintenance_turn() {
  if (!is_primary_maintenance(*member_)) co_return;
  const std::shared_ptr<Leadership> leadership = member_->get_leadership();
  co_await leadership->get_maintenance_pacer().wait_for_turn(/*is_rebuild=*/false);
}

void Replica::record_maintenance_bytes(std::uint64_t byte_count) {
  if (!is_primary_maintenance(*member_)) return;
  member_->get_leadership()->get_maintenance_pacer().record_bytes(byte_count);
}

MonotonicTime Replica::get_next_batch_time() const {
  return is_primary() ? member_->get_leadership()->get_group_commit().get_next_release_time()
                      : MonotonicTime::min();
}

BatchHold Replica::hold_next_batch() {
  return BatchHold(is_primary() ? member_->get_leadership() : nullptr);
}

PrimaryWait Replica::confirm_primary(Term term, MonotonicTime deadline, Urgency urgency) {
  Leadership* leadership = find_leadership(*member_, term);
  if (leadership == nullptr) return Status(make_not_primary_error(*member_));
  return leadership->confirm_leadership(deadline, urgency == Urgency::immediate);
}

Status Replica::check_follower_read(Duration max_lag) {
  const MemberContext& context = member_->get_context();
  const Duration bound = choose_lag_bound(context.options, max_lag);
  RETURN_IF_ERROR(check_follower(*member_));
  const std::optional<Duration> lag = member_->get_lag_tracker().measure_lag();
  if (lag && *lag <= bound) return {};
  return member_->get_consensus().make_refusal(
      ErrorCode::follower_lagging,
      fmt::format("may be more than {} ms behind the primary", to_milliseconds(bound)));
}

Step<Status> Replica::prepare_follower_read(HybridTime after_time, MonotonicTime deadline,
                                            Duration max_lag, WallTime caller_time) {
  const MemberContext& context = member_->get_context();
  const Options& options = context.options;
  const Duration bound = choose_lag_bound(options, max_lag);
  RETURN_IF_ERROR(check_follower(*member_));
  LagTracker& lag_tracker = member_->get_lag_tracker();
  const std::optional<Duration> lag = lag_tracker.measure_lag();
  const bool is_behind_gossip =
      lag_tracker.measure_hybrid_lag() >= bound ||
      (lag && *lag <= bound && lag_tracker.measure_wall_lag(caller_time) > bound);
  // The slack keeps the bound from passing between this check and the one after the read.
  if (lag && *lag <= bound / 2 && !is_behind_gossip && get_applied_time() >= after_time) {
    // A learner's heartbeats prove nothing, and its reads should not wait for a distant primary.
    if (*lag > bound / 4 && !is_voter(get_replica_set(), context.name)) lag_tracker.refresh_lag();
    return Status();
  }
  const bool is_within_bound = lag && *lag <= bound && !is_behind_gossip;
  const Duration timeout = is_within_bound && get_applied_time() < after_time
                               ? std::max(bound, options.election_timeout)
                               : options.election_timeout;
  deadline = std::min(deadline, context.runtime.get_deadline_after(timeout));
  return catch_up_for_read(after_time, deadline, max_lag, is_behind_gossip);
}

Task<Status> Replica::catch_up_for_read(HybridTime after_time, MonotonicTime deadline,
                                        Duration max_lag, bool is_behind_gossip) {
  const MemberContext& context = member_->get_context();
  const Status caught_up = co_await member_->catch_up(after_time, deadline);
  if (is_behind_gossip && !caught_up.ok()) WAYBILL_PROBE(context.runtime, "gossip_revealed_lag");
  if (get_applied_time() < after_time || (is_behind_gossip && !caught_up.ok())) co_return caught_up;
  Status readable = check_follower_read(max_lag);
  if (!readable.ok()) WAYBILL_PROBE(context.runtime, "lagging_follower_refused_read");
  co_return readable;
}

Options& Replica::get_options() { return member_->get_context().options; }

bool Replica::is_serving() const {
  const MemberContext& context = member_->get_context();
  const Consensus& consensus = member_->get_consensus();
  return context.is_started && !context.is_rebuilding && !consensus.get_core().is_recovering() &&
         (!context.damage || consensus.is_primary()) && !consensus.get_core().may_have_diverged() &&
         !consensus.get_core().has_been_removed();
}

LogIndex Replica::get_applied_index() const {
  return member_->get_context().applied_position.index;
}

HybridTime Replica::get_applied_time() const {
  return member_->get_context().applied_position.time;
}

LogPosition Replica::get_last_position() const {
  const Log* log = member_->get_logs().get_active_log().get();
  return log != nullptr ? log->get_last_position() : LogPosition();
}

Task<Status> Replica::wait_for_applied(LogIndex index, MonotonicTime deadline) {
  return member_->get_applier().wait_until_applied(index, deadline);
}

LogIndex Replica::get_first_index() const {
  return member_->get_logs().get_active_log()->get_first_history_index();
}

std::optional<Term> Replica::find_term(LogIndex index) const {
  return member_->get_logs().get_active_log()->get_term_index().find_term(index);
}

Task<Result<std::vector<EntryPointer>>> Replica::read_applied_entries(LogIndex first_index,
                                                                      std::size_t max_bytes) {
  CO_RETURN_IF_ERROR(member_->get_consensus().check_serving());
  const std::shared_ptr<Log> log = member_->get_logs().get_active_log();
  co_return co_await log->read_history(first_index, get_applied_index(), max_bytes);
}

Task<Status> Replica::close_time(HybridTime time, MonotonicTime deadline) {
  CO_ASSIGN_OR_RETURN(const Term term, check_primary());
  CO_ASSIGN_OR_RETURN(const auto leadership, find_role(*member_, term));
  co_return co_await leadership->close_time(time, deadline);
}

Task<Status> Replica::reserve_time(Term term, HybridTime time, MonotonicTime deadline) {
  CO_ASSIGN_OR_RETURN(const auto leadership, find_role(*member_, term));
  co_return co_await leadership->reserve_time(time, deadline);
}

Task<Status> Replica::transfer_leadership(MonotonicTime deadline) {
  if (!is_primary()) co_return Status();
  co_return co_await replication::transfer_leadership(member_->get_leadership(), deadline);
}

Task<> Replica::deposit_marker() { return member_->get_marker_deposits().deposit_marker(); }

Task<Status> Replica::trust_disk() {
  Consensus& consensus = member_->get_consensus();
  if (!member_->get_context().is_started) {
    co_return consensus.make_refusal(ErrorCode::recovering, "is starting");
  }
  const MemberContext& context = member_->get_context();
  // A primary that has just lost its quorum steps down within this time.
  const MonotonicTime deadline = context.runtime.get_deadline_after(
      2 * context.options.idle_heartbeat_interval + 5 * context.options.election_timeout);
  while (!consensus.describe_primary().primary_name().empty()) {
    if (!consensus.get_core().is_recovering()) co_return Status();
    if (context.runtime.get_monotonic_time() >= deadline) {
      co_return make_error(ErrorCode::illegal_operation,
                           "{} is recovering from the primary {}, and needs no trust-disk",
                           context.name, consensus.get_primary_name());
    }
    co_await sleep_for(context.runtime, context.options.get_heartbeat_interval());
  }
  consensus.run_step([](Core& core) { core.start_recovery_term(); });
  co_await consensus.wait_for_hard_state_sync();
  consensus.run_step([](Core& core) { core.trust_disk(); });
  co_return Status();
}

Task<Status> Replica::force_members(ReplicaSet members) {
  Consensus& consensus = member_->get_consensus();
  const MemberContext& context = member_->get_context();
  const Core& core = consensus.get_core();
  if (!context.is_started) co_return consensus.make_refusal(ErrorCode::recovering, "is starting");
  CO_RETURN_IF_ERROR(validate_replica_set(members));
  if (count_voters(members) != expected_voter_count || !is_voter(members, context.name)) {
    co_return make_error(ErrorCode::invalid_replica_set_config,
                         "the set needs {} and {} new members", context.name,
                         expected_voter_count - 1);
  }
  if (consensus.get_set_id() == 0 || core.has_been_removed() || context.damage) {
    co_return make_error(ErrorCode::illegal_operation, "{} is empty, damaged or has been removed",
                         context.name);
  }
  if (replication::get_cluster_version(core.get_members()) < ClusterVersion::release_0_3) {
    co_return make_error(ErrorCode::illegal_operation,
                         "force-members needs a finalized upgrade; start empty members at the "
                         "lost ones' addresses instead");
  }
  const auto is_current = [&](const Member& member) {
    return is_voter(core.get_members(), member.name());
  };
  const bool is_repeat =
      get_generation(core.get_members()) > 0 && std::ranges::all_of(members.members(), is_current);
  const bool has_primary = consensus.is_primary() || !consensus.get_primary_name().empty();
  if (is_repeat && has_primary) co_return Status();
  for (const Member& member : members.members()) {
    if (is_repeat || member.name() == context.name ||
        (!is_current(member) && !is_removed(core.get_members(), member.name()))) {
      continue;
    }
    co_return make_error(ErrorCode::invalid_replica_set_config,
                         "{} is or was a member; a new one needs a new name", member.name());
  }
  // A primary that has just lost its quorum steps down within this time.
  const MonotonicTime deadline = context.runtime.get_deadline_after(
      2 * context.options.idle_heartbeat_interval + 5 * context.options.election_timeout);
  while (consensus.is_primary() || !consensus.get_primary_name().empty()) {
    if (context.runtime.get_monotonic_time() >= deadline) {
      co_return make_error(ErrorCode::illegal_operation, "{} has a primary; use replace-member",
                           members.name());
    }
    co_await sleep_for(context.runtime, context.options.get_heartbeat_interval());
  }
  if (!is_repeat) {
    members.set_id(consensus.get_set_id());
    members.set_version((get_generation(core.get_members()) + 1) * generation_version_step);
    consensus.run_step([&](Core& changed) { changed.learn_members(members); });
  }
  WAYBILL_LOG(context.runtime, warning, "members_forced", "version={}",
              core.get_members().version());
  co_return co_await trust_disk();
}

Task<Status> Replica::retire(const ReplicaSet& members) {
  Consensus& consensus = member_->get_consensus();
  if (!member_->get_context().is_started)
    co_return consensus.make_refusal(ErrorCode::recovering, "is starting");
  consensus.run_step([&](Core& core) {
    core.retire();
    core.learn_members(members);
  });
  const Status written = co_await write_retirement_file(member_->get_context());
  RemovalCheck& check = member_->get_removal_check();
  co_await check.check_log(members);
  WAYBILL_LOG(member_->get_context().runtime, warning, "member_retired",
              "another member has replaced this one in {}; stop it and {}", members.name(),
              check.holds_given_up_entries() ? "keep its data, which has writes that were given up"
                                             : "delete its data");
  co_return written;
}

Task<Status> Replica::join_cluster(ClusterVersion version, std::string cluster_uuid,
                                   MonotonicTime deadline) {
  CO_RETURN_IF_ERROR(check_primary());
  co_return co_await replication::join_cluster(member_->get_leadership(), version,
                                               std::move(cluster_uuid), deadline);
}

ClusterVersion Replica::get_cluster_version() const {
  return replication::get_cluster_version(get_replica_set());
}

void Replica::set_registry(RegistryReader read_registry) {
  member_->set_registry(std::move(read_registry));
}

MemberStatus Replica::get_status() const { return member_->describe_status(); }

WaitAwaiter Replica::wait_for_replica_set(MonotonicTime deadline) {
  return member_->get_consensus().get_members_condition().wait(deadline);
}

const ReplicaSet& Replica::get_replica_set() const {
  return member_->get_consensus().get_committed_members();
}

}  // namespace waybill::replication
