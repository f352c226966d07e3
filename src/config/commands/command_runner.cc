#include "config/commands/command_runner.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <optional>

#include "config/reconciliation/catalog_verifier.h"
#include "config/topology/membership_monitor.h"
#include "messages/users_version.h"

namespace waybill::config {
namespace {

// As find_outcome, but also defers until both shards have logged a committed move.
Result<CommandRecord> find_answer(const Catalog& catalog, const CommandRecord& record) {
  ASSIGN_OR_RETURN(CommandRecord outcome, find_outcome(catalog, record));
  const MigrationRecord* migration = catalog.find_migration(MigrationId{outcome.migration_id()});
  if (migration != nullptr && migration->state() == MigrationRecord::COMMITTED) {
    return make_migration_deferral(*migration);
  }
  return outcome;
}

}  // namespace

struct CommandRunner::Attempt {
  Command command;
  // Its term is zero if the request has none.
  messages::CommandTicket ticket;
  // The position among this primary's commands: that of the ticket, or else that of the arrival.
  std::uint64_t sequence = 0;
  bool has_planned = false;
  bool has_started = false;
  // The planner's last result, if that was a deferral.
  Status deferral;
  // Set by the step that ends the request, unless the planner fails.
  Status outcome;
  std::optional<messages::CommandStatus> refusal;
};

Task<Status> CommandRunner::run_command(Command command) {
  // Later commands wait for a request that has a ticket, so only the first one probes.
  if (!command.database.empty() && !command.identity.has_ticket())
    co_await probe_database_candidates(context_, command.database);
  CO_ASSIGN_OR_RETURN(const replication::Term term, context_.log.get_replica().check_primary());
  Attempt attempt{std::move(command)};
  attempt.ticket = attempt.command.identity.ticket();
  const bool is_own_ticket =
      attempt.ticket.term() == to_underlying(term) && attempt.ticket.sequence() <= last_sequence_;
  attempt.sequence = is_own_ticket ? attempt.ticket.sequence() : ++last_sequence_;
  co_await wait_for_earlier_tickets(attempt.sequence);
  const MonotonicTime deadline = context_.runtime.get_deadline_after(context_.options.request_wait);
  Status status = co_await context_.log.reach_goal(deadline, [&] { return plan_step(attempt); });
  if (is_deferral(status)) describe_wait(attempt, status.error());
  // Also without a change: the goal may have been reached by a command that has timed out here.
  if (status.ok() && !attempt.refusal && attempt.outcome.ok() && attempt.command.needs_witnesses)
    status = co_await context_.verifier.wait_for_witnesses(attempt.command.added_shard, deadline);
  if (!status.ok()) {
    status.error().outcome_unknown |= attempt.has_started;
    co_return status;
  }
  if (!attempt.refusal) co_return attempt.outcome;
  attempt.refusal->set_found_key(attempt.command.found_key);
  Error error = issue_ticket(*attempt.refusal);
  error.outcome_unknown = attempt.has_started && attempt.refusal->is_forgotten();
  co_return error;
}

Error CommandRunner::request_continuation() {
  messages::CommandStatus status;
  status.set_is_continuation(true);
  return issue_ticket(std::move(status));
}

Task<> CommandRunner::wait_for_earlier_tickets(std::uint64_t sequence) {
  expected_sequences_.erase(sequence);
  Condition became_first(context_.runtime);
  const auto entry = waiting_sequences_.emplace(sequence, &became_first);
  const absl::Cleanup leave_queue = [&] {
    waiting_sequences_.erase(entry);
    if (!waiting_sequences_.empty()) waiting_sequences_.begin()->second->notify_one();
  };
  while (true) {
    const auto expected = expected_sequences_.begin();
    if (entry != waiting_sequences_.begin()) {
      co_await became_first.wait();
    } else if (expected == expected_sequences_.end() || expected->first > sequence) {
      co_return;
    } else if (expected->second <= context_.runtime.get_monotonic_time()) {
      expected_sequences_.erase(expected);
    } else {
      co_await became_first.wait(expected->second);
    }
  }
}

Plan CommandRunner::plan_step(Attempt& attempt) {
  if (attempt.ticket.term() == 0) return plan_start(attempt);
  if (const CommandRecord* record = find_command(context_.catalog, attempt.ticket)) {
    if (!std::exchange(attempt.has_started, true)) {
      WAYBILL_PROBE(context_.runtime, "config_command_repeated");
    }
    return follow_record(attempt, *record);
  }
  // A ticket of a later term is from a catalog that has been lost.
  if (!is_forgotten(context_.catalog, attempt.ticket) && attempt.ticket.term() <= get_term()) {
    return plan_start(attempt);
  }
  attempt.refusal.emplace().set_is_forgotten(true);
  return CatalogChange();
}

Plan CommandRunner::plan_start(Attempt& attempt) {
  const Command& command = attempt.command;
  // Before every plan, because the command may have waited for an operation since the last one.
  const std::uint64_t users_version = command.identity.users_version();
  if (messages::is_users_version_stale(users_version,
                                       context_.catalog.cluster.revocation_version()))
    return messages::make_stale_users_error(users_version);
  const bool has_ticket = attempt.ticket.term() != 0;
  const bool is_first_plan = !std::exchange(attempt.has_planned, true);
  const bool has_waited = !attempt.deferral.ok();
  Plan plan = command.planner();
  attempt.deferral = is_deferral(plan) ? Status(plan.error()) : Status();
  if (is_deferral(plan)) {
    // A revoked ticket is replaced once per request, before the catalog can forget it.
    if (!has_ticket || !is_first_plan || can_start(attempt)) return plan;
  } else if (!plan.ok() || is_goal_reached(plan)) {
    revoke_tickets_below(attempt.sequence + 1);
    return plan;
  }
  if (!can_start(attempt)) {
    if (has_ticket) {
      WAYBILL_PROBE(context_.runtime, "config_command_ticket_revoked");
      revoke_tickets_below(attempt.sequence + 1);
    }
    attempt.refusal.emplace().set_has_advanced(has_waited);
    return CatalogChange();
  }
  std::optional<CommandRecord> record = describe_command(context_.catalog, command.kind, *plan);
  revoke_tickets_below(attempt.sequence + (record ? 1 : 0));
  if (!record) return plan;
  *record->mutable_ticket() = attempt.ticket;
  if (command.reply != nullptr) record->set_reply(command.reply->SerializeAsString());
  add_command(context_.catalog, *std::move(record), *plan);
  attempt.has_started = true;
  return plan;
}

Plan CommandRunner::follow_record(Attempt& attempt, const CommandRecord& record) const {
  ASSIGN_OR_RETURN(const CommandRecord outcome, find_answer(context_.catalog, record));
  if (outcome.should_restart()) {
    attempt.refusal.emplace();
  } else if (outcome.has_error()) {
    const messages::WriteError& error = outcome.error();
    attempt.outcome = Error{
        .code = ErrorCode{error.code()}, .message = error.message(), .detail = error.details()};
  } else if (attempt.command.reply != nullptr &&
             !attempt.command.reply->ParseFromString(outcome.reply())) {
    return make_error(ErrorCode::corruption, "cannot parse the recorded reply of a command");
  }
  return CatalogChange();
}

void CommandRunner::describe_wait(Attempt& attempt, Error& timeout) const {
  const CommandRecord* record = find_command(context_.catalog, attempt.ticket);
  if (record != nullptr) {
    attempt.has_started = true;
    const Result<CommandRecord> answer = find_answer(context_.catalog, *record);
    attempt.deferral = answer.ok() ? Status() : Status(answer.error());
  }
  messages::CommandStatus status;
  status.set_is_stalled(attempt.deferral.ok() && record == nullptr);
  if (!attempt.deferral.ok()) {
    if (const messages::ShardRecord* shard = find_failing_shard(attempt.deferral.error())) {
      status.set_is_stalled(true);
      timeout.message += context_.verifier.awaits_second_shard(ShardId{shard->id()})
                             ? fmt::format(", and no shard but {} answers", shard->name())
                             : fmt::format(", and shard {} does not answer", shard->name());
    }
  }
  timeout.detail = status.SerializeAsString();
}

const messages::ShardRecord* CommandRunner::find_failing_shard(const Error& deferral) const {
  AwaitedShards awaited;
  CHECK(awaited.ParseFromString(deferral.detail), "deferral={}", deferral.message);
  for (const auto& [id, shard] : context_.catalog.shards) {
    const bool is_awaited =
        awaited.shard_ids().empty() || std::ranges::count(awaited.shard_ids(), shard.id()) > 0;
    if (is_awaited && context_.shards.has_failing_call(id)) return &shard;
  }
  return nullptr;
}

bool CommandRunner::can_start(const Attempt& attempt) const {
  return attempt.ticket.sequence() == attempt.sequence && may_start(attempt.command.identity);
}

bool CommandRunner::may_start(const messages::CommandIdentity& identity) const {
  return identity.has_ticket() && identity.ticket().term() == get_term() &&
         identity.ticket().sequence() >= first_valid_sequence_ &&
         get_time_us() < identity.start_deadline_us();
}

void CommandRunner::revoke_tickets_below(std::uint64_t sequence) {
  first_valid_sequence_ = std::max(first_valid_sequence_, sequence);
}

Error CommandRunner::issue_ticket(messages::CommandStatus status) {
  Error refusal = make_error(ErrorCode::timeout, "the command needs another request");
  status.mutable_next_ticket()->set_term(get_term());
  status.mutable_next_ticket()->set_sequence(++last_sequence_);
  status.set_issue_time_us(get_time_us());
  expected_sequences_.emplace(last_sequence_,
                              context_.runtime.get_deadline_after(context_.options.ticket_wait));
  refusal.detail = status.SerializeAsString();
  return refusal;
}

std::uint64_t CommandRunner::get_term() const {
  const Result<replication::Term> term = context_.log.get_replica().check_primary();
  return term.ok() ? to_underlying(*term) : 0;
}

std::int64_t CommandRunner::get_time_us() const {
  return context_.runtime.get_monotonic_time().time_since_epoch() / 1us;
}

}  // namespace waybill::config
