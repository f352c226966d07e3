#pragma once

#include "shard/read/reads.h"
#include "shard/write/writes.h"

namespace waybill::shard {

// Queues the storage keys that a request will read, for Store::run_prefetches. The request has not
// been admitted, and nothing is read.
void queue_key_prefetches(LogContext& context, const GetCall& call);
void queue_key_prefetches(LogContext& context, const WriteCall& call,
                          storage::PrefetchTarget target);

}  // namespace waybill::shard
