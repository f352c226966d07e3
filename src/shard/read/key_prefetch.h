#pragma once

#include "messages/shard.pb.h"
#include "shard/state/contexts.h"

namespace waybill::shard {

// Queues the storage keys that a request will read, for Store::run_prefetches. The request has not
// been admitted, and nothing is read.
void queue_key_prefetches(LogContext& context, const messages::GetRequest& request);
void queue_key_prefetches(LogContext& context, const messages::WriteRequest& request);

}  // namespace waybill::shard
