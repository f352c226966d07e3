#pragma once

#include "shard/global_index/entry_writer.h"
#include "shard/read/document_cursor.h"

namespace waybill::shard {

// Adds the next batch of the cursor's documents to the entries of `indexes`, which point into the
// cursor's schema. It fails on a document that an index cannot hold. With `is_checked` it fails on
// a duplicate key too, and otherwise reports it. Every write since before the cursor's first batch
// must maintain those indexes.
Task<Status> backfill_batch(LogContext& context, EntryWriter& entry_writer, DocumentCursor& cursor,
                            std::vector<const GlobalIndex*> indexes, bool is_checked);

// For documents that a load of lost ranges has committed, given with their storage keys: adds them
// to the entries of all indexes. Returns an error message, by storage key, for each that has
// a key of another document, or that an index cannot hold. The caller must delete those.
Task<Result<std::map<std::string, std::string>>> add_loaded_holders(
    LogContext& context, EntryWriter& entry_writer, std::shared_ptr<const Schema> schema,
    std::vector<std::string> storage_keys);

}  // namespace waybill::shard
