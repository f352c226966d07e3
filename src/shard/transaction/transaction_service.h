#pragma once

#include "shard/transaction/coordinator.h"
#include "shard/transaction/late_commits.h"
#include "shard/transaction/participant.h"
#include "shard/transaction/transaction_keys.h"

namespace waybill::shard {

// A member's part in snapshots and transactions.
class TransactionService {
 public:
  // Registers the methods of messages/transaction_methods.h.
  TransactionService(LogContext& log_context, ReadContext& read_context,
                     DocumentWriter& document_writer, rpc::Client& client);

  Task<Status> load_state() { return transactions_.load_prepared(); }
  // Call it just before an entry is applied, in every role.
  Status observe_entry(std::span<const Mutation> mutations, HybridTime time) {
    const bool has_records =
        !mutations.empty() && mutations.front().key.starts_with(transaction_tag);
    return has_records || history_.is_recording() ? apply_entry(mutations, time) : Status();
  }

  TransactionContext& get_context() { return context_; }
  const LateCommits& get_late_commits() const { return late_commits_; }

  void start_primary_tasks();
  void stop_primary_tasks();

 private:
  Status apply_entry(std::span<const Mutation> mutations, HybridTime time);
  void register_handlers(rpc::Server& server);
  template <typename Request, typename Reply>
  Task<Result<Reply>> serve_statement(const Request& request, Task<Result<Reply>> handler);

  VersionHistory history_;
  TransactionTable transactions_;
  TransactionContext context_;
  LateCommits late_commits_{context_, transactions_};
  ShardPeers peers_;
  Coordinator coordinator_;
  Participant participant_;
  TaskGroup primary_tasks_;
};

}  // namespace waybill::shard
