#pragma once

#include "shard/state/write_batch.h"
#include "shard/transaction/transaction_context.h"
#include "shard/transaction/transaction_records.pb.h"

namespace waybill::shard {

// Stages a transaction's own records, after its marker. `change_count` is that of the documents.
using CommitRecordStager = std::function<void(HybridTime commit_time, std::uint32_t change_count)>;

// Appends the one entry that makes `writes` take effect, and that releases their locks when it is
// applied. A zero marker.commit_time stands for the entry's own time. A failure has appended at
// most fragments. Writes to keys that the shard no longer owns, after a repair, are omitted.
Task<Status> append_commit_entry(TransactionContext& context, WriteBatch& write_batch,
                                 CommitMarker marker, std::vector<WriteSet::Write> writes,
                                 const CommitRecordStager& stage_records);

}  // namespace waybill::shard
