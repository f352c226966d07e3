#pragma once

#include "shard/ownership/ownership_check.h"
#include "shard/transaction/transaction_context.h"

namespace waybill::shard {

// One request's access to the state at a snapshot's time, beneath its transaction's own writes.
//
// It needs no confirmation of the primary's role. Once the time is reserved in this term, every
// write at or before it is in this member's log, or is prepared here.
class SnapshotReader {
 public:
  // The messages must outlive this object.
  SnapshotReader(TransactionContext& context, const messages::SnapshotContext& snapshot,
                 const messages::RequestHeader& header);

  HybridTime get_time() const { return HybridTime{snapshot_.snapshot_time()}; }
  MonotonicTime get_deadline() const { return deadline_; }
  // Null without a transaction_id.
  const TransactionPointer& get_transaction() const { return transaction_; }

  // Precedes the other methods.
  Task<Status> open();
  // Fails if the transaction has ended, or the term.
  Status check_current() const;
  // Completes when the request passes the ownership check, and every change of its keys through the
  // snapshot's time has been applied. The result holds until the caller's next suspension.
  Task<Result<const Collection*>> admit_access(KeyAccess access);

  // Returns null for an absent document. A loaded one stays charged until the next call.
  Task<Result<storage::Value>> read_document(std::string_view key, bool is_write = false);
  // Returns the state of the keys that `access` covers.
  // `own_changes` are those of the transaction's write set, if it has any.
  Task<Result<ScanSnapshots::Entry>> build_view(KeyAccess access,
                                                std::optional<storage::Memtable> own_changes = {});

 private:
  // Returns true if it has waited for a change at or before the snapshot's time.
  Task<Result<bool>> wait_for_earlier_changes(const Schema& schema, const KeyAccess& access);

  TransactionContext& context_;
  const messages::SnapshotContext& snapshot_;
  const messages::RequestHeader& header_;
  MonotonicTime deadline_;
  replication::Term term_{};
  TransactionPointer transaction_;
  storage::Store::Pin pin_;
};

}  // namespace waybill::shard
