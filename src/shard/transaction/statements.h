#pragma once

// The handlers of statements. Their contracts are in messages/transaction.proto.

#include "shard/transaction/transaction_context.h"

namespace waybill::shard {

Task<Result<messages::OpenSnapshotReply>> open_snapshot(
    TransactionContext& context, const messages::OpenSnapshotRequest& request);

Task<Status> check_absent_name(TransactionContext& context,
                               const messages::CheckAbsentNameRequest& request);

Task<Status> check_participant(TransactionContext& context,
                               const messages::SnapshotContext& snapshot);

Task<Result<rpc::SharedReply<messages::GetReply>>> get_snapshot_documents(
    TransactionContext& context, messages::SnapshotGetRequest& request);

Task<Result<rpc::SharedReply<messages::ScanReply>>> scan_snapshot_documents(
    TransactionContext& context, messages::SnapshotScanRequest& request);

Task<Result<messages::TransactionWriteReply>> write_transaction_documents(
    TransactionContext& context, messages::TransactionWriteRequest& request);

}  // namespace waybill::shard
