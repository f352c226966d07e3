#include "messages/transaction_id.h"
#include "shard/global_index/global_index_context.h"
#include "shard/ownership/ownership_check.h"
#include "shard/state/overlay.h"
#include "shard/state/write_batch.h"

namespace waybill::shard {
namespace {

using messages::CheckHoldersRequest;
using messages::HolderCheckResult;
using State = HolderCheckResult::State;

State evaluate_document(const GlobalIndex& index, const CheckHoldersRequest::Item& item,
                        const storage::Value& document) {
  State state = HolderCheckResult::RELEASED;
  for (const std::string& index_key : index.get_stored_keys(document.get())) {
    if (index_key == item.index_key()) return HolderCheckResult::HELD;
    if (index.make_entry_key(index_key, item.key()) == item.entry_key())
      state = HolderCheckResult::SHARED;
  }
  return state;
}

// A transaction adds a holder only once the write is in its write set.
State evaluate_locked_document(const GlobalIndex& index, const CheckHoldersRequest& request,
                               const CheckHoldersRequest::Item& item, State stored_state,
                               const Transaction& transaction, std::string_view storage_key) {
  if (!transaction.is_active()) return HolderCheckResult::PENDING;
  const std::optional<storage::Value> written = transaction.write_set.find_document(storage_key);
  if (!written) return stored_state;
  const State written_state = evaluate_document(index, item, *written);
  if (written_state == stored_state) return stored_state;
  if (transaction.id == request.transaction_id())
    return written_state == HolderCheckResult::HELD ? written_state : HolderCheckResult::SHARED;
  // Another transaction could miss that the key is about to be free.
  const bool is_held = stored_state == HolderCheckResult::HELD && request.transaction_id().empty();
  return is_held ? stored_state : HolderCheckResult::PENDING;
}

// True if the document has changed since the asking transaction's snapshot, or if this shard has
// lost that transaction's writes, which may have released the key.
bool has_write_conflict(TransactionContext& context, const CheckHoldersRequest& request,
                        const Schema& schema, const std::string& key) {
  const std::string storage_key = schema.make_document_key(key);
  const auto id = messages::TransactionId::parse(request.transaction_id());
  const TransactionPointer transaction =
      context.transactions.find_transaction(request.transaction_id());
  if ((!transaction || !transaction->is_active()) &&
      std::ranges::count(request.participant_set_ids(), context.replica.get_replica_set().id()) >
          0) {
    return true;
  }
  if (!id) return true;
  messages::SnapshotContext snapshot;
  snapshot.set_snapshot_time(to_underlying(id->snapshot_time));
  const std::array<KeyInterval, 1> keys{{{key, get_next_key(key)}}};
  context.history.keep_recording();
  // The history learns of a range's arrival when its entry is applied.
  return context.catalog.has_anticipated_move() ||
         !context.history.check_readable(snapshot, schema, keys).ok() ||
         context.history.is_changed_after(id->snapshot_time, storage_key) ||
         context.overlay.find_value(storage_key).has_value();
}

Result<State> check_holder(GlobalIndexContext& context, WriteBatch& write_batch,
                           const Schema& schema, const CheckHoldersRequest& request,
                           const CheckHoldersRequest::Item& item) {
  const GlobalIndex* const index = schema.find_global_index(request.index_id());
  if (index == nullptr) return HolderCheckResult::PENDING;
  const std::string storage_key = schema.make_document_key(item.key());
  ASSIGN_OR_RETURN(const storage::Value document, write_batch.read(storage_key));
  State state = evaluate_document(*index, item, document);
  if (!request.transaction_id().empty() &&
      has_write_conflict(context.shard, request, schema, item.key()))
    return HolderCheckResult::PENDING;
  LockTable& locks = context.shard.catalog.get_locks();
  // Every holder is a Transaction.
  if (const auto* transaction = static_cast<Transaction*>(locks.find_holder(storage_key))) {
    state = evaluate_locked_document(*index, request, item, state, *transaction, storage_key);
    if (state == HolderCheckResult::PENDING && request.priority_time() != 0) {
      const std::array<Mutation, 1> write{{{MutationKind::put, storage_key}}};
      std::ignore = locks.check_mutations(write, context.shard.options.transaction_lock_delay);
    }
  }
  if (state == HolderCheckResult::HELD || state == HolderCheckResult::PENDING) return state;
  const HybridTime priority_time{request.priority_time() != 0 ? request.priority_time()
                                                              : UINT64_MAX};
  return context.entry_writer.revoke_claims(storage_key, item.entry_key(), priority_time)
             ? state
             : HolderCheckResult::PENDING;
}

}  // namespace

Task<Result<messages::CheckHoldersReply>> check_holders(GlobalIndexContext& context,
                                                        const CheckHoldersRequest& request) {
  replication::Replica& replica = context.shard.replica;
  CO_ASSIGN_OR_RETURN(const replication::Term term, replica.check_primary());
  KeyAccess access{.ignores_loss = request.ignores_loss()};
  HybridTime time = replica.get_applied_time();
  for (const CheckHoldersRequest::Item& item : request.items()) {
    access.keys.push_back(item.key());
    time = std::max(time, HybridTime{item.version()});
  }
  // A claim that begins after this, on this primary or a later one, has a higher version.
  context.shard.runtime.get_hybrid_clock().observe_time(time);
  if (!replica.is_time_reserved(time)) {
    CO_RETURN_IF_ERROR(
        co_await replica.reserve_time(term, time, get_request_deadline(context.shard.runtime)));
  }
  messages::CheckHoldersReply reply;
  const ItemStager check = [&](WriteBatch& write_batch, const Collection& collection,
                               int index) -> Status {
    const CheckHoldersRequest::Item& item = request.items(index);
    ASSIGN_OR_RETURN(const State state,
                     check_holder(context, write_batch, *collection.schema, request, item));
    HolderCheckResult& result = *reply.add_results();
    result.set_state(state);
    result.set_document_key(item.key());
    result.set_time(to_underlying(time));
    return Status();
  };
  CO_RETURN_IF_ERROR(co_await run_item_steps(context.shard, request.header(), access, check));
  co_return reply;
}

}  // namespace waybill::shard
