#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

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

// Evaluates all items that name a document at once, because that derives all of its keys.
class ItemEvaluator {
 public:
  enum class Source : std::uint8_t { stored, written };

  explicit ItemEvaluator(const CheckHoldersRequest& request) : request_(request) {
    for (int position = 0; position < request.items_size(); ++position)
      groups_[request.items(position).key()].positions.push_back(position);
  }

  State evaluate_item(const GlobalIndex& index, int position, const storage::Value& document,
                      Source source) {
    if (!document) return HolderCheckResult::RELEASED;
    Group& group = groups_.at(request_.items(position).key());
    Evaluation& evaluation = group.evaluations[to_underlying(source)];
    if (evaluation.document.lock() != document)
      evaluation = {document, evaluate_items(index, group.positions, *document)};
    return evaluation
        .states[std::ranges::lower_bound(group.positions, position) - group.positions.begin()];
  }

 private:
  struct Evaluation {
    std::weak_ptr<const std::string> document;
    // Parallel to Group::positions.
    std::vector<State> states;
  };
  struct Group {
    // In the request's items, ascending.
    std::vector<int> positions;
    // By Source.
    std::array<Evaluation, 2> evaluations;
  };

  std::vector<State> evaluate_items(const GlobalIndex& index, std::span<const int> positions,
                                    const std::string& document) const {
    const std::vector<std::string> index_keys = index.get_stored_keys(&document);
    absl::flat_hash_set<std::string> entry_keys;
    for (const std::string& index_key : index_keys)
      entry_keys.insert(index.make_entry_key(index_key, request_.items(positions.front()).key()));
    std::vector<State> states;
    for (const int position : positions) {
      const CheckHoldersRequest::Item& item = request_.items(position);
      if (std::ranges::binary_search(index_keys, item.index_key())) {
        states.push_back(HolderCheckResult::HELD);
      } else {
        states.push_back(entry_keys.contains(item.entry_key()) ? HolderCheckResult::SHARED
                                                               : HolderCheckResult::RELEASED);
      }
    }
    return states;
  }

  const CheckHoldersRequest& request_;
  absl::flat_hash_map<std::string_view, Group> groups_;
};

// A transaction adds a holder only once the write is in its write set.
State evaluate_locked_document(const GlobalIndex& index, const CheckHoldersRequest& request,
                               ItemEvaluator& evaluator, int position, State stored_state,
                               const Transaction& transaction, std::string_view storage_key) {
  if (!transaction.is_active()) return HolderCheckResult::PENDING;
  const std::optional<storage::Value> written = transaction.write_set.find_document(storage_key);
  if (!written) return stored_state;
  const State written_state =
      evaluator.evaluate_item(index, position, *written, ItemEvaluator::Source::written);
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
                           ItemEvaluator& evaluator, int position) {
  const CheckHoldersRequest::Item& item = request.items(position);
  const GlobalIndex* const index = schema.find_global_index(request.index_id());
  if (index == nullptr) return HolderCheckResult::PENDING;
  const std::string storage_key = schema.make_document_key(item.key());
  ASSIGN_OR_RETURN(const storage::Value document, write_batch.read(storage_key));
  State state = evaluator.evaluate_item(*index, position, document, ItemEvaluator::Source::stored);
  if (!request.transaction_id().empty() &&
      has_write_conflict(context.shard, request, schema, item.key()))
    return HolderCheckResult::PENDING;
  LockTable& locks = context.shard.catalog.get_locks();
  // Every holder is a Transaction.
  if (const auto* transaction = static_cast<Transaction*>(locks.find_holder(storage_key))) {
    state = evaluate_locked_document(*index, request, evaluator, position, state, *transaction,
                                     storage_key);
    if (state == HolderCheckResult::PENDING && request.priority_time() != 0) {
      const std::array<Mutation, 1> write{{{MutationKind::put, storage_key}}};
      std::ignore = locks.check_mutations(write, context.shard.options.transaction_lock_delay);
    }
  }
  if (state == HolderCheckResult::HELD || state == HolderCheckResult::PENDING) return state;
  const HybridTime priority_time{request.priority_time() != 0 ? request.priority_time()
                                                              : UINT64_MAX};
  return context.entry_writer.revoke_claims(storage_key, request.index_id(), item.entry_key(),
                                            priority_time)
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
  ItemEvaluator evaluator(request);
  const ItemStager check = [&](WriteBatch& write_batch, const Collection& collection,
                               int index) -> Status {
    const CheckHoldersRequest::Item& item = request.items(index);
    ASSIGN_OR_RETURN(const State state, check_holder(context, write_batch, *collection.schema,
                                                     request, evaluator, index));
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
