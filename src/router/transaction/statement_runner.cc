#include <absl/cleanup/cleanup.h>

#include "messages/config_methods.h"
#include "messages/transaction_id.h"
#include "router/commands/command_table.h"
#include "router/dispatch/config_calls.h"
#include "router/transaction/recovery_token.h"
#include "router/transaction/session_transaction.h"
#include "router/transaction/snapshot_calls.h"
#include "router/transaction/transaction_commands.h"

namespace waybill::router {
namespace {

using State = Transaction::State;

// A router that has just started does not know the cluster's version yet.
Task<Status> wait_for_shards(Context& context) {
  ShardDirectory& shards = context.services.shards;
  if (shards.is_loaded()) co_return Status();
  CO_RETURN_IF_ERROR(co_await shards.reload_shards(context.get_deadline()));
  co_return check_transaction_options(context);
}

// Later reads name only the time of this snapshot, so no shard may be left out.
Task<Status> open_all_shards(Context& context) {
  Services& services = context.services;
  messages::ListShardsRequest request;
  request.set_is_linearizable(true);
  CO_ASSIGN_OR_RETURN(
      const messages::ListShardsReply list,
      co_await call_config(context, messages::config_methods::list_shards, request));
  services.shards.install_shards(list);
  std::vector<ShardId> shards;
  for (const messages::ShardRecord& shard : list.shards()) shards.push_back(ShardId{shard.id()});
  CO_RETURN_IF_ERROR(co_await services.transactions->get_snapshot_opener().open_shards(
      std::move(shards), context.get_deadline()));
  co_return Status();
}

Task<Status> open_snapshot(Context& context, Transaction& transaction) {
  Services& services = context.services;
  const TransactionFields& fields = context.request.transaction;
  const HybridClock& clock = services.runtime.get_hybrid_clock();
  if (fields.at_time) {
    if (*fields.at_time > clock.get_time())
      co_await services.shards.synchronize_clock(context.get_deadline());
    if (*fields.at_time > clock.get_time()) {
      co_return make_error(ErrorCode::invalid_options,
                           "readConcern.atClusterTime={} s is later than the cluster time",
                           get_seconds(*fields.at_time));
    }
  } else if (!fields.has_autocommit) {
    CO_RETURN_IF_ERROR(co_await open_all_shards(context));
  } else {
    const auto shard_count = std::ranges::count_if(
        services.shards.get_shards(), [](const auto& entry) { return entry.second.is_listed; });
    if (std::cmp_less_equal(shard_count, services.options.snapshot_broadcast_shard_count) ||
        services.transactions->get_snapshot_opener().is_broadcast_due()) {
      co_await open_available_shards(context);
    }
    co_return Status();
  }
  transaction.is_certain = true;
  set_snapshot_time(context, fields.at_time);
  co_return Status();
}

// Drivers expect the time inside `cursor`, if the reply has one.
void append_snapshot_reply(document::Builder& reply, DocumentView fields, HybridTime time) {
  const document::Field first = fields.get_first_field();
  const bool has_cursor = first.name == "cursor";
  if (has_cursor) reply.begin_document("cursor");
  reply.append_fields(has_cursor ? first.value.as_document() : fields)
      .append_timestamp("atClusterTime", to_underlying(time));
  if (has_cursor) reply.end_nested();
}

Task<Status> run_snapshot_read(Context& context) {
  context.transaction = std::make_shared<Transaction>(context.services.runtime);
  CO_RETURN_IF_ERROR(co_await open_snapshot(context, *context.transaction));
  document::Builder frame = std::exchange(context.reply, {});
  CO_RETURN_IF_ERROR(co_await context.command->handler(context));
  const std::string fields = std::exchange(context.reply, std::move(frame)).finish();
  append_snapshot_reply(context.reply, DocumentView(fields), context.transaction->snapshot_time);
  context.operation_time = context.transaction->snapshot_time;
  co_return Status();
}

Result<std::shared_ptr<Transaction>> select_transaction(Context& context) {
  TransactionRegistry& registry = *context.services.transactions;
  const std::int64_t number = *context.request.transaction_number;
  TransactionRegistry::SessionKey session = make_session_key(context);
  std::shared_ptr<Transaction> last = registry.find_transaction(session);
  if (last && number < last->number) {
    return make_error(ErrorCode::transaction_too_old,
                      "txnNumber={} is below {}, which the session has used since", number,
                      last->number);
  }
  const bool is_known = last && number == last->number;
  if (!context.request.transaction.is_start) {
    if (is_known) return last;
    return make_error(ErrorCode::no_such_transaction,
                      "this router has not started a transaction with txnNumber={}", number);
  }
  if (is_known) {
    return make_error(ErrorCode::conflicting_operation_in_progress,
                      "the transaction with txnNumber={} has already been started", number);
  }
  return registry.start_transaction(std::move(session), number);
}

Status check_active(const Transaction& transaction) {
  if (transaction.state == State::active) return {};
  if (transaction.state == State::aborted) return make_aborted_error(transaction);
  if (transaction.state == State::committed) return make_committed_error(transaction.number);
  return make_error(ErrorCode::conflicting_operation_in_progress,
                    "the transaction with txnNumber={} is being committed", transaction.number);
}

Task<Status> execute_statement(Context& context, Transaction& transaction) {
  if (context.request.transaction.is_start) {
    CO_RETURN_IF_ERROR(co_await open_snapshot(context, transaction));
  } else {
    // Shedding a transaction that has begun would prolong its locks.
    context.admission.call_count = 1;
  }
  CO_RETURN_IF_ERROR(co_await context.command->handler(context));
  // The statement may have needed no shard.
  set_snapshot_time(context);
  co_return Status();
}

Task<Status> run_statement(Context& context) {
  TransactionRegistry& registry = *context.services.transactions;
  CO_ASSIGN_OR_RETURN(context.transaction, select_transaction(context));
  const std::shared_ptr<Transaction> transaction = context.transaction;
  absl::Cleanup abort_if_interrupted = [&] {
    registry.abort_transaction(*transaction, "by an interrupted statement");
  };
  const Mutex::Lock lock = co_await transaction->mutex.lock();
  CO_RETURN_IF_ERROR(check_active(*transaction));
  Status status = co_await execute_statement(context, *transaction);
  std::move(abort_if_interrupted).Cancel();
  if (!status.ok()) {
    // The collection has been dropped, renamed or redefined.
    if (status.error().code == ErrorCode::query_plan_killed)
      status.error().code = ErrorCode::snapshot_unavailable;
    // It precedes the next statement, which is waiting for the mutex.
    abort_after_statement(context, status.error().code);
    co_return status;
  }
  for (const auto& [privilege, database] : context.required_privileges)
    transaction->required_privileges.emplace(privilege, database);
  // A driver keeps the last token that it receives, and this reply may follow that of a later
  // write.
  if (context.request.transaction.is_start || !transaction->participants.empty())
    RecoveryToken::make(*transaction).append_to_reply(context.reply);
  context.operation_time = transaction->snapshot_time;
  co_return status;
}

}  // namespace

Task<Status> run_in_snapshot(Context& context) {
  CO_RETURN_IF_ERROR(co_await wait_for_shards(context));
  if (ends_transaction(context.command->name)) co_return co_await context.command->handler(context);
  if (context.request.transaction.has_autocommit) co_return co_await run_statement(context);
  if (context.command->name == "getMore") co_return co_await context.command->handler(context);
  co_return co_await run_snapshot_read(context);
}

void abort_after_statement(Context& context, ErrorCode code) {
  TransactionRegistry& registry = *context.services.transactions;
  const std::shared_ptr<Transaction> transaction =
      registry.find_transaction(make_session_key(context));
  if (transaction && transaction->number == context.request.transaction_number)
    registry.abort_transaction(*transaction, "by the error " + get_code_name(code));
}

Status continue_snapshot(Context& context, const std::shared_ptr<Transaction>& origin) {
  if (!context.transaction && origin && origin->id.empty()) context.transaction = origin;
  if (context.transaction == origin) return {};
  return make_error(ErrorCode{50740},
                    "a getMore must be in the transaction that opened its cursor, and in no other");
}

}  // namespace waybill::router
