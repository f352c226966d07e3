#pragma once

#include <vector>

#include "messages/migration.pb.h"
#include "shard/write/document_writer.h"

namespace waybill::shard {

// Stages a donor's chunk on the recipient: documents with their index entries, marks merged with
// the recipient's own, and the retry records of current marks.
class ChunkWriter {
 public:
  // Takes the items of `chunk`, which has a value for each key.
  ChunkWriter(DocumentWriter& writer, messages::FetchChunkReply& chunk);

  // An idempotent step that stages the next slice of items.
  Status stage_items(WriteBatch& write_batch, const Collection& collection);
  bool is_complete() const { return next_item_ == items_.end(); }

 private:
  struct Item {
    std::string key;
    storage::Value value;
  };

  Status stage_item(WriteBatch& write_batch, const Collection& collection, const Item& item) const;
  Status stage_mark(WriteBatch& write_batch, const Item& item) const;
  static Status stage_record(WriteBatch& write_batch, const Item& item);
  Status stage_document(WriteBatch& write_batch, const Collection& collection,
                        const Item& item) const;

  DocumentWriter& writer_;
  std::vector<Item> items_;
  std::vector<Item>::const_iterator next_item_;
  bool holds_changes_;
  std::int64_t donor_time_ms_;
};

}  // namespace waybill::shard
