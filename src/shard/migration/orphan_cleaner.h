#pragma once

#include "runtime/condition.h"
#include "shard/conversions.h"
#include "shard/state/contexts.h"

namespace waybill::shard {

class DocumentWriter;

// Deletes the documents and index entries of ranges that moved away or failed to arrive.
//
// An interval is in CollectionRecord.orphaned_ranges only while it is neither owned nor being
// received. Each deletion is appended in the step that finds it there, with no catalog change
// pending, so that still holds when any member applies the deletion.
class OrphanCleaner {
 public:
  OrphanCleaner(LogContext& context, DocumentWriter& document_writer)
      : context_(context), document_writer_(document_writer), mutex_(context.runtime) {}

  // The primary's task. It never returns.
  Task<> run_cleanup();
  // Completes when the incarnation has no orphaned range.
  Task<Status> remove_orphaned_ranges(IncarnationId incarnation);

 private:
  Task<Status> remove_index_entries(IncarnationId incarnation, const KeyInterval& interval);
  Task<Status> remove_documents(IncarnationId incarnation, const KeyInterval& interval);

  LogContext& context_;
  DocumentWriter& document_writer_;
  // Held for a whole interval, which therefore cannot be received again in the meantime.
  Mutex mutex_;
};

}  // namespace waybill::shard
