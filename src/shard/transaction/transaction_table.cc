#include "shard/transaction/transaction_table.h"

#include "runtime/executor.h"
#include "shard/ownership/catalog.h"
#include "shard/transaction/transaction_keys.h"
#include "shard/transaction/transaction_records.pb.h"
#include "storage/store/range_reader.h"

namespace waybill::shard {
namespace {

// A statement that arrives later takes locks that no router releases. They then last for the
// transaction's lifetime, or until a write or the same session needs them.
constexpr Duration aborted_retention = 5s;

}  // namespace

Error make_aborted_error(const LogContext& context) {
  return make_error(ErrorCode::no_such_transaction,
                    "the transaction has been aborted on {}: by an error, by its lifetime, by a "
                    "failover, or for a write or a catalog change that needed its documents",
                    context.replica.get_replica_set().name());
}

TransactionTable::TransactionTable(Runtime& runtime, LogContext& context)
    : context_(context),
      memory_charge_(get_memory_budget(runtime, MemoryUse::transactions).add_charge(0)),
      added_(runtime),
      prepared_count_(runtime.get_metrics().get_gauge(
          "waybill_prepared_transactions", "Transactions that await their coordinator.")),
      lost_decision_count_(runtime.get_metrics().get_gauge(
          "waybill_lost_transaction_decisions", "Prepared transactions that await an operator.")) {}

TransactionPointer TransactionTable::find_transaction(std::string_view id) const {
  const auto found = transactions_.find(id);
  return found == transactions_.end() ? nullptr : found->second;
}

Transaction* TransactionTable::find_oldest_prepared() const {
  // Every holder is a Transaction.
  return static_cast<Transaction*>(context_.catalog.get_locks().find_oldest_prepared());
}

const TransactionPointer& TransactionTable::add_transaction(std::string_view id) {
  TransactionPointer& transaction = transactions_[std::string(id)];
  if (!transaction) {
    transaction = std::make_shared<Transaction>(context_.runtime, id);
    added_.notify_all();
  }
  return transaction;
}

Result<TransactionPointer> TransactionTable::open_transaction(
    const messages::SnapshotContext& snapshot) {
  ASSIGN_OR_RETURN(const replication::Term term, context_.replica.check_primary());
  if (!messages::TransactionId::parse(snapshot.transaction_id()))
    return make_error(ErrorCode::bad_value, "transaction_id is malformed");
  TransactionPointer transaction = find_transaction(snapshot.transaction_id());
  if (snapshot.participant_term() != 0 &&
      (!transaction || replication::Term{snapshot.participant_term()} != term)) {
    return make_aborted_error(context_);
  }
  if (!transaction) {
    transaction = add_transaction(snapshot.transaction_id());
    transaction->term = term;
    transaction->due_time =
        context_.runtime.get_deadline_after(context_.options.transaction_lifetime);
  }
  if (!transaction->is_active()) return make_aborted_error(context_);
  return transaction;
}

void TransactionTable::abort_transaction(std::string_view id) {
  Transaction& transaction = *add_transaction(id);
  CHECK(transaction.logged_part_count == 0,
        "a transaction with {} logged parts is aborted in memory", transaction.logged_part_count);
  context_.catalog.get_locks().end_holder(transaction);
  discard_writes(transaction);
  transaction.due_time = context_.runtime.get_deadline_after(aborted_retention);
}

void TransactionTable::remove_transaction(const Transaction& transaction) {
  CHECK(transaction.has_ended(), "a transaction in state={} is removed",
        to_underlying(transaction.get_state()));
  end_transaction(transactions_.at(transaction.id));
}

void TransactionTable::mark_decision_lost(Transaction& transaction) {
  if (transaction.has_ended() || std::exchange(transaction.is_decision_lost, true)) return;
  lost_decision_count_.add_value(1);
  transaction.get_condition().notify_all();
}

void TransactionTable::end_transaction(TransactionPointer transaction) {
  if (std::exchange(transaction->is_decision_lost, false)) lost_decision_count_.add_value(-1);
  LockTable& locks = context_.catalog.get_locks();
  locks.end_holder(*transaction);
  discard_writes(*transaction);
  transactions_.erase(transaction->id);
  prepared_count_.set_value(static_cast<std::int64_t>(locks.get_prepared_count()));
}

Status TransactionTable::add_write(Transaction& transaction, WriteSet::Write write,
                                   storage::Value first_event,
                                   std::span<const Mutation> index_entries) {
  WriteSet& write_set = transaction.write_set;
  const Options& options = context_.options;
  byte_count_ -= write_set.get_byte_count();
  const std::size_t other_bytes = memory_charge_.get_byte_count() - write_set.get_memory_bytes();
  write_set.add_write(std::move(write), std::move(first_event), index_entries);
  memory_charge_.resize(other_bytes + write_set.get_memory_bytes());
  context_.store.resize_value_cache();
  byte_count_ += write_set.get_byte_count();
  if (write_set.get_document_count() > options.max_transaction_documents ||
      write_set.get_memory_bytes() - write_set.get_event_bytes() > options.max_transaction_bytes) {
    return make_error(ErrorCode::transaction_too_large,
                      "a transaction can write at most {} documents and {} bytes on one shard",
                      options.max_transaction_documents, options.max_transaction_bytes);
  }
  if (write_set.get_event_bytes() > options.max_transaction_bytes) {
    return make_error(ErrorCode::transaction_too_large,
                      "the change events of the documents that a transaction writes more than once "
                      "can have at most {} bytes on one shard",
                      options.max_transaction_bytes);
  }
  if (memory_charge_.get_byte_count() <= options.max_total_transaction_bytes)
    return check_decision_space();
  return make_error(ErrorCode::write_conflict,
                    "the open transactions on {} have written more than {} bytes",
                    context_.replica.get_replica_set().name(), options.max_total_transaction_bytes);
}

Status TransactionTable::check_decision_space() const {
  // An entry also has change records and index entries.
  return 2 * byte_count_ <= reserved_decision_bytes ? Status()
                                                    : context_.replica.check_free_space();
}

Status TransactionTable::reserve_decision_bytes(Transaction& transaction, std::size_t byte_count) {
  std::size_t total_bytes = byte_count;
  for (const auto& [id, other] : transactions_) {
    if (other.get() == &transaction || other->has_ended()) continue;
    const bool is_prepared = other->get_state() == Transaction::State::prepared;
    total_bytes += other->decision_bytes.value_or(is_prepared ? reserved_decision_bytes : 0);
  }
  if (total_bytes > reserved_decision_bytes) RETURN_IF_ERROR(context_.replica.check_free_space());
  transaction.decision_bytes = byte_count;
  return {};
}

void TransactionTable::discard_writes(Transaction& transaction) {
  WriteSet write_set = std::exchange(transaction.write_set, {});
  byte_count_ -= write_set.get_byte_count();
  memory_charge_.resize(memory_charge_.get_byte_count() - write_set.get_memory_bytes());
  if (write_set.get_memory_bytes() > context_.options.slice_bytes)
    destroy_in_background(context_.runtime, std::move(write_set));
}

Task<Status> TransactionTable::load_prepared() {
  while (!transactions_.empty()) end_transaction(transactions_.begin()->second);
  storage::RangeReader reader(context_.store, storage::make_prefix_range(prepared_tag),
                              context_.options.slice_documents);
  while (!reader.is_complete()) {
    CO_ASSIGN_OR_RETURN(std::vector<storage::KeyValue> entries, co_await reader.read_chunk());
    for (auto& [key, value] : entries) {
      CO_RETURN_IF_ERROR(apply_prepared_part(
          {MutationKind::put, std::move(key), storage::make_value(std::move(value))}));
    }
  }
  co_return Status();
}

Status TransactionTable::apply_prepared_part(const Mutation& mutation) {
  const std::string_view id = get_prepared_id(mutation.key);
  if (!mutation.value) {
    if (TransactionPointer transaction = find_transaction(id))
      end_transaction(std::move(transaction));
    return {};
  }
  ASSIGN_OR_RETURN(PreparedPart part, parse_record<PreparedPart>(*mutation.value));
  LockTable& locks = context_.catalog.get_locks();
  Transaction& transaction = *add_transaction(id);
  if (part.has_coordinator()) {
    transaction.coordinator = std::move(*part.mutable_coordinator());
    transaction.preceding_position = {.index = part.preceding_index(),
                                      .time = HybridTime{part.preceding_time()}};
    locks.mark_prepared(transaction, HybridTime{part.prepare_time()});
    prepared_count_.set_value(static_cast<std::int64_t>(locks.get_prepared_count()));
  }
  for (const std::string& key : part.locked_keys()) locks.add_lock(transaction, key);
  transaction.applied_lock_count += part.locked_keys_size();
  transaction.logged_part_count =
      std::max(transaction.logged_part_count, ++transaction.applied_part_count);
  return {};
}

void TransactionTable::apply_commit(std::string_view id, HybridTime commit_time) {
  TransactionPointer transaction = find_transaction(id);
  if (!transaction) return;
  transaction->commit_time = commit_time;
  end_transaction(std::move(transaction));
}

void TransactionTable::handle_step_down() {
  for (auto next = transactions_.begin(); next != transactions_.end();) {
    const TransactionPointer transaction = (next++)->second;
    if (transaction->applied_part_count == 0) {
      end_transaction(transaction);
      continue;
    }
    discard_writes(*transaction);
    // The successor may lack the other parts, and grant their locks to another transaction.
    context_.catalog.get_locks().truncate_locks(*transaction, transaction->applied_lock_count);
    transaction->term = {};
    transaction->logged_part_count = transaction->applied_part_count;
    transaction->is_resolving = transaction->is_finishing = false;
    transaction->get_condition().notify_all();
  }
}

}  // namespace waybill::shard
