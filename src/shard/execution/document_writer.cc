#include "shard/execution/document_writer.h"

#include <algorithm>

#include "document/builder.h"
#include "document/json.h"
#include "shard/statistics/statistics.h"

namespace waybill::shard {
namespace {

using document::DocumentView;
using KeyLength = std::uint16_t;
static_assert(document::max_key_bytes <= std::numeric_limits<KeyLength>::max());

// Entries read under one unique key: its holder, and those of ranges in transit.
constexpr std::size_t max_unique_entries = 16;

// One document's checks cannot be split, and their time is quadratic in their number: 10,000 of
// them outlast the election timeout.
constexpr std::size_t max_unique_checks = 1024;

struct EntryChanges {
  std::vector<std::string> removed_keys;
  std::vector<std::string> added_keys;
  std::size_t unique_check_count = 0;
};

Status check_unique(WriteBatch& write_batch, const Schema& schema, const Index& index,
                    std::string_view index_key, const DocumentChange& change,
                    const IntervalSet& scope) {
  const std::string prefix = schema.make_index_prefix(index.get_id());
  const storage::KeyRange range =
      make_interval_range(prefix, document::make_prefix_interval(index_key));
  ASSIGN_OR_RETURN(const WriteBatch::RangeContent content,
                   write_batch.read_range(range, max_unique_entries));
  for (const auto& [key, value] : content.entries) {
    const std::string_view holder =
        parse_index_entry(std::string_view(key).substr(prefix.size()), *value).document_key;
    if (holder != change.key && scope.contains(holder)) {
      return index.describe_duplicate(schema.name, index_key, DocumentView(*change.new_document));
    }
  }
  return {};
}

Status plan_entries(WriteBatch& write_batch, const Schema& schema, const Index& index,
                    const DocumentChange& change, const IntervalSet* unique_scope,
                    EntryChanges& changes) {
  std::vector<std::string> old_keys;
  std::vector<std::string> new_keys;
  if (change.old_document) {
    // A stored document that the index cannot hold has no entries, and fails the index's build.
    Result<std::vector<std::string>> keys = index.get_keys(DocumentView(*change.old_document));
    if (keys.ok()) old_keys = *std::move(keys);
  }
  if (change.new_document) {
    ASSIGN_OR_RETURN(new_keys, index.get_keys(DocumentView(*change.new_document)));
  }
  const auto make_entry_key = [&](const std::string& index_key) {
    return make_index_entry_key(schema, index, {index_key, change.key});
  };
  for (const std::string& key : old_keys) {
    if (!std::ranges::binary_search(new_keys, key))
      changes.removed_keys.push_back(make_entry_key(key));
  }
  std::erase_if(new_keys,
                [&](const std::string& key) { return std::ranges::binary_search(old_keys, key); });
  const bool is_checked = index.is_unique() && unique_scope != nullptr;
  if (is_checked) changes.unique_check_count += new_keys.size();
  if (changes.unique_check_count > max_unique_checks) {
    return make_error(ErrorCode::exceeded_memory_limit,
                      "the document adds more than {} keys to unique indexes", max_unique_checks);
  }
  // A range that is not loaded does not end the loop, so that one load serves all keys.
  Status status;
  for (const std::string& key : new_keys) {
    if (is_checked) {
      Status checked = check_unique(write_batch, schema, index, key, change, *unique_scope);
      if (status.ok()) status = std::move(checked);
      if (!status.ok() && status.error().code != ErrorCode::unavailable) break;
    }
    changes.added_keys.push_back(make_entry_key(key));
  }
  return status;
}

void stage_value(WriteBatch& write_batch, const Schema& schema, DocumentChange change,
                 MutationKind put_kind) {
  std::string storage_key = schema.make_document_key(change.key);
  if (change.old_document && change.new_document &&
      change.old_document->size() >= write_batch.get_context().options.min_patched_document_bytes) {
    write_batch.put_as_patch(std::move(storage_key), *change.old_document,
                             std::move(change.new_document));
  } else if (change.new_document) {
    write_batch.put(std::move(storage_key), std::move(change.new_document), put_kind);
  } else {
    write_batch.remove(std::move(storage_key));
  }
}

Size get_size(const storage::Value& document) {
  return document ? Size{static_cast<std::int64_t>(document->size()), 1} : Size();
}

}  // namespace

IndexEntry parse_index_entry(std::string_view key, std::string_view value) {
  const std::size_t index_key_size = key.size() - load_little_endian<KeyLength>(value.data());
  return {key.substr(0, index_key_size), key.substr(index_key_size)};
}

std::string make_index_entry_key(const Schema& schema, const Index& index,
                                 const IndexEntry& entry) {
  std::string key;
  key.reserve(schema.indexes_prefix.size() + sizeof(index.get_id()) + entry.index_key.size() +
              entry.document_key.size());
  schema.append_index_prefix(key, index.get_id());
  return std::move(key.append(entry.index_key).append(entry.document_key));
}

std::string make_index_entry_value(std::size_t document_key_size) {
  std::string value;
  append_little_endian(value, static_cast<KeyLength>(document_key_size));
  return value;
}

Status stage_index_entries(WriteBatch& write_batch, const Schema& schema,
                           std::span<const Index> indexes, const DocumentChange& change,
                           const IntervalSet* unique_scope) {
  EntryChanges changes;
  for (const Index& index : indexes) {
    RETURN_IF_ERROR(plan_entries(write_batch, schema, index, change, unique_scope, changes));
  }
  std::size_t entry_bytes = 0;
  for (const std::string& key : changes.added_keys) entry_bytes += key.size();
  if (entry_bytes > document::max_document_bytes) {
    return make_error(ErrorCode::exceeded_memory_limit,
                      "the document's index entries take {} bytes; the limit is {}", entry_bytes,
                      document::max_document_bytes);
  }
  for (std::string& key : changes.removed_keys) write_batch.remove(std::move(key));
  if (changes.added_keys.empty()) return {};
  const storage::Value value = storage::make_value(make_index_entry_value(change.key.size()));
  for (std::string& key : changes.added_keys) {
    write_batch.put(std::move(key), value, MutationKind::put_uncached);
  }
  return {};
}

Status stage_document_write(WriteBatch& write_batch, const Collection& collection,
                            DocumentChange change) {
  const Schema& schema = *collection.schema;
  RETURN_IF_ERROR(stage_index_entries(write_batch, schema, schema.indexes.get_indexes(), change,
                                      &collection.owned));
  write_batch.get_context().statistics.record_size_change(
      schema.incarnation, change.key,
      get_size(change.new_document) - get_size(change.old_document));
  stage_value(write_batch, schema, std::move(change), MutationKind::put);
  return {};
}

Status stage_document_copy(WriteBatch& write_batch, const Schema& schema, DocumentChange change) {
  RETURN_IF_ERROR(
      stage_index_entries(write_batch, schema, schema.indexes.get_indexes(), change, nullptr));
  stage_value(write_batch, schema, std::move(change), MutationKind::put_uncached);
  return {};
}

Error describe_duplicate_id(const Schema& schema, DocumentView document) {
  const document::ValueView id = document.get("_id");
  Error error = make_error(ErrorCode::duplicate_key,
                           "E11000 duplicate key error collection: {} index: _id_ dup key: "
                           "{{ _id: {} }}",
                           schema.name, document::format_value(id));
  document::Builder details;
  details.begin_document("keyPattern").append_int32("_id", 1).end_nested();
  details.begin_document("keyValue").append_value("_id", id).end_nested();
  error.detail = details.finish();
  return error;
}

}  // namespace waybill::shard
