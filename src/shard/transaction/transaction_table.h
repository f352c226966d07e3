#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>

#include "messages/transaction.pb.h"
#include "messages/transaction_id.h"
#include "runtime/memory_budget.h"
#include "shard/state/contexts.h"
#include "shard/transaction/lock_table.h"
#include "shard/transaction/write_set.h"

namespace waybill::shard {

// One transaction's state on one member.
struct Transaction : LockTable::Holder {
  Transaction(Runtime& runtime, std::string_view encoded_id) : Holder(runtime), id(encoded_id) {}

  bool is_active() const { return get_state() == State::active; }
  bool has_ended() const { return get_state() == State::ended; }

  // An encoded messages::TransactionId.
  const std::string id;
  // In which this member began it, as the primary. Otherwise zero, and write_set is empty.
  replication::Term term{};
  WriteSet write_set;
  // When the primary next acts on it: aborts it if it is active, asks for the decision if it is
  // prepared, or forgets it if it has ended.
  MonotonicTime due_time;
  // Set when its commit entry is applied.
  HybridTime commit_time{};
  // On the coordinator. It has only `prepares`.
  messages::Decision decision;

  // The rest is for a prepared one.
  messages::Participant coordinator;
  // The entry before its first part, once that is applied.
  replication::LogPosition preceding_position;
  std::uint32_t applied_part_count = 0;
  // Of those parts, which list the locks in the order in which the primary took them.
  std::size_t applied_lock_count = 0;
  // Includes the pending entries.
  std::uint32_t logged_part_count = 0;
  // Of its commit entry. Only a prepare on a full disk measures it.
  std::optional<std::size_t> decision_bytes;
  // A task of the primary is asking for the decision, or logging it.
  bool is_resolving = false;
  bool is_finishing = false;
};

using TransactionPointer = std::shared_ptr<Transaction>;

// The decisions of prepared transactions may take this much of the disk space that a set keeps for
// changes of the catalog. So a disk that fills after a prepare leaves no key unreadable.
inline constexpr std::size_t reserved_decision_bytes = 128 * kibibyte;

// The transactions of one member. The prepared ones follow the log, in every role.
class TransactionTable {
 public:
  using Transactions = std::map<std::string, TransactionPointer, std::less<>>;

  // `context` is first used by load_prepared.
  TransactionTable(Runtime& runtime, LogContext& context);

  const Transactions& get_transactions() const { return transactions_; }
  // Returns null if there is none.
  TransactionPointer find_transaction(std::string_view id) const;
  Transaction* find_oldest_prepared() const;
  // For a statement on the primary. Fails with no_such_transaction if the transaction has ended, or
  // has lost its earlier writes.
  Result<TransactionPointer> open_transaction(const messages::SnapshotContext& snapshot);
  // Ends a transaction that has no log entry. For a while, its late statements are then refused.
  void abort_transaction(std::string_view id);
  // For a transaction that has ended.
  void remove_transaction(const Transaction& transaction);
  void mark_decision_lost(Transaction& transaction);

  // Fails if the write would exceed a limit.
  Status add_write(Transaction& transaction, WriteSet::Write write, storage::Value first_event,
                   std::span<const Mutation> index_entries);
  // Fails if the primary's disk or a quorum's is full, unless reserved_decision_bytes suffice to
  // commit all write sets.
  Status check_decision_space() const;
  // Before a prepare: fails on a full disk unless reserved_decision_bytes suffice for a commit
  // entry of `byte_count` bytes, beside those of the prepared transactions.
  Status reserve_decision_bytes(Transaction& transaction, std::size_t byte_count);
  void discard_writes(Transaction& transaction);

  // Replaces all transactions with the prepared ones of the Store.
  Task<Status> load_prepared();
  // Takes a put or a removal of a PreparedPart, as it is applied.
  Status apply_prepared_part(const Mutation& mutation);
  // Call it as the transaction's commit entry is applied.
  void apply_commit(std::string_view id, HybridTime commit_time);
  // Keeps only what the applied entries hold.
  void handle_step_down();

  // Notified when a transaction is added.
  Condition& get_condition() { return added_; }

 private:
  const TransactionPointer& add_transaction(std::string_view id);
  void end_transaction(TransactionPointer transaction);

  LogContext& context_;
  Transactions transactions_;
  // Of all write sets.
  std::size_t byte_count_ = 0;
  MemoryCharge memory_charge_;
  Condition added_;
  Gauge& prepared_count_;
  Gauge& lost_decision_count_;
};

Error make_aborted_error(const LogContext& context);

}  // namespace waybill::shard
