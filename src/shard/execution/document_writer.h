#pragma once

// Stages changes to documents with their index entries. A function that fails has staged nothing.

#include <span>
#include <string_view>

#include "shard/ownership/catalog.h"
#include "shard/state/write_batch.h"

namespace waybill::shard {

// A null value is an absent document.
struct DocumentChange {
  std::string_view key;
  storage::Value old_document;
  storage::Value new_document;
};

struct IndexEntry {
  std::string_view index_key;
  std::string_view document_key;
};

// Splits the part of an entry's storage key that follows Schema::make_index_prefix.
IndexEntry parse_index_entry(std::string_view key, std::string_view value);

std::string make_index_entry_key(const Schema& schema, const Index& index, const IndexEntry& entry);
// Returns the value of every entry whose document key has this size.
std::string make_index_entry_value(std::size_t document_key_size);

// A client's write: checks unique indexes and updates the statistics.
Status stage_document_write(WriteBatch& write_batch, const Collection& collection,
                            DocumentChange change);

// Copies a change that was already accepted on another shard.
Status stage_document_copy(WriteBatch& write_batch, const Schema& schema, DocumentChange change);

// Stages only the entries of `indexes`. Checks uniqueness among the documents in `unique_scope`,
// unless it is null.
Status stage_index_entries(WriteBatch& write_batch, const Schema& schema,
                           std::span<const Index> indexes, const DocumentChange& change,
                           const IntervalSet* unique_scope);

// Returns duplicate_key for a document whose key exists.
Error describe_duplicate_id(const Schema& schema, document::DocumentView document);

}  // namespace waybill::shard
