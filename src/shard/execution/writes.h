#pragma once

// The handlers of write requests. Their contracts are in messages/shard.proto.

#include "messages/shard.pb.h"
#include "shard/shard_context.h"

namespace waybill::shard {

// Takes the content of `request`.
Task<Result<messages::WriteReply>> write_documents(ShardContext& context,
                                                   messages::WriteRequest& request);

Task<Result<messages::LocateReply>> locate_document(ShardContext& context,
                                                    const messages::LocateRequest& request);

}  // namespace waybill::shard
