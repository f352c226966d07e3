#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <string>

#include "router/transaction/snapshot_opener.h"
#include "router/transaction/transaction.h"

namespace waybill::router {

// The last transaction of each session that is pinned to this router.
class TransactionRegistry {
 public:
  // The user's name, and lsid.id.
  using SessionKey = std::pair<std::string, std::string>;

  TransactionRegistry(Runtime& runtime, const Options& options, ShardDirectory& shards);

  SnapshotOpener& get_snapshot_opener() { return snapshot_opener_; }

  // Returns null if the session has none.
  std::shared_ptr<Transaction> find_transaction(const SessionKey& session) const;
  const auto& get_transactions() const { return transactions_; }
  // Aborts the session's previous transaction, if that is active.
  Result<std::shared_ptr<Transaction>> start_transaction(SessionKey session, std::int64_t number);

  // Does nothing unless `transaction` is active. The shards release its locks in the background.
  void abort_transaction(Transaction& transaction, std::string cause);
  void abort_sessions(absl::FunctionRef<bool(const SessionKey& session)> is_selected);
  // For an active transaction: releases the locks of the shards that are no participants.
  void begin_commit(Transaction& transaction);
  // Records the outcome of a commit that has begun.
  void finish_commit(Transaction& transaction, const messages::Decision& decision);

 private:
  Status admit_session(const std::string& user_name);
  Task<> release_locks(ShardId shard, std::string id);
  Task<> run_expiry();

  Runtime& runtime_;
  const Options& options_;
  ShardDirectory& shards_;
  SnapshotOpener snapshot_opener_;
  std::map<SessionKey, std::shared_ptr<Transaction>> transactions_;
  // The number of keys of transactions_ by user name. No value is zero.
  std::map<std::string, std::size_t> session_counts_;
  Counter& commit_count_;
  Counter& abort_count_;
  Gauge& active_count_;
  Histogram& durations_;
  bool is_expiry_running_ = false;
  TaskGroup tasks_;
};

}  // namespace waybill::router
