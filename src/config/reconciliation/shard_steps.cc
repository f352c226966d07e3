#include "config/reconciliation/shard_steps.h"

#include <algorithm>
#include <map>
#include <span>

#include "messages/interval_sets.h"

namespace waybill::config {
namespace {

using document::KeyInterval;
using messages::ShardCatalog;
using Part = ShardCatalog::Collection;

// A later step corrects what a decision without DesiredShard::decision omits.
ShardStep plan_migration_end(const DesiredShard& desired, const ShardCatalog::Migration& joined,
                             const Part* part) {
  messages::FinishMigrationRequest request;
  messages::MigrationDecision& decision = *request.mutable_decision();
  decision.set_id(joined.id());
  decision.set_incarnation(joined.incarnation());
  const auto collection = std::ranges::find(
      desired.collections, joined.incarnation(),
      [](const DesiredCollection& other) { return other.metadata.incarnation(); });
  if (desired.decision && (joined.is_fenced() || joined.is_prepared())) {
    decision = *desired.decision;
  } else if (joined.is_prepared() && part != nullptr && collection != desired.collections.end()) {
    // The copy is complete, so it is kept if the shard owns it now.
    const KeyInterval copied{joined.interval().min(), joined.interval().max()};
    decision.set_is_committed(
        std::ranges::any_of(collection->owned_intervals,
                            [&](const KeyInterval& owned) { return owned.contains(copied); }));
    // A shard that has joined its first arrival knows that it owned nothing before.
    const bool is_first_arrival = joined.id() == collection->first_arrival_id;
    decision.set_routing_version(
        std::max(part->shard_version(), is_first_arrival ? collection->last_empty_version : 0) + 1);
  }
  return {fmt::format("the end of migration {}", joined.id()), std::move(request)};
}

ShardStep plan_drop(std::uint64_t incarnation, std::string_view name) {
  messages::DropIncarnationRequest request;
  request.set_incarnation(incarnation);
  return {fmt::format("the drop of {}", name), std::move(request)};
}

ShardStep plan_rekeying(const DesiredCollection& desired, const Part& part) {
  messages::RekeyCollectionRequest request;
  request.set_operation_id(std::max<std::uint64_t>(desired.operation_id, 1));
  *request.mutable_metadata() = *request.mutable_deferred_metadata() = desired.metadata;
  // An index may refuse a document that has since been deleted or has moved away, so a later step
  // builds the indexes.
  request.mutable_metadata()->clear_indexes();
  request.mutable_metadata()->clear_index_version();
  request.set_shard_version(part.shard_version() + 1);
  request.set_is_repair(true);
  return {"the shard key of " + desired.metadata.name(), std::move(request)};
}

// The shard keeps its indexes, which a later step changes.
ShardStep plan_renaming(const DesiredCollection& desired, const Part& part) {
  messages::RenameIncarnationRequest request;
  routing::CollectionMetadata& metadata = *request.mutable_metadata() = part.metadata();
  metadata.set_name(desired.metadata.name());
  metadata.set_key_version(desired.metadata.key_version());
  return {"the name of " + metadata.name(), std::move(request)};
}

// Returns the keys of `owned` that may have moved away and back since the state of `part`.
std::vector<KeyInterval> find_returned_intervals(const DesiredCollection& desired, const Part& part,
                                                 std::span<const KeyInterval> owned) {
  // plan_rekeying has raised the shard version without applying the change of that version.
  const std::uint64_t version =
      part.shard_version() - (part.shard_version() < part.metadata().key_version() ? 1 : 0);
  std::vector<KeyInterval> returned;
  for (const DesiredCollection::ReturnedRange& range : desired.returned_ranges) {
    if (range.departure_version > version) returned.push_back(range.interval);
  }
  document::normalize_intervals(returned);
  return document::intersect_interval_sets(returned, owned);
}

ShardStep plan_ownership(const DesiredCollection& desired, std::uint64_t shard_version,
                         const Part& part, bool is_repair) {
  const std::vector<KeyInterval> owned = messages::decode_interval_set(part.owned_intervals());
  messages::CreateIncarnationRequest request = make_creation_request(desired);
  request.set_shard_version(shard_version);
  request.set_is_repair(is_repair);
  request.set_lacks_documents(
      desired.may_have_documents &&
      !document::subtract_interval_sets(desired.owned_intervals, owned).empty());
  *request.mutable_returned_intervals() =
      messages::encode_interval_set(find_returned_intervals(desired, part, owned));
  const bool adds_lost_ranges = request.lacks_documents() || !request.returned_intervals().empty();
  return {"the name or the ranges of " + desired.metadata.name(), std::move(request),
          adds_lost_ranges};
}

bool lacks_index(const DesiredCollection& desired, const Part& part) {
  if (part.metadata().index_version() != desired.metadata.index_version())
    return part.metadata().index_version() < desired.metadata.index_version();
  const auto& indexes = desired.metadata.indexes();
  return std::any_of(indexes.begin(), indexes.end() - desired.building_index_count,
                     [&](const routing::IndexDefinition& index) {
                       return std::ranges::count(part.building_index_ids(), index.id()) > 0;
                     });
}

// `part` is empty if the shard does not know the incarnation. The steps include those of a running
// operation other than a rename, whose coordinator may have the shard's answer from before a loss.
std::optional<ShardStep> plan_collection_step(const DesiredCollection& desired, const Part& part,
                                              bool is_repair) {
  const bool has_documents = !part.owned_intervals().empty();
  // The shard has lost the moves of its removal, and has been added again under a new identifier.
  const std::uint64_t shard_version =
      has_documents && desired.shard_version == 0 ? desired.routing_version : desired.shard_version;
  if (shard_version > part.shard_version()) {
    if (has_documents && part.metadata().shard_key() != desired.metadata.shard_key())
      return plan_rekeying(desired, part);
    // Only a repair changes the ranges of an incarnation that the shard knows.
    if (part.has_metadata() && !is_repair) return plan_renaming(desired, part);
    return plan_ownership(desired, shard_version, part, is_repair);
  }
  if (!has_documents || !lacks_index(desired, part)) return std::nullopt;
  messages::SetIndexesRequest request;
  *request.mutable_metadata() = desired.metadata;
  request.set_is_repair(is_repair);
  return ShardStep{"the indexes of " + desired.metadata.name(), std::move(request)};
}

}  // namespace

messages::CreateIncarnationRequest make_creation_request(const DesiredCollection& desired) {
  messages::CreateIncarnationRequest request;
  *request.mutable_metadata() = desired.metadata;
  request.set_shard_version(desired.shard_version);
  *request.mutable_owned_intervals() = messages::encode_interval_set(desired.owned_intervals);
  return request;
}

std::vector<ShardStep> plan_shard_steps(const DesiredShard& desired, const ShardCatalog& reported) {
  std::map<std::uint64_t, const Part*> parts;
  for (const Part& part : reported.collections()) parts[part.metadata().incarnation()] = &part;
  std::vector<ShardStep> steps;
  if (reported.has_migration()) {
    const ShardCatalog::Migration& joined = reported.migration();
    steps.push_back(plan_migration_end(desired, joined, parts[joined.incarnation()]));
    return steps;
  }
  for (const DesiredCollection& collection : desired.collections) {
    const auto part = parts.extract(collection.metadata.incarnation());
    if (auto step =
            plan_collection_step(collection, part ? *part.mapped() : Part::default_instance(),
                                 reported.awaits_confirmation())) {
      steps.push_back(*std::move(step));
    }
  }
  for (const auto& [incarnation, part] : parts) {
    if (incarnation <= desired.last_incarnation)
      steps.push_back(plan_drop(incarnation, part->metadata().name()));
  }
  for (const IncarnationId tombstone : desired.tombstones) {
    const std::uint64_t incarnation = to_underlying(tombstone);
    if (!parts.contains(incarnation) &&
        std::ranges::count(reported.dropped_incarnations(), incarnation) == 0) {
      steps.push_back(plan_drop(incarnation, fmt::format("incarnation {}", incarnation)));
    }
  }
  return steps;
}

}  // namespace waybill::config
