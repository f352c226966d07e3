#include "routing/routing_table.h"

#include <algorithm>
#include <iterator>

#include "routing/routing_delta.h"

namespace waybill::routing {
namespace {

// A smaller table is searched quickly, and indexing a larger one would block the loop for more than
// a few milliseconds.
constexpr std::size_t min_indexed_range_count = 16;
constexpr std::size_t max_indexed_range_count = 200'000;
// Indexing this many ranges takes less time than one look-up in ranges_.
constexpr std::size_t indexed_ranges_per_lookup = 16;

}  // namespace

Result<RoutingTable> RoutingTable::create(const RoutingDelta& full_map) {
  RETURN_IF_ERROR(validate_delta(full_map));
  if (full_map.from_version() != 0 || full_map.runs_size() != 1 ||
      full_map.metadata().incarnation() != full_map.incarnation() ||
      full_map.runs(0).bounds(0) != document::key_space_min ||
      *full_map.runs(0).bounds().rbegin() != document::key_space_max) {
    return make_error(ErrorCode::protocol_error,
                      "the routing delta of incarnation {} from version {} is not a full map",
                      full_map.incarnation(), full_map.from_version());
  }
  RoutingTable table;
  table.set_metadata(full_map.metadata());
  table.install_delta(full_map);
  return table;
}

ShardId RoutingTable::find_owner(std::string_view key) const {
  if (owner_index_) {
    if (const std::optional<ShardId> owner = owner_index_->find_owner(key)) return *owner;
  } else if (++unindexed_lookup_count_ * indexed_ranges_per_lookup > ranges_.size()) {
    build_owner_index();
  }
  return find_containing(key)->second.shard;
}

void RoutingTable::build_owner_index() const {
  if (ranges_.size() < min_indexed_range_count || ranges_.size() > max_indexed_range_count) return;
  auto range = std::next(ranges_.begin());
  OwnerIndex& index =
      owner_index_.emplace(range->first, ranges_.rbegin()->first, ranges_.begin()->second.shard);
  for (; range != ranges_.end(); ++range) index.add_range(range->first, range->second.shard);
  index.finish();
}

RangeView RoutingTable::find_range(std::string_view key) const {
  return make_view(find_containing(key));
}

RangeView RoutingTable::find_range_below(std::string_view max) const {
  return make_view(std::prev(ranges_.lower_bound(max)));
}

ShardVersion RoutingTable::get_shard_version(ShardId shard) const {
  const auto found = shards_.find(shard);
  return found == shards_.end() ? ShardVersion{} : found->second.version;
}

std::size_t RoutingTable::get_range_count(ShardId shard) const {
  const auto found = shards_.find(shard);
  return found == shards_.end() ? 0 : found->second.range_count;
}

std::vector<ShardId> RoutingTable::get_owners() const {
  std::vector<ShardId> owners;
  for (const auto& [shard, state] : shards_) {
    if (state.range_count > 0) owners.push_back(shard);
  }
  return owners;
}

bool RoutingTable::can_apply(const RoutingDelta& delta) const {
  return delta.incarnation() == metadata_.incarnation() && delta.from_version() != 0 &&
         RoutingVersion{delta.from_version()} <= version_ &&
         version_ < RoutingVersion{delta.to_version()};
}

Status RoutingTable::apply_delta(const RoutingDelta& delta) {
  CHECK(can_apply(delta), "the delta from version {} to {} does not continue version {}",
        delta.from_version(), delta.to_version(), version_);
  RETURN_IF_ERROR(validate_delta(delta));
  install_delta(delta);
  return {};
}

void RoutingTable::rename(const CollectionMetadata& metadata, const RoutingDelta& delta) {
  CHECK(can_apply(delta) && delta.runs().empty() && delta.to_version() == metadata.key_version(),
        "the delta to version {} does not rename version {} to key_version={}", delta.to_version(),
        version_, metadata.key_version());
  set_metadata(metadata);
  install_delta(delta);
  rename_version_ = version_;
}

void RoutingTable::set_metadata(const CollectionMetadata& metadata) {
  metadata_ = metadata;
  metadata_.clear_indexes();
  metadata_.clear_options();
  metadata_.clear_index_version();
}

RoutingDelta RoutingTable::make_full_map() const {
  RoutingDelta full_map;
  full_map.set_incarnation(metadata_.incarnation());
  full_map.set_to_version(to_underlying(version_));
  *full_map.mutable_metadata() = metadata_;
  for (auto range = ranges_.begin(); range != ranges_.end(); ++range) {
    append_range(full_map, make_view(range));
  }
  add_shard_versions_since(RoutingVersion{}, full_map);
  return full_map;
}

void RoutingTable::add_shard_versions_since(RoutingVersion version, RoutingDelta& delta) const {
  for (const auto& [shard, state] : shards_) {
    if (to_underlying(state.version) <= to_underlying(version)) continue;
    ShardVersionRecord& record = *delta.add_shard_versions();
    record.set_shard_id(to_underlying(shard));
    record.set_shard_version(to_underlying(state.version));
  }
}

RoutingTable::Ranges::const_iterator RoutingTable::find_containing(std::string_view key) const {
  return std::prev(ranges_.upper_bound(key));
}

RangeView RoutingTable::make_view(Ranges::const_iterator range) const {
  const auto next = std::next(range);
  return {range->first,
          next == ranges_.end() ? document::key_space_max : std::string_view(next->first),
          range->second.shard, std::max(range->second.version, rename_version_)};
}

// A run begins and ends at a bound of an unchanged range, which this table therefore has.
void RoutingTable::replace_ranges(const RangeRun& run) {
  owner_index_.reset();
  unindexed_lookup_count_ = 0;
  const std::string& max = *run.bounds().rbegin();
  auto position = ranges_.lower_bound(std::string_view(run.bounds(0)));
  while (position != ranges_.end() && std::string_view(position->first) < max) {
    --shards_[position->second.shard].range_count;
    position = ranges_.erase(position);
  }
  for (int index = 0; index < run.shard_ids_size(); ++index) {
    const Range range{RoutingVersion{run.versions(index)}, ShardId{run.shard_ids(index)}};
    position = std::next(ranges_.try_emplace(position, Bound(run.bounds(index)), range));
    ++shards_[range.shard].range_count;
  }
}

void RoutingTable::install_delta(const RoutingDelta& delta) {
  for (const RangeRun& run : delta.runs()) replace_ranges(run);
  for (const ShardVersionRecord& record : delta.shard_versions()) {
    shards_[ShardId{record.shard_id()}].version = ShardVersion{record.shard_version()};
  }
  version_ = RoutingVersion{delta.to_version()};
}

}  // namespace waybill::routing
