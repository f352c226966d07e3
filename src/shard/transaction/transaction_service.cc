#include "shard/transaction/transaction_service.h"

#include "messages/transaction_methods.h"
#include "shard/administration/user_replication.h"
#include "shard/execution/request_gate.h"
#include "shard/transaction/record_expiry.h"
#include "shard/transaction/statements.h"

namespace waybill::shard {
namespace {

namespace methods = messages::transaction_methods;

Task<Result<messages::TransactionAcknowledgement>> acknowledge(Task<Status> operation) {
  CO_RETURN_IF_ERROR(co_await operation);
  co_return messages::TransactionAcknowledgement();
}

std::string_view get_state_name(const Transaction& transaction) {
  if (transaction.is_decision_lost) return "decisionLost";
  if (transaction.get_state() == Transaction::State::prepared) return "prepared";
  return transaction.is_active() ? "active" : "committing";
}

Task<Result<messages::ListTransactionsReply>> list_transactions(
    TransactionContext& context, const messages::ListTransactionsRequest& request) {
  constexpr int max_listed_count = 1000;
  CO_RETURN_IF_ERROR(context.replica.check_primary());
  CO_RETURN_IF_ERROR(check_users_version(context, request.users_version()));
  messages::ListTransactionsReply reply;
  for (const auto& [id, transaction] : context.transactions.get_transactions()) {
    if (transaction->get_lock_count() == 0) continue;
    messages::TransactionDescription& description = *reply.add_transactions();
    description.set_transaction_id(id);
    description.set_state(std::string(get_state_name(*transaction)));
    description.set_lock_count(transaction->get_lock_count());
    description.set_coordinator_name(transaction->coordinator.shard().name());
    if (reply.transactions_size() == max_listed_count) break;
  }
  co_return reply;
}

Task<Status> finish_transaction(TransactionContext& context, Participant& participant,
                                const messages::FinishTransactionRequest& request) {
  CO_RETURN_IF_ERROR(check_users_version(context, request.users_version()));
  co_return co_await participant.finish_transaction(request);
}

}  // namespace

TransactionService::TransactionService(LogContext& log_context, ReadContext& read_context,
                                       DocumentWriter& document_writer, rpc::Client& client)
    : history_(log_context.runtime, log_context),
      transactions_(log_context.runtime, log_context),
      context_{log_context, read_context, document_writer, history_, transactions_},
      peers_(log_context, client),
      coordinator_(log_context.runtime, context_, peers_),
      participant_(log_context.runtime, context_, peers_),
      primary_tasks_(log_context.runtime, WorkClass::maintenance) {
  register_handlers(read_context.server);
}

template <typename Request, typename Reply>
Task<Result<Reply>> TransactionService::serve_statement(const Request& request,
                                                        Task<Result<Reply>> handler) {
  RequestGate::Permit permit;
  CO_RETURN_IF_ERROR(co_await context_.read_context.request_gate.admit_request(request, permit));
  co_return co_await handler;
}

void TransactionService::register_handlers(rpc::Server& server) {
  server.register_handler(methods::open_snapshot,
                          [this](auto&& request) { return open_snapshot(context_, request); });
  server.register_handler(methods::list_transactions,
                          [this](auto&& request) { return list_transactions(context_, request); });
  server.register_handler(methods::check_absent_name, [this](auto&& request) {
    return acknowledge(check_absent_name(context_, request));
  });
  server.register_handler(methods::check_participant, [this](auto&& request) {
    return acknowledge(check_participant(context_, request));
  });
  server.register_handler(methods::get_documents, [this](auto&& request) {
    return this->serve_statement(request.read(), get_snapshot_documents(context_, request));
  });
  server.register_handler(methods::scan_documents, [this](auto&& request) {
    return this->serve_statement(request.read(), scan_snapshot_documents(context_, request));
  });
  server.register_handler(methods::write_documents, [this](auto&& request) {
    return this->serve_statement(request.write(), write_transaction_documents(context_, request));
  });
  server.register_handler(methods::commit_transaction, [this](auto&& request) {
    return coordinator_.commit_transaction(request);
  });
  server.register_handler(methods::resolve_transaction, [this](auto&& request) {
    return coordinator_.resolve_transaction(request);
  });
  server.register_handler(methods::prepare_transaction, [this](auto&& request) {
    return participant_.prepare_transaction(request);
  });
  server.register_handler(methods::finish_transaction, [this](auto&& request) {
    return acknowledge(finish_transaction(context_, participant_, request));
  });
}

Status TransactionService::apply_entry(std::span<const Mutation> mutations, HybridTime time) {
  VersionHistory::CommitOrigin origin{time};
  for (const Mutation& mutation : mutations) {
    if (mutation.key == commit_marker_key) {
      ASSIGN_OR_RETURN(const auto marker, parse_record<CommitMarker>(*mutation.value));
      origin = {HybridTime{marker.commit_time()}, marker.coordinator_shard_id()};
      CHECK(origin.coordinator_shard_id == 0 ? origin.time == time : origin.time < time,
            "commit_time={} is in an entry of time={}", marker.commit_time(), to_underlying(time));
      if (origin.coordinator_shard_id != 0) {
        const TransactionPointer transaction =
            transactions_.find_transaction(marker.transaction_id());
        if (transaction) origin.prepare_time = transaction->get_prepare_time();
      }
      transactions_.apply_commit(marker.transaction_id(), origin.time);
    } else if (mutation.key.starts_with(prepared_tag)) {
      RETURN_IF_ERROR(transactions_.apply_prepared_part(mutation));
    } else {
      break;
    }
  }
  return history_.is_recording() ? history_.record_entry(mutations, time, origin) : Status();
}

void TransactionService::start_primary_tasks() {
  coordinator_.start_tasks();
  participant_.start_tasks();
  primary_tasks_.spawn(run_transaction_record_expiry(context_));
}

void TransactionService::stop_primary_tasks() {
  primary_tasks_.cancel_all();
  coordinator_.stop_tasks();
  participant_.stop_tasks();
  history_.clear();
  transactions_.handle_step_down();
}

}  // namespace waybill::shard
