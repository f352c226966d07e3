#include "router/transaction/snapshot_calls.h"

#include <algorithm>

#include "messages/transaction_methods.h"
#include "router/dispatch/dispatcher.h"
#include "router/transaction/transaction_registry.h"

namespace waybill::router {
namespace {

namespace methods = messages::transaction_methods;

bool is_opened(const Transaction& transaction, ShardId shard) {
  const std::vector<std::uint32_t>& ids = transaction.opened_shard_ids;
  return ids.empty() || std::ranges::count(ids, to_underlying(shard)) > 0;
}

// For a shard that did not answer when the snapshot began.
Task<Status> open_late(Context& context, Transaction& transaction, ShardId shard) {
  Services& services = context.services;
  WAYBILL_PROBE(services.runtime, "snapshot_opened_late");
  std::vector<ShardId> shards(1, shard);
  CO_ASSIGN_OR_RETURN(const HybridTime applied_time,
                      co_await services.transactions->get_snapshot_opener().open_shards(
                          std::move(shards), context.get_deadline()));
  if (applied_time > transaction.snapshot_time) {
    co_return make_error(ErrorCode::snapshot_unavailable,
                         "shard {} did not answer when the transaction began",
                         services.shards.get_shard_name(shard));
  }
  transaction.opened_shard_ids.push_back(to_underlying(shard));
  co_return Status();
}

template <typename Request, typename Reply, typename Read>
Task<Result<Reply>> call_snapshot(Context& context, Dispatcher& dispatcher,
                                  rpc::Method<Request, Reply> method, ShardId shard,
                                  const Read& read) {
  Request request;
  *request.mutable_read() = read;
  CO_RETURN_IF_ERROR(co_await fill_snapshot_context(
      context, shard, dispatcher.get_collection_name(), *request.mutable_context()));
  co_return co_await dispatcher.call_primary(method, shard, request);
}

}  // namespace

Task<Status> fill_snapshot_context(Context& context, ShardId shard,
                                   std::string_view collection_name,
                                   messages::SnapshotContext& snapshot) {
  Transaction& transaction = *context.transaction;
  if (!is_opened(transaction, shard))
    CO_RETURN_IF_ERROR(co_await open_late(context, transaction, shard));
  snapshot.set_snapshot_time(to_underlying(transaction.snapshot_time));
  snapshot.mutable_opened_shard_ids()->Add(transaction.opened_shard_ids.begin(),
                                           transaction.opened_shard_ids.end());
  snapshot.set_was_collection_absent(transaction.absent_names.contains(collection_name));
  for (const messages::Participant& participant : transaction.participants) {
    if (ShardId{participant.shard().id()} != shard) continue;
    snapshot.set_transaction_id(transaction.id);
    snapshot.set_participant_term(participant.term());
  }
  co_return Status();
}

Task<Result<messages::GetReply>> read_snapshot(Context& context, Dispatcher& dispatcher,
                                               ShardId shard, const messages::GetRequest& read) {
  return call_snapshot(context, dispatcher, methods::get_documents, shard, read);
}

Task<Result<messages::ScanReply>> read_snapshot(Context& context, Dispatcher& dispatcher,
                                                ShardId shard, const messages::ScanRequest& read) {
  return call_snapshot(context, dispatcher, methods::scan_documents, shard, read);
}

Task<Status> check_absent_in_snapshot(Context& context, std::string_view collection_name) {
  Services& services = context.services;
  Transaction& transaction = *context.transaction;
  if (transaction.absent_names.contains(collection_name)) co_return Status();
  messages::CheckAbsentNameRequest request;
  request.set_snapshot_time(to_underlying(transaction.snapshot_time));
  request.set_name(std::string(collection_name));
  std::vector<Task<Result<messages::TransactionAcknowledgement>>> calls;
  // Any shard may have been an owner.
  for (const auto& [shard, state] : services.shards.get_shards()) {
    if (!state.is_listed) continue;
    calls.push_back(state.client->call_primary_idempotent(methods::check_absent_name, request,
                                                          context.get_deadline()));
  }
  for (const auto& reply : co_await when_all(services.runtime, std::move(calls)))
    CO_RETURN_IF_ERROR(reply);
  transaction.absent_names.emplace(collection_name);
  co_return Status();
}

}  // namespace waybill::router
