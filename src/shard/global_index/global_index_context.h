#pragma once

#include "shard/global_index/entry_writer.h"
#include "shard/global_index/removal_counters.h"
#include "shard/read/reads.h"
#include "shard/transaction/transaction_context.h"

namespace waybill::shard {

struct KeyAccess;
class WriteBatch;

struct GlobalIndexContext {
  TransactionContext& shard;
  EntryWriter& entry_writer;
  RemovalCounters removal_counters;
};

// The handlers of messages/global_index.proto.
Task<Result<messages::WriteEntriesReply>> write_entries(
    GlobalIndexContext& context, const messages::WriteEntriesRequest& request);
Task<Result<messages::FindEntriesReply>> find_entries(GlobalIndexContext& context,
                                                      const messages::FindEntriesRequest& request);
Task<Result<messages::CheckHoldersReply>> check_holders(
    GlobalIndexContext& context, const messages::CheckHoldersRequest& request);
Task<Result<messages::VerifyEntriesReply>> verify_entries(
    GlobalIndexContext& context, const messages::VerifyEntriesRequest& request);
Task<Result<messages::RestoreHoldersReply>> restore_holders(
    GlobalIndexContext& context, const messages::RestoreHoldersRequest& request);

// The primary's task that slowly checks the holders of its entries, and removes those that a
// failover or an outage has left. It never returns.
Task<> run_entry_sweeps(GlobalIndexContext& context);

// Calls `stage_item` for the index of each of `access.keys`, in steps that pass the ownership check
// for `access`, and waits until all that they read or wrote is committed. After a failure with a
// missing read, `stage_item` gets the same index again.
using ItemStager = std::function<Status(WriteBatch&, const Collection&, int item_index)>;
Task<Status> run_item_steps(TransactionContext& context, const messages::RequestHeader& header,
                            const KeyAccess& access, const ItemStager& stage_item);

}  // namespace waybill::shard
