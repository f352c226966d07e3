#pragma once

#include "shard/state/write_batch.h"
#include "shard/transaction/transaction_context.h"
#include "shard/transaction/transaction_records.pb.h"

namespace waybill::shard {

// Stages a transaction's own records, after its marker. `change_count` is that of the change
// records.
using CommitRecordStager = std::function<void(HybridTime commit_time, std::uint32_t change_count)>;

// Precedes the entry of about `byte_count` bytes that ends a prepared transaction. It waits for the
// log's capacity only once reserved_decision_bytes have been appended without any.
Task<Status> wait_for_decision_capacity(TransactionContext& context, WriteBatch& write_batch,
                                        std::size_t byte_count);

// Appends the one entry that makes `writes` take effect, and that releases their locks when it is
// applied. A zero marker.commit_time stands for the entry's own time. A failure has appended at
// most fragments. Writes to keys that the shard no longer owns, after a repair, are omitted.
Task<Status> append_commit_entry(TransactionContext& context, WriteBatch& write_batch,
                                 CommitMarker marker, std::vector<WriteSet::Write> writes,
                                 const CommitRecordStager& stage_records);

}  // namespace waybill::shard
