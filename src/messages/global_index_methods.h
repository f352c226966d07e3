#pragma once

#include "messages/global_index.pb.h"
#include "rpc/method.h"

namespace waybill::messages::global_index_methods {

// Shard to shard.
inline constexpr rpc::Method<WriteEntriesRequest, WriteEntriesReply> write_entries{550};
inline constexpr rpc::Method<CheckHoldersRequest, CheckHoldersReply> check_holders{551};

// Router to shard.
inline constexpr rpc::Method<FindEntriesRequest, FindEntriesReply> find_entries{
    552, WorkClass::point, rpc::Cancellation::at_any_time};
inline constexpr rpc::Method<VerifyEntriesRequest, VerifyEntriesReply> verify_entries{
    553, WorkClass::bulk, rpc::Cancellation::at_any_time};

// An operator's command to shard.
inline constexpr rpc::Method<RestoreHoldersRequest, RestoreHoldersReply> restore_holders{
    554, WorkClass::bulk, rpc::Cancellation::at_any_time};

}  // namespace waybill::messages::global_index_methods
