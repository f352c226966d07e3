#pragma once

// The handlers of read requests. Their contracts are in messages/shard.proto.

#include "messages/shard.pb.h"
#include "rpc/shared_reply.h"
#include "shard/shard_context.h"

namespace waybill::shard {

Task<Result<rpc::SharedReply<messages::GetReply>>> get_documents(
    ShardContext& context, const messages::GetRequest& request);

Task<Result<rpc::SharedReply<messages::ScanReply>>> scan_documents(ShardContext& context,
                                                                   messages::ScanRequest& request);

Task<Result<messages::ProgressReply>> check_progress(ShardContext& context,
                                                     const messages::ProgressRequest& request);

}  // namespace waybill::shard
