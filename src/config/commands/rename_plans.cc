#include "config/commands/rename_plans.h"

#include "config/commands/cluster_plans.h"
#include "config/commands/collection_plans.h"
#include "config/commands/index_plans.h"
#include "config/commands/range_plans.h"
#include "routing/routing_delta.h"

namespace waybill::config {
namespace {

Status check_expected_target(const Collection* target,
                             const messages::RenameCollectionRequest& request) {
  const routing::CollectionMetadata& actual = target != nullptr
                                                  ? target->record.metadata()
                                                  : routing::CollectionMetadata::default_instance();
  if (actual.incarnation() == request.expected_target().incarnation() &&
      actual.key_version() == request.expected_target().key_version() &&
      actual.index_version() == request.expected_index_version()) {
    return {};
  }
  return make_error(
      ErrorCode{125},
      "{} was replaced or sharded, or its indexes or options changed, during the command",
      request.target());
}

}  // namespace

Plan plan_rename(const Catalog& catalog, const messages::RenameCollectionRequest& request) {
  RETURN_IF_ERROR(validate_collection_name(request.target()));
  CatalogChange change;
  const Collection* target = catalog.find_collection(request.target());
  if (target != nullptr &&
      target->get_incarnation() == IncarnationId{request.collection().incarnation()}) {
    return change;
  }
  ASSIGN_OR_RETURN(const Collection* source, catalog.resolve_collection(request.collection()));
  RETURN_IF_ERROR(require_active(*source));
  RETURN_IF_ERROR(check_map_size(*source, source->ranges.get_byte_count()));
  RETURN_IF_ERROR(require_no_rename_to(catalog, request.target()));
  RETURN_IF_ERROR(require_no_database_drop(catalog, request.target()));
  RETURN_IF_ERROR(check_database_case(catalog, messages::get_database_part(request.target())));
  RETURN_IF_ERROR(messages::refuse_view(source->record.metadata()));
  if (request.has_expected_target()) RETURN_IF_ERROR(check_expected_target(target, request));
  if (target != nullptr) {
    RETURN_IF_ERROR(require_active(*target));
    if (target->record.metadata().is_view())
      return make_error(ErrorCode::namespace_exists, "the target {} is a view", request.target());
    if (!request.drops_target()) {
      return make_error(ErrorCode::namespace_exists, "target namespace {} exists; pass dropTarget",
                        request.target());
    }
    start_drop(catalog, *target, change);
    change.mutable_collections()->rbegin()->mutable_record()->set_is_rename_target(true);
  }
  CollectionRecord& record = start_operation(catalog, *source, CollectionRecord::RENAMING, change);
  if (target != nullptr) {
    *record.mutable_replaced_collection() = summarize_collection(*target);
    record.set_replacing_operation_id(record.operation_id());
  }
  routing::CollectionMetadata& renamed = *record.mutable_rekeyed_metadata();
  renamed = source->record.metadata();
  // A delete would carry the new name, and precede the rename in change streams.
  suspend_expiry(renamed);
  renamed.set_name(request.target());
  renamed.clear_pulls_inherited_marks();
  renamed.set_key_version(to_underlying(source->get_table().get_version()) + 1);
  return change;
}

Status require_no_rename_to(const Catalog& catalog, std::string_view name) {
  for (const auto& [source_name, collection] : catalog.find_renaming_collections()) {
    if (collection.record.rekeyed_metadata().name() == name) {
      return make_deferral("{} is being renamed to {}", source_name, name);
    }
  }
  return {};
}

const messages::CollectionSummary* find_replaced_collection(const CollectionRecord& record) {
  const bool is_replacing = record.state() == CollectionRecord::RENAMING &&
                            record.replacing_operation_id() == record.operation_id();
  return is_replacing ? &record.replaced_collection() : nullptr;
}

CatalogChange postpone_rename(const Collection& collection, std::optional<ShardId> reverted_shard) {
  const routing::RoutingTable& table = collection.get_table();
  const std::uint64_t version = collection.record.rekeyed_metadata().key_version() + 1;
  CatalogChange change;
  CollectionChange& changed = edit_collection(collection, change);
  changed.mutable_record()->mutable_rekeyed_metadata()->set_key_version(version + 1);
  routing::RoutingDelta& delta = *changed.mutable_delta();
  delta.set_incarnation(to_underlying(table.get_incarnation()));
  delta.set_from_version(to_underlying(table.get_version()));
  delta.set_to_version(version);
  // A stored table has the version of its latest range.
  routing::RangeView range = table.find_range(document::key_space_min);
  range.version = RoutingVersion{version};
  append_range(delta, range);
  if (reverted_shard) {
    routing::ShardVersionRecord& record = *delta.add_shard_versions();
    record.set_shard_id(to_underlying(*reverted_shard));
    record.set_shard_version(version);
  }
  return change;
}

CatalogChange finish_rename(const Catalog& catalog, const Collection& collection,
                            ClusterVersion cluster_version) {
  const routing::CollectionMetadata& renamed = collection.record.rekeyed_metadata();
  const routing::RoutingTable& table = collection.get_table();
  CHECK(catalog.find_collection(renamed.name()) == nullptr, "name={} is reserved", renamed.name());
  CHECK(to_underlying(table.get_version()) + 1 == renamed.key_version(),
        "routing_version={} changed during the rename to key_version={}", table.get_version(),
        renamed.key_version());
  CatalogChange change;
  std::ignore =
      assign_primary_shard(catalog, messages::get_database_part(renamed.name()), change).value();
  change.add_removed_collections(collection.get_name());
  CollectionChange& changed = edit_collection(collection, change);
  CollectionRecord& record = *changed.mutable_record();
  *record.mutable_metadata() = renamed;
  record.clear_rekeyed_metadata();
  record.clear_replaced_collection();
  resume_indexes(record);

  if (cluster_version >= ClusterVersion::release_0_3) {
    changed.set_renamed_from(collection.get_name());
    routing::RoutingDelta& delta = *changed.mutable_delta();
    delta.set_incarnation(renamed.incarnation());
    delta.set_from_version(to_underlying(table.get_version()));
    delta.set_to_version(renamed.key_version());
    for (const ShardId owner : table.get_owners()) {
      routing::ShardVersionRecord& shard = *delta.add_shard_versions();
      shard.set_shard_id(to_underlying(owner));
      shard.set_shard_version(renamed.key_version());
    }
    return change;
  }
  routing::RoutingDelta& full_map = *changed.mutable_delta() = table.make_full_map();
  *full_map.mutable_metadata() = renamed;
  full_map.set_to_version(renamed.key_version());
  for (routing::RangeRun& run : *full_map.mutable_runs()) {
    std::ranges::fill(*run.mutable_versions(), renamed.key_version());
  }
  for (routing::ShardVersionRecord& shard : *full_map.mutable_shard_versions()) {
    if (table.get_range_count(ShardId{shard.shard_id()}) > 0)
      shard.set_shard_version(renamed.key_version());
  }
  return change;
}

}  // namespace waybill::config
