#pragma once

#include "messages/migration.pb.h"
#include "shard/ownership/schema.h"
#include "shard/state/transaction.h"

namespace waybill::shard {

// Stages the items of a donor's chunk on the recipient, as one idempotent step: documents with
// their index entries, marks merged with the recipient's own, and the records of current marks.
// Moves the documents out of `chunk` once nothing is missing.
Status stage_chunk(Transaction& transaction, const Schema& schema,
                   messages::FetchChunkReply& chunk);

}  // namespace waybill::shard
