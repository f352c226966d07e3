#pragma once

#include <deque>

#include "shard/transaction/shard_peers.h"
#include "shard/transaction/transaction_context.h"
#include "shard/transaction/transaction_records.pb.h"

namespace waybill::shard {

// Decides the transactions whose first write was on this shard. One entry commits both the decision
// and this shard's writes, after every other participant has prepared.
//
// An abort logs nothing. Only the write set in this primary's memory can be committed, so once that
// is gone, a transaction without a record on a confirmed primary has been aborted for good.
class Coordinator {
 public:
  Coordinator(Runtime& runtime, TransactionContext& context, ShardPeers& peers)
      : context_(context),
        peers_(peers),
        commit_finished_(runtime),
        tasks_(runtime, WorkClass::point) {}

  void start_tasks();
  void stop_tasks();

  // Their contracts are in messages/transaction.proto.
  Task<Result<messages::Decision>> commit_transaction(messages::CommitTransactionRequest request);
  Task<Result<messages::Decision>> resolve_transaction(messages::ResolveTransactionRequest request);

 private:
  Task<> run_commit(TransactionPointer transaction, messages::CommitTransactionRequest request);
  // Fills decision.prepares.
  Task<Status> prepare_participants(const messages::CommitTransactionRequest& request,
                                    messages::Decision& decision);
  Task<Status> send_decision(std::string id, messages::Participant participant,
                             messages::Decision decision);
  Task<> send_abort(std::string id, messages::Participant participant);
  // Repeats the decision until the participant has committed, or no longer exists.
  Task<Status> finish_participant(std::string id, messages::Participant participant,
                                  HybridTime commit_time);
  Task<> finish_commit(std::string id, UnfinishedCommit record);
  // Deletes the UnfinishedCommit records of finished_ids_, many in one entry. It never returns.
  Task<> run_record_removals();
  Task<Status> resume_commits();
  Task<> run_resumption();

  TransactionContext& context_;
  ShardPeers& peers_;
  // Of the commits that every participant has applied.
  std::deque<std::string> finished_ids_;
  Condition commit_finished_;
  TaskGroup tasks_;
};

}  // namespace waybill::shard
