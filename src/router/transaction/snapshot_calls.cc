#include "router/transaction/snapshot_calls.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "messages/change_reader.h"
#include "messages/transaction_id.h"
#include "messages/transaction_methods.h"
#include "router/dispatch/config_calls.h"
#include "router/dispatch/dispatcher.h"
#include "router/transaction/session_transaction.h"
#include "router/transaction/transaction_registry.h"

namespace waybill::router {
namespace {

namespace methods = messages::transaction_methods;

bool is_opened(const Transaction& transaction, ShardId shard) {
  return transaction.is_certain || transaction.late_times.contains(shard) ||
         std::ranges::count(transaction.opened_shard_ids, to_underlying(shard)) > 0;
}

std::uint64_t compute_retry_hash(const Context& context, std::int64_t transaction_number) {
  return compute_checksum(context.request.session_id) + transaction_number;
}

Task<Status> open_shard(Context& context, Transaction& transaction, ShardId shard) {
  Services& services = context.services;
  SnapshotOpener& opener = services.transactions->get_snapshot_opener();
  // The caller's next attempt checks whether the shard still owns the keys.
  const MonotonicTime deadline =
      std::min(context.get_deadline(),
               services.runtime.get_deadline_after(services.options.attempt_timeout));
  ++transaction.opening_count;
  const absl::Cleanup end_opening = [&] {
    if (--transaction.opening_count == 0) transaction.opened.notify_all();
  };
  std::vector<ShardId> shards(1, shard);
  CO_ASSIGN_OR_RETURN(const HybridTime applied_time,
                      co_await opener.open_shards(std::move(shards), deadline));
  if (transaction.has_snapshot_time) {
    WAYBILL_PROBE(services.runtime, "snapshot_opened_late");
    transaction.late_times.emplace(shard, applied_time);
    co_return Status();
  }
  transaction.opened_shard_ids.push_back(to_underlying(shard));
  if (opener.is_retry_announced(shard, compute_retry_hash(context, transaction.number))) {
    WAYBILL_PROBE(services.runtime, "snapshot_retried_on_all_shards");
    co_await open_available_shards(context);
  }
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
  Result<Reply> reply = co_await dispatcher.call_primary(method, shard, request);
  if (!reply.ok() && reply.error().detail == messages::uncertain_detail) {
    WAYBILL_PROBE(context.services.runtime, "snapshot_met_uncertain_version");
    // Otherwise a scan beside steady writes could fail in every attempt.
    co_await context.services.transactions->get_snapshot_opener().announce_retry(
        compute_retry_hash(context, context.transaction->number + 1), context.get_deadline());
  }
  co_return reply;
}

// Fails if a shard has been removed since the snapshot's time, and with it its record of the names
// that have ended.
Task<Status> check_shard_removals(Context& context, std::string_view collection_name) {
  constexpr std::uint32_t max_fetch_bytes = 512 * kibibyte;
  Services& services = context.services;
  const MonotonicTime deadline = context.get_deadline();
  messages::ChangesRequest request;
  request.set_scope(std::string(collection_name));
  request.set_after_time(to_underlying(context.transaction->snapshot_time));
  // The first request reads no entry, and has a confirmed primary's latest time.
  std::optional<std::uint64_t> end_time;
  while (!end_time || request.after_time() < *end_time) {
    const Result<messages::ChangesReply> reply = co_await messages::fetch_changes(
        services.runtime, services.rpc_client, services.config_client, request, deadline);
    if (!reply.ok() && is_internal_code(reply.error().code)) co_return reply.error();
    const auto is_removal = [](const messages::Change& change) {
      return change.kind() == messages::Change::SHARD_REMOVAL;
    };
    if (!reply.ok() || std::ranges::any_of(reply->changes(), is_removal)) {
      co_return make_error(ErrorCode::snapshot_unavailable,
                           "a shard that may have held {} was removed after the snapshot began{}",
                           collection_name, reply.ok() ? "" : ", or " + reply.error().message);
    }
    if (end_time) request.set_after_time(std::max(request.after_time(), reply->complete_time()));
    if (!end_time) end_time = reply->complete_time();
    request.set_max_bytes(max_fetch_bytes);
  }
  co_return Status();
}

// Fails if a collection of this name has been dropped or renamed since the snapshot's time.
Task<Status> check_name_history(Context& context, std::string_view collection_name) {
  Services& services = context.services;
  const Transaction& transaction = *context.transaction;
  messages::CheckAbsentNameRequest request;
  request.set_snapshot_time(to_underlying(transaction.snapshot_time));
  request.set_name(std::string(collection_name));
  // Any shard may have been an owner, also one that this router has not heard of.
  CO_RETURN_IF_ERROR(co_await list_shards(context));
  std::vector<Task<Result<messages::TransactionAcknowledgement>>> calls;
  for (const auto& [shard, state] : services.shards.get_shards()) {
    if (!state.is_listed) continue;
    calls.push_back(state.client->call_primary_idempotent(methods::check_absent_name, request,
                                                          context.get_deadline()));
  }
  for (const auto& reply : co_await when_all(services.runtime, std::move(calls)))
    CO_RETURN_IF_ERROR(reply);
  co_return co_await check_shard_removals(context, collection_name);
}

}  // namespace

void set_snapshot_time(Context& context, std::optional<HybridTime> time) {
  Transaction& transaction = *context.transaction;
  if (std::exchange(transaction.has_snapshot_time, true)) return;
  Runtime& runtime = context.services.runtime;
  transaction.snapshot_time = time.value_or(runtime.get_hybrid_clock().get_time());
  transaction.opened.notify_all();
  if (!context.request.transaction.has_autocommit) return;
  transaction.id = messages::TransactionId{transaction.snapshot_time, runtime.generate_random(),
                                           transaction.number, encode_session(context)}
                       .encode();
}

Task<> open_available_shards(Context& context) {
  Transaction& transaction = *context.transaction;
  if (transaction.has_snapshot_time) co_return;
  std::vector<std::uint32_t> ids =
      co_await context.services.transactions->get_snapshot_opener().open_available_shards(
          context.get_deadline());
  if (transaction.has_snapshot_time) co_return;
  std::ranges::copy(ids, std::back_inserter(transaction.opened_shard_ids));
  set_snapshot_time(context);
}

Task<Status> fill_snapshot_context(Context& context, ShardId shard,
                                   std::string_view collection_name,
                                   messages::SnapshotContext& snapshot) {
  Transaction& transaction = *context.transaction;
  if (!is_opened(transaction, shard))
    CO_RETURN_IF_ERROR(co_await open_shard(context, transaction, shard));
  while (!transaction.has_snapshot_time && transaction.opening_count > 0)
    co_await transaction.opened.wait();
  set_snapshot_time(context);
  snapshot.set_snapshot_time(to_underlying(transaction.snapshot_time));
  if (!transaction.is_certain) {
    const auto late = transaction.late_times.find(shard);
    snapshot.set_uncertain_time(to_underlying(
        std::max(transaction.snapshot_time,
                 late == transaction.late_times.end() ? HybridTime{} : late->second)));
  }
  snapshot.mutable_opened_shard_ids()->Add(transaction.opened_shard_ids.begin(),
                                           transaction.opened_shard_ids.end());
  std::erase_if(transaction.used_versions, [](const auto& used) { return used.expired(); });
  for (const auto& used : transaction.used_versions) {
    const auto [owner, version] = *used.lock();
    if (owner == shard) snapshot.add_used_write_set_versions(version);
  }
  snapshot.set_was_collection_absent(transaction.absent_names.contains(collection_name));
  // The collection that exists now may not be the first since the snapshot.
  if (snapshot.was_collection_absent() && !transaction.created_names.contains(collection_name)) {
    CO_RETURN_IF_ERROR(co_await check_name_history(context, collection_name));
    transaction.created_names.emplace(collection_name);
  }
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
  Transaction& transaction = *context.transaction;
  // A name in created_names has had a collection since the last check, so it needs another.
  if (transaction.absent_names.contains(collection_name) &&
      !transaction.created_names.contains(collection_name))
    co_return Status();
  CO_RETURN_IF_ERROR(co_await check_name_history(context, collection_name));
  transaction.absent_names.emplace(collection_name);
  co_return Status();
}

Task<Status> check_view_in_snapshot(Context& context, Dispatcher& dispatcher, ShardId shard,
                                    const messages::GetRequest& probe) {
  Result<messages::GetReply> reply = co_await read_snapshot(context, dispatcher, shard, probe);
  if (reply.ok()) co_return Status();
  if (reply.error().code != ErrorCode::snapshot_unavailable) co_return std::move(reply).error();
  // The view has been created, changed or moved since, and its latest definition applies.
  co_return co_await check_name_history(context, dispatcher.get_collection_name());
}

Task<Status> check_participants(Context& context) {
  const Transaction& transaction = *context.transaction;
  std::vector<messages::SnapshotContext> requests(transaction.participants.size());
  std::vector<Task<Result<messages::TransactionAcknowledgement>>> calls;
  calls.reserve(requests.size());
  for (const messages::Participant& participant : transaction.participants) {
    messages::SnapshotContext& request = requests[calls.size()];
    request.set_transaction_id(transaction.id);
    request.set_participant_term(participant.term());
    const ShardState& state =
        *context.services.shards.find_shard(ShardId{participant.shard().id()});
    calls.push_back(state.client->call_primary_idempotent(methods::check_participant, request,
                                                          context.get_deadline()));
  }
  for (const auto& reply : co_await when_all(context.services.runtime, std::move(calls)))
    CO_RETURN_IF_ERROR(reply);
  co_return Status();
}

}  // namespace waybill::router
