#include "config/index_plans.h"

#include <algorithm>
#include <vector>

#include "config/range_plans.h"
#include "document/builder.h"
#include "query/index_specification.h"

namespace waybill::config {
namespace {

using document::DocumentView;
using query::IndexSpecification;
using routing::CollectionMetadata;

// Adds those of `indexes` that are new, under the next index version. Returns their number.
Result<int> add_indexes(std::vector<IndexSpecification> indexes, CollectionMetadata& metadata) {
  ASSIGN_OR_RETURN(auto existing, messages::parse_indexes(metadata));
  const std::uint64_t index_version = metadata.index_version() + 1;
  int added_count = 0;
  for (IndexSpecification& index : indexes) {
    ASSIGN_OR_RETURN(const bool is_new, query::check_new_index(index, existing));
    if (!is_new) continue;
    routing::IndexDefinition& definition = *metadata.add_indexes();
    definition.set_name(index.name);
    definition.set_specification(index.document);
    definition.set_id(index_version * query::max_index_count + added_count++);
    metadata.set_index_version(index_version);
    existing.push_back(std::move(index));
  }
  return added_count;
}

Result<std::vector<IndexSpecification>> parse_request(
    const Collection& collection, const messages::CreateIndexesRequest& request) {
  std::vector<IndexSpecification> indexes;
  for (const routing::IndexDefinition& definition : request.indexes()) {
    ASSIGN_OR_RETURN(IndexSpecification index,
                     IndexSpecification::parse(DocumentView(definition.specification())));
    if (collection.record.metadata().is_sharded()) {
      RETURN_IF_ERROR(query::check_index_for_sharding(index, collection.parse_shard_key()));
    }
    indexes.push_back(std::move(index));
  }
  return indexes;
}

Result<IndexSpecification> make_unique_index(const IndexSpecification& index) {
  document::Builder builder;
  builder.append_fields(DocumentView(index.document)).append_boolean("unique", true);
  return IndexSpecification::parse(DocumentView(builder.finish()));
}

}  // namespace

Plan plan_index_creation(const Catalog& catalog, const Collection& collection,
                         const messages::CreateIndexesRequest& request,
                         std::uint64_t& operation_id) {
  ASSIGN_OR_RETURN(std::vector<IndexSpecification> indexes, parse_request(collection, request));
  CollectionMetadata metadata = collection.record.metadata();
  const Result<int> added_count = add_indexes(std::move(indexes), metadata);
  if (collection.record.building_index_count() > 0 && added_count.ok() && *added_count == 0) {
    operation_id = collection.record.operation_id();
  }
  RETURN_IF_ERROR(require_active(collection));
  if (!added_count.ok()) return added_count.error();
  CatalogChange change;
  if (*added_count == 0) return change;
  RETURN_IF_ERROR(check_operation_outcome(collection, operation_id));
  for (int count = 1; count <= *added_count; ++count) {
    metadata.mutable_indexes(metadata.indexes_size() - count)
        ->set_is_restored(request.is_restore());
  }
  CollectionRecord& record =
      start_operation(catalog, collection, CollectionRecord::INDEXING, change);
  *record.mutable_metadata() = std::move(metadata);
  record.set_building_index_count(*added_count);
  operation_id = record.operation_id();
  return change;
}

Plan plan_index_removal(const Catalog& catalog, const Collection& collection,
                        const messages::DropIndexesRequest& request) {
  RETURN_IF_ERROR(require_active(collection));
  CollectionMetadata metadata = collection.record.metadata();
  auto& indexes = *metadata.mutable_indexes();
  const auto removed = std::remove_if(indexes.begin(), indexes.end(), [&](const auto& index) {
    return std::ranges::count(request.index_ids(), index.id()) > 0;
  });
  CatalogChange change;
  if (removed == indexes.end()) return change;
  indexes.erase(removed, indexes.end());
  metadata.set_index_version(metadata.index_version() + 1);
  *start_operation(catalog, collection, CollectionRecord::INDEXING, change).mutable_metadata() =
      std::move(metadata);
  return change;
}

Plan plan_index_expiry(const Catalog& catalog, const Collection& collection,
                       const messages::SetIndexExpiryRequest& request) {
  RETURN_IF_ERROR(require_active(collection));
  CollectionMetadata metadata = collection.record.metadata();
  const auto definition = std::ranges::find(*metadata.mutable_indexes(), request.index_id(),
                                            &routing::IndexDefinition::id);
  if (definition == metadata.mutable_indexes()->end()) {
    return make_error(ErrorCode::index_not_found, "the index of {} was dropped", metadata.name());
  }
  ASSIGN_OR_RETURN(const auto index,
                   IndexSpecification::parse(DocumentView(definition->specification())));
  CatalogChange change;
  if (index.expire_after_seconds == request.expire_after_seconds()) return change;
  const std::string changed = index.replace_expiry(request.expire_after_seconds());
  RETURN_IF_ERROR(IndexSpecification::parse(DocumentView(changed)));
  definition->set_specification(changed);
  metadata.set_index_version(metadata.index_version() + 1);
  *start_operation(catalog, collection, CollectionRecord::INDEXING, change).mutable_metadata() =
      std::move(metadata);
  return change;
}

CatalogChange finish_index_change(const Collection& collection,
                                  const std::optional<messages::WriteError>& error) {
  CatalogChange change;
  CollectionRecord& record = *edit_collection(collection, change).mutable_record();
  record.clear_building_index_count();
  if (!error) {
    record.set_state(CollectionRecord::ACTIVE);
    return change;
  }
  *record.mutable_operation_error() = *error;
  *record.mutable_metadata() = get_built_metadata(collection.record);
  record.mutable_metadata()->set_index_version(record.metadata().index_version() + 1);
  return change;
}

Status prepare_indexes_for_sharding(const document::ShardKeyPattern& pattern,
                                    CollectionMetadata& metadata) {
  ASSIGN_OR_RETURN(const auto existing, messages::parse_indexes(metadata));
  for (const IndexSpecification& index : std::span(existing).subspan(1)) {
    if (const Status status = query::check_index_for_sharding(index, pattern); !status.ok()) {
      return make_error(ErrorCode::invalid_options, "cannot shard collection {}: {}",
                        metadata.name(), status.error().message);
    }
  }
  if (pattern == document::ShardKeyPattern()) return {};
  IndexSpecification key_index = query::make_shard_key_index(pattern);
  const bool needs_unique = metadata.is_shard_key_unique();
  if (std::ranges::any_of(existing, [&](const IndexSpecification& index) {
        return index.fields == key_index.fields && (index.is_unique || !needs_unique);
      })) {
    return {};
  }
  if (needs_unique) {
    ASSIGN_OR_RETURN(key_index, make_unique_index(key_index));
  }
  RETURN_IF_ERROR(add_indexes({std::move(key_index)}, metadata));
  return {};
}

Status check_operation_outcome(const Collection& collection, std::uint64_t operation_id) {
  const CollectionRecord& record = collection.record;
  if (record.operation_id() != operation_id || !record.has_operation_error()) return {};
  const messages::WriteError& error = record.operation_error();
  return Error{
      .code = ErrorCode{error.code()}, .message = error.message(), .detail = error.details()};
}

CollectionRecord& start_operation(const Catalog& catalog, const Collection& collection,
                                  CollectionRecord::State state, CatalogChange& change) {
  abort_migrations(catalog, collection, "the collection's indexes or shard key are changing",
                   change);
  CollectionRecord& record = *edit_collection(collection, change).mutable_record();
  record.set_state(state);
  record.set_operation_id(allocate_operation_id(catalog, change));
  record.clear_operation_error();
  return record;
}

CollectionMetadata get_built_metadata(const CollectionRecord& record) {
  CollectionMetadata metadata = record.metadata();
  const int building_count = static_cast<int>(record.building_index_count());
  metadata.mutable_indexes()->DeleteSubrange(metadata.indexes_size() - building_count,
                                             building_count);
  return metadata;
}

}  // namespace waybill::config
