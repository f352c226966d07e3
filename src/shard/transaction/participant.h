#pragma once

#include "shard/transaction/shard_peers.h"
#include "shard/transaction/transaction_context.h"

namespace waybill::shard {

// The primary's part in the transactions that another shard decides, and the end of abandoned ones.
// No timeout releases a prepared transaction's locks: the participant asks its coordinator.
class Participant {
 public:
  Participant(Runtime& runtime, TransactionContext& context, ShardPeers& peers)
      : context_(context), peers_(peers), tasks_(runtime, WorkClass::point) {}

  void start_tasks() { tasks_.spawn(run_timeouts()); }
  void stop_tasks() { tasks_.cancel_all(); }

  // Their contracts are in messages/transaction.proto.
  Task<Result<messages::PrepareEvidence>> prepare_transaction(
      const messages::PrepareTransactionRequest& request);
  Task<Status> finish_transaction(const messages::FinishTransactionRequest& request);

 private:
  // Returns the time of the last entry.
  Task<Result<HybridTime>> log_parts(Transaction& transaction,
                                     const messages::Participant& coordinator);
  void begin_finish(const TransactionPointer& transaction, const messages::Decision& decision);
  Task<> run_finish(TransactionPointer transaction, messages::Decision decision);
  Task<Status> log_decision(Transaction& transaction, const messages::Decision& decision);
  // For a transaction that an earlier primary has prepared.
  Task<Result<std::vector<WriteSet::Write>>> load_writes(const Transaction& transaction);
  Task<Result<messages::Decision>> request_decision(const Transaction& transaction);
  Task<> run_resolution(TransactionPointer transaction);
  Task<> run_timeouts();

  TransactionContext& context_;
  ShardPeers& peers_;
  TaskGroup tasks_;
};

}  // namespace waybill::shard
