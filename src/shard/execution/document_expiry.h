#pragma once

#include "shard/shard_context.h"

namespace waybill::shard {

// The primary's task that deletes the documents whose TTL has passed. It never returns.
Task<> run_document_expiry(ShardContext& context);

}  // namespace waybill::shard
