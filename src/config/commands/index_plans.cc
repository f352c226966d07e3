#include "config/commands/index_plans.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "config/commands/collection_plans.h"
#include "config/commands/range_plans.h"
#include "document/builder.h"
#include "messages/write_error.h"
#include "query/index_specification.h"
#include "query/validation/collection_options.h"

namespace waybill::config {
namespace {

using document::DocumentView;
using query::IndexSpecification;
using routing::CollectionMetadata;

bool is_id_order_index(const routing::IndexDefinition& index) {
  return index.specification() == query::get_id_order_index().document;
}

// Adds those of `indexes` that are new, under the next index version. Returns their number.
Result<int> add_indexes(std::vector<IndexSpecification> indexes, CollectionMetadata& metadata,
                        bool is_restore = false) {
  ASSIGN_OR_RETURN(auto existing, messages::parse_indexes(metadata));
  const std::uint64_t index_version = metadata.index_version() + 1;
  // The index on the order of `_id` is a part of `_id_`, so it counts toward no limit.
  const std::string& id_order = query::get_id_order_index().document;
  std::erase_if(existing, [&](const auto& index) { return index.document == id_order; });
  int added_count = 0;
  for (IndexSpecification& index : indexes) {
    const bool is_id_order = index.document == id_order;
    bool is_new = std::ranges::none_of(metadata.indexes(), is_id_order_index);
    if (!is_id_order) {
      ASSIGN_OR_RETURN(is_new, query::check_new_index(index, existing, is_restore));
    }
    if (!is_new) continue;
    routing::IndexDefinition& definition = *metadata.add_indexes();
    definition.set_name(index.name);
    definition.set_specification(index.document);
    definition.set_id(index_version * query::max_index_count + added_count++);
    definition.set_backfill_number(index.is_global ? 1 : 0);
    metadata.set_index_version(index_version);
    if (!is_id_order) existing.push_back(std::move(index));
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
    } else if (index.is_global) {
      return make_error(
          ErrorCode::cannot_create_index,
          "the global index {} needs a sharded collection; run shardCollection on {} first",
          index.name, collection.get_name());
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

bool suspend_index_expiry(routing::IndexDefinition& index) {
  const bool has_expiry =
      !DocumentView(index.specification()).get("expireAfterSeconds").is_missing();
  index.set_is_expiry_suspended(has_expiry);
  return has_expiry;
}

// True during the first round of the drop or change of a TTL index.
bool has_pending_metadata(const CollectionRecord& record) {
  return record.state() == CollectionRecord::INDEXING && has_unapplied_index_change(record);
}

void clear_suspensions(CollectionMetadata& metadata) {
  for (routing::IndexDefinition& index : *metadata.mutable_indexes()) {
    index.clear_is_expiry_suspended();
    index.clear_is_build_uncommitted();
  }
}

auto get_building_indexes(const CollectionRecord& record) {
  const auto& indexes = record.metadata().indexes();
  return std::ranges::subrange(indexes.end() - record.building_index_count(), indexes.end());
}

// Starts the operation after which the collection has the indexes of `changed`, which drops or
// changes those for which `is_changed(const IndexDefinition&)` is true.
template <typename Predicate>
CatalogChange start_index_change(const Catalog& catalog, const Collection& collection,
                                 CollectionMetadata changed, Predicate is_changed) {
  CatalogChange change;
  CollectionRecord& record =
      start_operation(catalog, collection, CollectionRecord::INDEXING, change);
  CollectionMetadata& metadata = *record.mutable_metadata();
  bool suspends_expiry = false;
  for (routing::IndexDefinition& index : *metadata.mutable_indexes()) {
    if (is_changed(index)) suspends_expiry |= suspend_index_expiry(index);
  }
  if (suspends_expiry) metadata.set_index_version(metadata.index_version() + 1);
  changed.set_index_version(metadata.index_version() + 1);
  (suspends_expiry ? *record.mutable_pending_metadata() : metadata) = std::move(changed);
  return change;
}

// Returns true if it changes the index's expiry.
Result<bool> change_index(const messages::ModifyCollectionRequest& request,
                          CollectionMetadata& metadata) {
  const auto definition = std::ranges::find(*metadata.mutable_indexes(), request.index_id(),
                                            &routing::IndexDefinition::id);
  if (definition == metadata.mutable_indexes()->end()) {
    return make_error(ErrorCode::index_not_found, "the index of {} was dropped", metadata.name());
  }
  ASSIGN_OR_RETURN(IndexSpecification index,
                   IndexSpecification::parse(DocumentView(definition->specification())));
  const auto replace_option = [&](std::string_view name, document::ValueView value) -> Status {
    definition->set_specification(index.replace_option(name, value));
    ASSIGN_OR_RETURN(index, IndexSpecification::parse(DocumentView(definition->specification())));
    return {};
  };
  const bool changes_expiry =
      !request.keeps_expiry() && index.expire_after_seconds != request.expire_after_seconds();
  if (changes_expiry) {
    RETURN_IF_ERROR(replace_option("expireAfterSeconds",
                                   document::Value::make_integer(request.expire_after_seconds())));
  }
  if (request.has_is_hidden() && request.is_hidden() != index.is_hidden) {
    RETURN_IF_ERROR(replace_option(
        "hidden", request.is_hidden() ? document::Value::make_boolean(true) : document::Value()));
  }
  return changes_expiry;
}

}  // namespace

Plan plan_index_creation(const Catalog& catalog, const Collection& collection,
                         const messages::CreateIndexesRequest& request, HybridTime now,
                         std::uint64_t& operation_id) {
  ASSIGN_OR_RETURN(std::vector<IndexSpecification> indexes, parse_request(collection, request));
  CollectionMetadata metadata = collection.record.metadata();
  // The running build's failure is this request's too only if it asks for all of that build.
  const bool includes_build =
      collection.record.building_index_count() > 0 &&
      std::ranges::all_of(get_building_indexes(collection.record), [&](const auto& building) {
        return std::ranges::count(indexes, building.name(), &IndexSpecification::name) > 0;
      });
  const Result<int> added_count = add_indexes(std::move(indexes), metadata, request.is_restore());
  if (includes_build && added_count.ok() && *added_count == 0) {
    operation_id = collection.record.operation_id();
  }
  RETURN_IF_ERROR(require_active(collection));
  if (!added_count.ok()) return added_count.error();
  CatalogChange change;
  if (*added_count == 0) return change;
  RETURN_IF_ERROR(check_operation_outcome(collection, operation_id));
  for (int count = 1; count <= *added_count; ++count) {
    routing::IndexDefinition& added = *metadata.mutable_indexes(metadata.indexes_size() - count);
    added.set_is_restored(request.is_restore());
    added.set_is_build_uncommitted(true);
    suspend_index_expiry(added);
  }
  CollectionRecord& record =
      start_operation(catalog, collection, CollectionRecord::INDEXING, change);
  *record.mutable_metadata() = std::move(metadata);
  record.set_building_index_count(*added_count);
  operation_id = record.operation_id();
  for (const routing::IndexDefinition& index : get_building_indexes(record)) {
    if (index.backfill_number() == 0) continue;
    RETURN_IF_ERROR(start_entry_collection(catalog, {collection.get_incarnation(), index.id()},
                                           index.backfill_number(), now, change));
  }
  return change;
}

Plan plan_index_removal(const Catalog& catalog, const Collection& collection,
                        const messages::DropIndexesRequest& request) {
  const auto is_dropped = [&](const routing::IndexDefinition& index) {
    return std::ranges::count(request.index_ids(), index.id()) > 0;
  };
  for (const std::uint64_t id : request.required_index_ids()) {
    const auto& indexes = collection.record.metadata().indexes();
    if (std::ranges::count(indexes, id, &routing::IndexDefinition::id) > 0) continue;
    return make_error(ErrorCode::stale_routing, "index {} of {} was dropped", id,
                      collection.get_name());
  }
  if (collection.record.state() == CollectionRecord::INDEXING &&
      std::ranges::any_of(get_building_indexes(collection.record), is_dropped)) {
    return finish_index_change(
        collection, messages::encode_write_error(make_error(
                        ErrorCode::index_build_aborted, "dropIndexes aborted the index build of {}",
                        collection.get_name())));
  }
  RETURN_IF_ERROR(require_active(collection));
  CollectionMetadata metadata = collection.record.metadata();
  auto& indexes = *metadata.mutable_indexes();
  const auto removed = std::remove_if(indexes.begin(), indexes.end(), is_dropped);
  if (removed == indexes.end()) return CatalogChange();
  indexes.erase(removed, indexes.end());
  return start_index_change(catalog, collection, std::move(metadata), is_dropped);
}

Plan plan_collection_change(const Catalog& catalog, const Collection& collection,
                            const messages::ModifyCollectionRequest& request) {
  RETURN_IF_ERROR(require_active(collection));
  CollectionMetadata metadata = collection.record.metadata();
  if (request.has_expected_index_version() &&
      request.expected_index_version() != metadata.index_version()) {
    return make_error(ErrorCode::stale_routing, "{} has index_version={} instead of {}",
                      metadata.name(), metadata.index_version(), request.expected_index_version());
  }
  bool changes_expiry = false;
  if (request.index_id() != 0) {
    ASSIGN_OR_RETURN(changes_expiry, change_index(request, metadata));
  }
  if (!request.options_change().empty()) {
    metadata.set_options(query::apply_options_change(DocumentView(metadata.options()),
                                                     DocumentView(request.options_change())));
  }
  if (metadata.SerializeAsString() == collection.record.metadata().SerializeAsString())
    return CatalogChange();
  return start_index_change(catalog, collection, std::move(metadata), [&](const auto& index) {
    return changes_expiry && index.id() == request.index_id();
  });
}

CatalogChange finish_index_change(const Collection& collection,
                                  const std::optional<messages::WriteError>& error) {
  CatalogChange change;
  CollectionRecord& record = *edit_collection(collection, change).mutable_record();
  record.clear_building_index_count();
  if (error) {
    *record.mutable_operation_error() = *error;
    *record.mutable_metadata() = get_built_metadata(collection.record);
    record.mutable_metadata()->set_index_version(record.metadata().index_version() + 1);
  } else {
    resume_indexes(record);
  }
  return change;
}

CatalogChange remove_violated_index(const Catalog& catalog, const Collection& collection,
                                    const Error& violation) {
  const auto is_violated = [&](const routing::IndexDefinition& index) {
    if (violation.code != ErrorCode::duplicate_key)
      return violation.message.ends_with(", in the build of index " + index.name());
    return violation.message.find(fmt::format(" index: {} dup key", index.name())) !=
           std::string::npos;
  };
  const CollectionRecord::State state = collection.record.state();
  CatalogChange change;
  if (state == CollectionRecord::DROPPING ||
      std::ranges::none_of(collection.record.metadata().indexes(), is_violated)) {
    return change;
  }
  if (std::ranges::any_of(get_building_indexes(collection.record), is_violated))
    return finish_index_change(collection, messages::encode_write_error(violation));
  // A running operation waits for the shard, so the removal cannot wait for that operation.
  CollectionRecord& record =
      collection.is_active()
          ? start_operation(catalog, collection, CollectionRecord::INDEXING, change)
          : *edit_collection(collection, change).mutable_record();
  const auto remove_index = [&](CollectionMetadata& metadata) {
    auto& indexes = *metadata.mutable_indexes();
    indexes.erase(std::remove_if(indexes.begin(), indexes.end(), is_violated), indexes.end());
    metadata.set_index_version(metadata.index_version() + 1);
  };
  if (has_pending_metadata(record)) remove_index(*record.mutable_pending_metadata());
  remove_index(*record.mutable_metadata());
  if (state == CollectionRecord::RENAMING) remove_index(*record.mutable_rekeyed_metadata());
  if (state == CollectionRecord::REKEYING) {
    // The re-keying builds the index again, or fails. The shard refuses its earlier requests, whose
    // index_version is now below its own.
    const std::uint64_t version = record.rekeyed_metadata().index_version();
    record.mutable_metadata()->set_index_version(version + 1);
    record.mutable_rekeyed_metadata()->set_index_version(version + 2);
  }
  return change;
}

void suspend_expiry(CollectionMetadata& metadata) {
  std::ranges::for_each(*metadata.mutable_indexes(), suspend_index_expiry);
}

bool has_suspended_index(const CollectionMetadata& metadata) {
  return std::ranges::any_of(metadata.indexes(), [](const routing::IndexDefinition& index) {
    return index.is_expiry_suspended() || index.is_build_uncommitted();
  });
}

void resume_indexes(CollectionRecord& record) {
  CollectionMetadata& metadata = *record.mutable_metadata();
  const bool is_suspended = has_suspended_index(metadata);
  if (has_pending_metadata(record)) {
    *metadata.mutable_indexes() = record.pending_metadata().indexes();
    metadata.set_options(record.pending_metadata().options());
  }
  record.set_state(is_suspended ? CollectionRecord::INDEXING : CollectionRecord::ACTIVE);
  record.clear_pending_metadata();
  if (!is_suspended) return;
  clear_suspensions(metadata);
  metadata.set_index_version(metadata.index_version() + 1);
}

bool has_unapplied_index_change(const CollectionRecord& record) {
  return record.pending_metadata().index_version() == record.metadata().index_version() + 1;
}

Status require_no_index_change(const Collection& collection) {
  const CollectionRecord& record = collection.record;
  if (record.state() != CollectionRecord::INDEXING || record.building_index_count() > 0) return {};
  return require_active(collection);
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
  if (query::needs_id_order_index(pattern))
    RETURN_IF_ERROR(add_indexes({query::get_id_order_index()}, metadata));
  IndexSpecification key_index = query::make_shard_key_index(pattern);
  const bool needs_unique = metadata.is_shard_key_unique();
  if (needs_unique
          ? messages::enforces_unique_shard_key(metadata)
          : std::ranges::count(existing, key_index.fields, &IndexSpecification::fields) > 0) {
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
  return decode_operation_error(record.operation_error());
}

Error decode_operation_error(const messages::WriteError& error) {
  return {.code = ErrorCode{error.code()},
          .message = error.message(),
          .detail = std::string(error.details().empty() ? document::DocumentView().bytes()
                                                        : std::string_view(error.details()))};
}

CollectionRecord& start_operation(const Catalog& catalog, const Collection& collection,
                                  CollectionRecord::State state, CatalogChange& change) {
  abort_migrations(catalog, collection, "the collection's indexes or shard key are changing",
                   change);
  CollectionRecord& record = *edit_collection(collection, change).mutable_record();
  record.set_state(state);
  record.set_operation_id(allocate_operation_id(catalog, change));
  record.clear_operation_error();
  record.clear_replaced_collection();
  record.clear_pending_metadata();
  return record;
}

CollectionMetadata get_built_metadata(const CollectionRecord& record) {
  CollectionMetadata metadata = record.metadata();
  const int building_count = static_cast<int>(record.building_index_count());
  metadata.mutable_indexes()->DeleteSubrange(metadata.indexes_size() - building_count,
                                             building_count);
  clear_suspensions(metadata);
  return metadata;
}

messages::CollectionSummary summarize_collection(const Collection& collection) {
  const CollectionRecord& record = collection.record;
  messages::CollectionSummary summary;
  CollectionMetadata& metadata = *summary.mutable_metadata() = get_built_metadata(record);
  metadata.set_is_shard_key_unique(messages::enforces_unique_shard_key(metadata));
  auto& indexes = *metadata.mutable_indexes();
  indexes.erase(std::remove_if(indexes.begin(), indexes.end(), is_id_order_index), indexes.end());
  summary.set_routing_version(to_underlying(collection.get_table().get_version()));
  summary.set_range_count(collection.get_table().get_range_count());
  summary.set_is_balancing_disabled(record.is_balancing_disabled());
  *summary.mutable_zone_ranges() = record.zone_ranges();
  summary.set_creation_time(record.creation_time());
  if (record.has_origin()) *summary.mutable_origin() = record.origin();
  for (const routing::IndexDefinition& index : get_building_indexes(record)) {
    if (!is_id_order_index(index)) *summary.add_building_indexes() = index;
  }
  summary.set_has_pending_index_change(has_pending_metadata(record));
  return summary;
}

}  // namespace waybill::config
