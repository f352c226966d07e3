#pragma once

// The handlers of read requests. Their contracts are in messages/shard.proto.

#include "messages/shard.pb.h"
#include "rpc/shared_reply.h"
#include "shard/state/contexts.h"

namespace waybill::shard {

class OwnershipCheck;
class Statistics;

// Reads see only the applied state, so they have no access to the pending writes.
struct ReadContext : StoreContext {
  replication::Replica& replica;
  OwnershipCheck& ownership_check;
  Statistics& statistics;
};

Task<Result<rpc::SharedReply<messages::GetReply>>> get_documents(
    ReadContext& context, const messages::GetRequest& request);

Task<Result<rpc::SharedReply<messages::ScanReply>>> scan_documents(ReadContext& context,
                                                                   messages::ScanRequest& request);

Task<Result<messages::ProgressReply>> check_progress(Runtime& runtime,
                                                     replication::Replica& replica,
                                                     const messages::ProgressRequest& request);

}  // namespace waybill::shard
