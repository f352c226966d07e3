#pragma once

#include "shard/global_index/entry_writer.h"
#include "shard/read/document_cursor.h"

namespace waybill::shard {

// Adds the next batch of the cursor's documents to the entries of `indexes`, which point into the
// cursor's schema. With `is_checked`, it fails on a duplicate key and on a document that an index
// cannot hold; otherwise it reports the duplicate. Every write since before the cursor's first
// batch must maintain those indexes.
Task<Status> backfill_batch(LogContext& context, EntryWriter& entry_writer, DocumentCursor& cursor,
                            std::vector<const GlobalIndex*> indexes, bool is_checked);

}  // namespace waybill::shard
