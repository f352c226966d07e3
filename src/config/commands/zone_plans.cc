#include "config/commands/zone_plans.h"

#include <algorithm>

namespace waybill::config {
namespace {

using messages::ShardRecord;
using messages::ZoneRange;

// Every shard logs all zones with each version of the catalog.
constexpr std::size_t max_zone_name_bytes = 128;
constexpr int max_zones_per_shard = 64;
constexpr std::size_t max_zone_range_bytes = 64 * kibibyte;

// `excluded` may be null.
bool has_zone_shard(const Catalog& catalog, const std::string& zone, const ShardRecord* excluded) {
  return std::ranges::any_of(catalog.shards | std::views::values, [&](const ShardRecord& shard) {
    return (excluded == nullptr || shard.id() != excluded->id()) && !shard.is_draining() &&
           is_in_zone(shard, zone);
  });
}

Status check_zone_name(const std::string& zone) {
  if (!zone.empty() && zone.size() <= max_zone_name_bytes) return {};
  return make_error(ErrorCode::bad_value, "a zone's name must have 1 to {} bytes, not {}",
                    max_zone_name_bytes, zone.size());
}

}  // namespace

bool is_in_zone(const ShardRecord& shard, const std::string& zone) {
  return std::ranges::binary_search(shard.zones(), zone);
}

Status require_other_zone_shard(const Catalog& catalog, const ShardRecord& shard,
                                const std::string& zone) {
  if (has_zone_shard(catalog, zone, &shard)) return {};
  for (const Collection* collection : catalog.list_zoned_collections()) {
    if (std::ranges::count(collection->record.zone_ranges(), zone, &ZoneRange::zone) == 0) continue;
    return make_error(ErrorCode::zone_still_in_use,
                      "'{}' is the only shard of zone '{}', which has a range of {}", shard.name(),
                      zone, collection->get_name());
  }
  return {};
}

Plan plan_shard_zone(const Catalog& catalog, const messages::ChangeShardZoneRequest& request) {
  RETURN_IF_ERROR(check_zone_name(request.zone()));
  ASSIGN_OR_RETURN(const ShardRecord* shard, catalog.resolve_shard(request.shard_name()));
  CatalogChange change;
  if (is_in_zone(*shard, request.zone()) == request.is_addition()) return change;
  auto& zones = *(*change.add_shards() = *shard).mutable_zones();
  if (request.is_addition()) {
    if (zones.size() >= max_zones_per_shard) {
      return make_error(ErrorCode::bad_value, "shard '{}' is in {} zones, which is the limit",
                        shard->name(), zones.size());
    }
    *zones.Add() = request.zone();
    std::sort(zones.begin(), zones.end());
  } else {
    RETURN_IF_ERROR(require_other_zone_shard(catalog, *shard, request.zone()));
    zones.erase(std::find(zones.begin(), zones.end(), request.zone()));
  }
  edit_cluster(catalog, change).set_shards_version(catalog.cluster.shards_version() + 1);
  return change;
}

Plan plan_zone_range(const Catalog& catalog, const Collection& collection, const ZoneRange& range) {
  if (!collection.record.metadata().is_sharded()) {
    return make_error(ErrorCode::namespace_not_sharded,
                      "{} is not sharded; run shardCollection before updateZoneKeyRange",
                      collection.get_name());
  }
  RETURN_IF_ERROR(require_active(collection));
  const auto& ranges = collection.record.zone_ranges();
  const auto next = std::ranges::find_if(
      ranges, [&](const ZoneRange& other) { return other.max() > range.min(); });
  const bool has_bounds =
      next != ranges.end() && next->min() == range.min() && next->max() == range.max();
  CatalogChange change;
  if (range.zone().empty() ? !has_bounds : has_bounds && next->zone() == range.zone())
    return change;
  auto& changed = *edit_collection(collection, change).mutable_record()->mutable_zone_ranges();
  if (range.zone().empty()) {
    changed.erase(changed.begin() + (next - ranges.begin()));
    return change;
  }
  if (!has_zone_shard(catalog, range.zone(), nullptr)) {
    return make_error(ErrorCode::zone_not_found, "zone '{}' has no shard; run addShardToZone",
                      range.zone());
  }
  if (next != ranges.end() && next->min() < range.max()) {
    return make_error(ErrorCode::range_overlap_conflict, "the range overlaps [{}, {}) of zone '{}'",
                      collection.format_bound(next->min()), collection.format_bound(next->max()),
                      next->zone());
  }
  *changed.Add() = range;
  std::rotate(changed.begin() + (next - ranges.begin()), changed.end() - 1, changed.end());
  std::size_t byte_count = range.ByteSizeLong();
  for (const Collection* zoned : catalog.list_zoned_collections()) {
    for (const ZoneRange& other : zoned->record.zone_ranges()) byte_count += other.ByteSizeLong();
  }
  if (byte_count <= max_zone_range_bytes) return change;
  return make_error(ErrorCode::bad_value, "the cluster's zone ranges would exceed {} bytes",
                    max_zone_range_bytes);
}

}  // namespace waybill::config
