#pragma once

#include <vector>

#include "messages/migration.pb.h"
#include "shard/write/document_writer.h"

namespace waybill::shard {

// The donor has checked the documents, and change streams do not see them.
inline ChangeRules make_migration_rules() {
  return {.is_checked = false, .put_kind = MutationKind::put_uncached};
}

// Stages a donor's chunk on the recipient: documents with their index entries, marks merged with
// the recipient's own, and the retry records of current marks.
class ChunkWriter {
 public:
  // Takes the items of `chunk`, which has a value for each key.
  ChunkWriter(DocumentWriter& writer, messages::FetchChunkReply& chunk);

  // Removes the documents from a chunk of the copy, for a LoadPipeline.
  std::vector<LoadItem> extract_documents(std::string_view document_prefix);

  // An idempotent step that stages the next slice of items.
  Status stage_items(WriteBatch& write_batch, const Collection& collection);
  bool is_complete() const { return next_item_ == items_.end(); }

 private:
  // `document` is the value of any key, and null for a removal.
  using Item = LoadItem;

  Status stage_item(WriteBatch& write_batch, const Collection& collection, const Item& item) const;
  Status stage_mark(WriteBatch& write_batch, const Item& item) const;
  static Status stage_record(WriteBatch& write_batch, const Item& item);
  Status stage_document(WriteBatch& write_batch, const Collection& collection,
                        const Item& item) const;

  DocumentWriter& writer_;
  std::vector<Item> items_;
  std::vector<Item>::const_iterator next_item_;
  std::int64_t donor_time_ms_;
};

}  // namespace waybill::shard
