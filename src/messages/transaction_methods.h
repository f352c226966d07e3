#pragma once

#include "base/error_code.h"
#include "messages/transaction.pb.h"
#include "rpc/method.h"

namespace waybill::messages {

// See SnapshotContext.uncertain_time.
inline constexpr std::string_view uncertain_detail = "uncertain";

// False if a write in a transaction reports `code` as the error of one statement.
constexpr bool fails_whole_command(ErrorCode code) {
  return is_internal_code(code) || code == ErrorCode::write_conflict ||
         code == ErrorCode::no_such_transaction || code == ErrorCode::snapshot_too_old ||
         code == ErrorCode::snapshot_unavailable || code == ErrorCode::transaction_too_large ||
         code == ErrorCode::max_time_ms_expired || code == ErrorCode::unauthorized ||
         code == ErrorCode::range_lost;
}

}  // namespace waybill::messages

namespace waybill::messages::transaction_methods {

// Router to shard.
inline constexpr rpc::Method<OpenSnapshotRequest, OpenSnapshotReply> open_snapshot{540};
inline constexpr rpc::Method<SnapshotGetRequest, GetReply> get_documents{
    541, WorkClass::point, rpc::Cancellation::at_any_time};
inline constexpr rpc::Method<SnapshotScanRequest, ScanReply> scan_documents{
    542, WorkClass::point, rpc::Cancellation::at_any_time};
inline constexpr rpc::Method<CheckAbsentNameRequest, TransactionAcknowledgement> check_absent_name{
    543};
// Fails if the transaction has ended on the participant.
inline constexpr rpc::Method<SnapshotContext, TransactionAcknowledgement> check_participant{584};
inline constexpr rpc::Method<TransactionWriteRequest, TransactionWriteReply> write_documents{
    544, WorkClass::point, rpc::Cancellation::at_any_time};
inline constexpr rpc::Method<CommitTransactionRequest, Decision> commit_transaction{545};
inline constexpr rpc::Method<ListTransactionsRequest, ListTransactionsReply> list_transactions{549};

// Coordinator to participant.
inline constexpr rpc::Method<PrepareTransactionRequest, PrepareEvidence> prepare_transaction{546};
// Coordinator or router to participant.
inline constexpr rpc::Method<FinishTransactionRequest, TransactionAcknowledgement>
    finish_transaction{547};
// Participant or router to coordinator.
inline constexpr rpc::Method<ResolveTransactionRequest, Decision> resolve_transaction{548};

}  // namespace waybill::messages::transaction_methods
