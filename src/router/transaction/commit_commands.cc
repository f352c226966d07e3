#include "messages/transaction_id.h"
#include "messages/transaction_methods.h"
#include "router/auth/auth.h"
#include "router/transaction/pending_collections.h"
#include "router/transaction/recovery_token.h"
#include "router/transaction/session_transaction.h"
#include "router/transaction/transaction_commands.h"
#include "runtime/backoff.h"

namespace waybill::router {
namespace {

namespace methods = messages::transaction_methods;
using messages::Decision;
using State = Transaction::State;

constexpr ErrorCode missing_token_code{50940};

// What commitTransaction or abortTransaction refers to.
struct Target {
  // Null unless this router has run it.
  std::shared_ptr<Transaction> transaction;
  std::optional<RecoveryToken> token;
};

Result<Target> find_target(Context& context) {
  Request& request = context.request;
  const ValueView token = request.arguments.get_typed_value("recoveryToken", BsonType::document);
  RETURN_IF_ERROR(request.arguments.finish());
  if (!request.transaction.has_autocommit) {
    return make_error(ErrorCode::invalid_options, "{} requires txnNumber and autocommit=false",
                      request.name);
  }
  Target target{context.services.transactions->find_transaction(make_session_key(context))};
  if (target.transaction && target.transaction->number != *request.transaction_number)
    target.transaction = nullptr;
  if (token.is_missing()) return target;
  ASSIGN_OR_RETURN(target.token, RecoveryToken::parse(token.as_document()));
  const auto id = messages::TransactionId::parse(target.token->transaction_id);
  if (id->session != encode_session(context) || id->number != *request.transaction_number)
    return make_error(ErrorCode::bad_value, "recoveryToken is of another session or txnNumber");
  // The driver has started the number again on another router.
  if (target.transaction && target.transaction->id != target.token->transaction_id)
    target.transaction = nullptr;
  return target;
}

// See ShardState::commit_time.
void record_evidence(Services& services, ShardId shard, std::uint64_t set_id, std::uint64_t time) {
  ShardState* const state = services.shards.find_shard(shard);
  if (state != nullptr && state->client->get_replica_set().id() == set_id)
    state->client->observe_commit_time(HybridTime{time});
}

// Repeats `request` until the coordinator has answered. A failure leaves the outcome unknown.
template <typename Request>
Task<Result<Decision>> call_coordinator(Context& context, rpc::Method<Request, Decision> method,
                                        const Request& request, const RecoveryToken& token) {
  Services& services = context.services;
  const MonotonicTime deadline = context.get_deadline();
  Backoff backoff(services.options.minimum_backoff, services.options.maximum_backoff);
  while (true) {
    Result<Decision> decision =
        make_error(ErrorCode::unavailable, "the address of shard {} is unknown", token.coordinator);
    if (ShardState* const state = services.shards.find_shard(token.coordinator)) {
      // The decision has gone with a shard that was reset or removed.
      if (state->client->get_replica_set().id() != token.coordinator_set_id || !state->is_listed)
        co_return Decision();
      decision = co_await state->client->call_primary_idempotent(method, request, deadline);
      if (decision.ok()) {
        record_evidence(services, token.coordinator, token.coordinator_set_id,
                        decision->commit_time());
        for (const messages::PrepareEvidence& prepare : decision->prepares())
          record_evidence(services, ShardId{prepare.shard_id()}, prepare.set_id(), prepare.time());
      }
    }
    if (decision.ok() || !is_internal_code(decision.error().code) ||
        decision.error().code == ErrorCode::stale_users) {
      co_return decision;
    }
    services.shards.start_loading();
    co_await backoff.wait(services.runtime, deadline);
    if (services.runtime.get_monotonic_time() < deadline) continue;
    Error error = make_error(
        context.request.max_time ? ErrorCode::max_time_ms_expired : ErrorCode::timeout,
        "shard {} did not report the transaction's outcome by the deadline; last failure: {}",
        services.shards.get_shard_name(token.coordinator), decision.error().message);
    error.outcome_unknown = true;
    co_return error;
  }
}

// Aborts the transaction unless its commit has begun.
Task<Result<Decision>> resolve_transaction(Context& context, RecoveryToken token) {
  WAYBILL_PROBE(context.services.runtime, "transaction_recovered_by_token");
  messages::ResolveTransactionRequest request;
  request.set_transaction_id(token.transaction_id);
  request.set_coordinator_term(token.coordinator_term);
  co_return co_await call_coordinator(context, methods::resolve_transaction, request, token);
}

Status authorize_statements(const Context& context, const Transaction& transaction) {
  for (const auto& [privilege, database] : transaction.required_privileges)
    RETURN_IF_ERROR(auth::authorize(context, privilege, database));
  return {};
}

// If the user may no longer commit, aborts the transaction unless an earlier commit has begun.
Task<Result<Decision>> send_commit(Context& context, const Transaction& transaction) {
  if (transaction.participants.empty()) {
    Decision decision;
    decision.set_outcome(Decision::COMMITTED);
    decision.set_commit_time(to_underlying(transaction.snapshot_time));
    co_return decision;
  }
  messages::CommitTransactionRequest request;
  request.set_transaction_id(transaction.id);
  request.mutable_participants()->Add(transaction.participants.begin(),
                                      transaction.participants.end());
  request.set_accepts_stale_users(true);
  const RecoveryToken token = RecoveryToken::make(transaction);
  const MonotonicTime deadline = context.get_deadline();
  while (authorize_statements(context, transaction).ok()) {
    request.set_users_version(context.connection.login.users_version);
    Result<Decision> decision =
        co_await call_coordinator(context, methods::commit_transaction, request, token);
    if (decision.ok() || decision.error().code != ErrorCode::stale_users) co_return decision;
    const Result<bool> is_renewed =
        co_await auth::recover_from_stale_users(context, decision.error(), deadline);
    if (!is_renewed.ok() || !*is_renewed) break;
  }
  co_return co_await resolve_transaction(context, token);
}

Status authorize_commit(const Context& context, Transaction& transaction) {
  if (transaction.state != State::active) return {};
  Status status = authorize_statements(context, transaction);
  if (!status.ok())
    context.services.transactions->abort_transaction(transaction, "by the revocation of a role");
  return status;
}

Error make_unknown_outcome_error(const Context& context) {
  Error error =
      make_error(ErrorCode::incomplete_transaction_history,
                 "the outcome of the transaction with txnNumber={} is unknown: its record "
                 "has expired, or its shard has lost data or has been removed",
                 *context.request.transaction_number);
  error.outcome_unknown = true;
  return error;
}

Error make_absent_error(const Context& context) {
  return make_error(ErrorCode::no_such_transaction,
                    "Transaction with {{ txnNumber: {} }} has been aborted, or was never started",
                    *context.request.transaction_number);
}

// Never starts a commit: only the router of the statements knows all participants.
Task<Status> recover_commit(Context& context, std::optional<RecoveryToken> token) {
  if (!token) {
    co_return make_error(missing_token_code,
                         "this router has not run the transaction, and cannot recover its outcome "
                         "without a recoveryToken");
  }
  // No router commits writes for a driver that holds this token.
  if (!token->has_coordinator()) co_return make_absent_error(context);
  CO_ASSIGN_OR_RETURN(const Decision decision, co_await resolve_transaction(context, *token));
  if (decision.outcome() == Decision::ABORTED) co_return make_absent_error(context);
  if (decision.outcome() != Decision::COMMITTED) co_return make_unknown_outcome_error(context);
  context.observe_operation_time(decision.commit_time());
  token->append_to_reply(context.reply);
  co_return Status();
}

}  // namespace

Task<Status> run_commit_transaction(Context& context) {
  CO_ASSIGN_OR_RETURN(const Target target, find_target(context));
  if (!target.transaction) co_return co_await recover_commit(context, target.token);
  TransactionRegistry& registry = *context.services.transactions;
  Transaction& transaction = *target.transaction;
  // It waits for the statements only, because an earlier commit may never get its answer.
  {
    const Mutex::Lock lock = co_await transaction.mutex.lock();
    CO_RETURN_IF_ERROR(authorize_commit(context, transaction));
    CO_RETURN_IF_ERROR(co_await create_pending_collections(context, transaction));
  }
  if (target.token && !target.token->has_coordinator() && !transaction.participants.empty())
    registry.abort_transaction(transaction, "because the driver has missed the reply to a write");
  if (transaction.state == State::active) registry.begin_commit(transaction);
  if (transaction.state == State::committing) {
    CO_ASSIGN_OR_RETURN(const Decision decision, co_await send_commit(context, transaction));
    registry.finish_commit(transaction, decision);
    if (transaction.state == State::aborted)
      CO_RETURN_IF_ERROR(authorize_statements(context, transaction));
  }
  if (transaction.state == State::aborted) co_return make_aborted_error(transaction);
  if (transaction.state != State::committed) co_return make_unknown_outcome_error(context);
  context.observe_operation_time(to_underlying(transaction.commit_time));
  RecoveryToken::make(transaction).append_to_reply(context.reply);
  co_return Status();
}

Task<Status> run_abort_transaction(Context& context) {
  CO_ASSIGN_OR_RETURN(Target target, find_target(context));
  TransactionRegistry& registry = *context.services.transactions;
  if (Transaction* const transaction = target.transaction.get()) {
    if (transaction->state == State::aborted) co_return make_aborted_error(*transaction);
    if (transaction->state == State::committed) co_return make_committed_error(transaction->number);
    registry.abort_transaction(*transaction, "by abortTransaction");
    if (transaction->state == State::aborted) co_return Status();
    target.token = RecoveryToken::make(*transaction);
  }
  if (!target.token || !target.token->has_coordinator()) co_return make_absent_error(context);
  CO_ASSIGN_OR_RETURN(const Decision decision,
                      co_await resolve_transaction(context, *target.token));
  if (target.transaction) registry.finish_commit(*target.transaction, decision);
  if (decision.outcome() == Decision::COMMITTED)
    co_return make_committed_error(*context.request.transaction_number);
  if (decision.outcome() != Decision::ABORTED) co_return make_unknown_outcome_error(context);
  co_return Status();
}

}  // namespace waybill::router
