#include <algorithm>
#include <functional>

#include "shard/administration/schema_changes.h"
#include "shard/execution/document_writer.h"
#include "shard/execution/match_batch.h"
#include "shard/ownership/catalog_changes.h"

namespace waybill::shard {
namespace {

bool contains_index(const Schema& schema, std::uint64_t index_id) {
  const std::span<const Index> indexes = schema.indexes.get_indexes();
  return std::ranges::find(indexes, index_id, &Index::get_id) != indexes.end();
}

bool is_building(const CollectionRecord& record, std::uint64_t index_id) {
  return std::ranges::count(record.building_index_ids(), index_id) > 0;
}

std::vector<Index> get_building_indexes(const Collection& collection) {
  std::vector<Index> indexes;
  std::ranges::copy_if(
      collection.schema->indexes.get_indexes(), std::back_inserter(indexes),
      [&](const Index& index) { return is_building(collection.record, index.get_id()); });
  return indexes;
}

// Computes the entries of scanned documents during the scan, so that the loop only stages them.
class EntryCollector {
 public:
  EntryCollector(const Schema& schema, std::span<const Index> indexes, std::size_t max_bytes)
      : schema_(schema), indexes_(indexes), max_bytes_(max_bytes) {}

  // Returns false and adds nothing if the document needs the checks of stage_index_entries, or if
  // the entries have reached `max_bytes`.
  bool add_document(std::string_view key, std::string_view document) {
    if (byte_count_ >= max_bytes_) return false;
    const std::size_t old_count = entries_.size();
    for (const Index& index : indexes_) {
      const Result<std::vector<std::string>> index_keys =
          index.get_keys(document::DocumentView(document));
      if (index.is_unique() || !index_keys.ok() ||
          entries_.size() - old_count + index_keys->size() > max_entries_per_document) {
        entries_.resize(old_count);
        return false;
      }
      for (const std::string& index_key : *index_keys) {
        entries_.push_back({make_index_entry_key(schema_, index, {index_key, key}), key.size()});
        byte_count_ += entries_.back().key.size();
      }
    }
    return true;
  }

  // Stages and forgets the entries of the documents that have not changed since `batch` was read.
  void stage_entries(Transaction& transaction, const MatchBatch& batch) {
    storage::Value value;
    std::size_t value_key_size = 0;
    for (auto& [key, document_key_size] : entries_) {
      if (batch.is_changed(std::string_view(key).substr(key.size() - document_key_size))) continue;
      if (std::exchange(value_key_size, document_key_size) != document_key_size) {
        value = make_index_entry_value(document_key_size);
      }
      transaction.put(std::move(key), value, MutationKind::put_uncached);
    }
    entries_.clear();
    byte_count_ = 0;
  }

 private:
  struct Entry {
    std::string key;
    std::size_t document_key_size = 0;
  };
  // So many entries cannot exceed the limit on the bytes of a document's entries.
  static constexpr std::size_t max_entries_per_document = 256;

  const Schema& schema_;
  std::span<const Index> indexes_;
  std::size_t max_bytes_;
  std::vector<Entry> entries_;
  std::size_t byte_count_ = 0;
};

class IndexBuild {
 public:
  IndexBuild(ShardContext& context, const routing::CollectionMetadata& metadata)
      : context_(context),
        metadata_(metadata),
        incarnation_(IncarnationId{metadata.incarnation()}),
        transaction_(context) {}

  Task<Status> execute() {
    const Transaction::Step begin = [this] { return stage_index_list(); };
    CO_RETURN_IF_ERROR(co_await transaction_.commit_step(begin));
    CO_ASSIGN_OR_RETURN(const Collection* collection, find_collection());
    if (collection->record.building_index_ids().empty()) co_return Status();

    DocumentCursor cursor(collection->schema, collection->owned.get_intervals());
    cursor.bypass_scan_cache();
    const std::vector<Index> indexes = get_building_indexes(*collection);
    EntryCollector collector(*cursor.get_schema(), indexes, context_.options.slice_bytes);
    const MatchBatch::Consumer consume = std::bind_front(&EntryCollector::add_document, &collector);
    while (!cursor.is_complete()) {
      MatchBatch batch(consume);
      CO_RETURN_IF_ERROR(co_await batch.read_batch(
          context_, cursor, context_.options.index_build_documents, no_deadline));
      const Transaction::Step fill = [&] { return stage_entries(indexes, batch, collector); };
      for (next_key_.emplace(); next_key_;) {
        // The previous entry has been committing during the read.
        CO_RETURN_IF_ERROR(co_await transaction_.wait_for_commit());
        CO_RETURN_IF_ERROR(co_await transaction_.run_step(fill));
      }
    }
    const Transaction::Step finish = [this] { return stage_completion(); };
    co_return co_await transaction_.commit_step(finish);
  }

 private:
  // Fails if the collection is gone or has a newer list of indexes.
  Result<const Collection*> find_collection() const {
    const Collection* collection = context_.catalog.find_collection(incarnation_);
    if (collection == nullptr || collection->schema->key_version != metadata_.key_version() ||
        collection->record.metadata().index_version() > metadata_.index_version()) {
      return make_error(ErrorCode::index_build_aborted, "{} was dropped or its indexes changed",
                        metadata_.name());
    }
    return collection;
  }

  Status stage_index_list() {
    ASSIGN_OR_RETURN(const Collection* collection, find_collection());
    if (collection->record.metadata().index_version() == metadata_.index_version()) return {};
    ASSIGN_OR_RETURN(const std::shared_ptr<const Schema> schema, Schema::compile(metadata_));
    const Schema& old_schema = *collection->schema;

    CollectionRecord record = collection->record;
    *record.mutable_metadata() = metadata_;
    record.clear_building_index_ids();
    for (const Index& index : schema->indexes.get_indexes()) {
      const std::uint64_t id = index.get_id();
      if (!contains_index(old_schema, id) || is_building(collection->record, id)) {
        record.add_building_index_ids(id);
      }
    }
    for (const Index& index : old_schema.indexes.get_indexes()) {
      if (contains_index(*schema, index.get_id())) continue;
      transaction_.remove_range(
          storage::make_prefix_range(old_schema.make_index_prefix(index.get_id())));
    }
    stage_collection(transaction_, incarnation_, record);
    // Every write after this entry must maintain the new list.
    context_.catalog.block_requests(incarnation_);
    return {};
  }

  Status stage_entries(std::span<const Index> indexes, const MatchBatch& batch,
                       EntryCollector& collector) {
    ASSIGN_OR_RETURN(const Collection* collection, find_collection());
    const Schema& schema = *collection->schema;
    ASSIGN_OR_RETURN(const MatchBatch::Matches documents, batch.get_latest_matches());
    collector.stage_entries(transaction_, batch);
    const auto stage_document = [&](const auto& match) {
      const auto& [key, document] = match;
      return stage_index_entries(transaction_, schema, indexes, {key, nullptr, document},
                                 &collection->owned);
    };
    ASSIGN_OR_RETURN(const auto next, transaction_.stage_slice(documents.lower_bound(*next_key_),
                                                               documents.end(), stage_document));
    next_key_ = next == documents.end() ? std::nullopt : std::optional(next->first);
    return {};
  }

  Status stage_completion() {
    ASSIGN_OR_RETURN(const Collection* collection, find_collection());
    CollectionRecord record = collection->record;
    record.clear_building_index_ids();
    stage_collection(transaction_, incarnation_, record);
    return {};
  }

  ShardContext& context_;
  const routing::CollectionMetadata& metadata_;
  IncarnationId incarnation_;
  Transaction transaction_;
  // The document key at which the batch's next step starts; nullopt once the batch is staged.
  std::optional<std::string> next_key_;
};

}  // namespace

Task<Status> build_indexes(ShardContext& context, routing::CollectionMetadata metadata) {
  IndexBuild build(context, metadata);
  co_return co_await build.execute();
}

}  // namespace waybill::shard
