#include <algorithm>

#include "document/builder.h"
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

std::string copy_indexed_fields(std::span<const Index> indexes, document::DocumentView document) {
  document::Builder copy;
  for (const document::Field& field : document) {
    const auto reads_field = [&](const Index& index) { return index.reads_field(field.name); };
    if (std::ranges::any_of(indexes, reads_field)) copy.append_element_bytes(field.get_bytes());
  }
  return copy.finish();
}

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
    const MatchBatch::Reducer reduce = [schema = collection->schema](std::string_view document) {
      return copy_indexed_fields(schema->indexes.get_indexes(), document::DocumentView(document));
    };
    while (!cursor.is_complete()) {
      MatchBatch batch(reduce);
      CO_RETURN_IF_ERROR(
          co_await batch.read_batch(context_, cursor, context_.options.index_build_documents, no_deadline));
      // The previous entry has been committing during the read.
      CO_RETURN_IF_ERROR(co_await transaction_.wait_for_commit());
      const Transaction::Step fill = [&] { return stage_entries(batch); };
      CO_RETURN_IF_ERROR(co_await transaction_.run_step(fill));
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

  Status stage_entries(const MatchBatch& batch) {
    ASSIGN_OR_RETURN(const Collection* collection, find_collection());
    const Schema& schema = *collection->schema;
    std::vector<Index> indexes;
    std::ranges::copy_if(
        schema.indexes.get_indexes(), std::back_inserter(indexes),
        [&](const Index& index) { return is_building(collection->record, index.get_id()); });
    ASSIGN_OR_RETURN(const MatchBatch::Matches documents, batch.get_latest_matches());
    for (const auto& [key, document] : documents) {
      RETURN_IF_ERROR(transaction_.defer_missing(stage_index_entries(
          transaction_, schema, indexes, {key, nullptr, document}, &collection->owned)));
    }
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
};

}  // namespace

Task<Status> build_indexes(ShardContext& context, routing::CollectionMetadata metadata) {
  IndexBuild build(context, metadata);
  co_return co_await build.execute();
}

}  // namespace waybill::shard
