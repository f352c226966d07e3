#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <compare>
#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/identifiers.h"
#include "base/result.h"
#include "document/key_interval.h"
#include "routing/owner_index.h"
#include "routing/routing.pb.h"

namespace waybill::routing {

// Orders all states of one collection name.
struct RoutingPosition {
  IncarnationId incarnation{};
  RoutingVersion version{};

  auto operator<=>(const RoutingPosition&) const = default;
};

// The encoded keys [min, max) and their owner. The views are valid until the table changes, so
// never across a suspension.
struct RangeView {
  std::string_view min;
  std::string_view max;
  ShardId shard{};
  RoutingVersion version{};
};

// The ranges of one incarnation under one shard key, which tile the key space. Deltas change it in
// place, so read the owner, the shard version and the routing version without suspending.
class RoutingTable {
 public:
  // Returns protocol_error unless `full_map` is a well-formed full map.
  static Result<RoutingTable> create(const RoutingDelta& full_map);

  // Only `rename` changes it. Has no indexes.
  const CollectionMetadata& get_metadata() const { return metadata_; }
  IncarnationId get_incarnation() const { return IncarnationId{metadata_.incarnation()}; }
  RoutingVersion get_version() const { return version_; }
  RoutingPosition get_position() const { return {get_incarnation(), version_}; }
  std::size_t get_range_count() const { return ranges_.size(); }

  ShardId find_owner(std::string_view key) const;
  RangeView find_range(std::string_view key) const;
  // Returns the last range that has a key below the upper bound `max`, for a descending scan.
  // Requires max > key_space_min.
  RangeView find_range_below(std::string_view max) const;

  // Calls `visitor(const RangeView&)` for each range that overlaps [min, max), in key order and not
  // clipped, until it returns false.
  template <typename Visitor>
  void visit_ranges(std::string_view min, std::string_view max, Visitor visitor) const {
    for (auto range = find_containing(min); range != ranges_.end(); ++range) {
      if (std::string_view(range->first) >= max || !visitor(make_view(range))) return;
    }
  }

  // Zero for a shard that never owned a range.
  ShardVersion get_shard_version(ShardId shard) const;
  std::size_t get_range_count(ShardId shard) const;
  // Returns the shards that own at least one range, in increasing order.
  std::vector<ShardId> get_owners() const;

  // True if `delta` continues this table: the same incarnation and shard key, no version skipped,
  // and something new.
  bool can_apply(const RoutingDelta& delta) const;
  // Requires can_apply(delta). Takes time proportional to the change. Returns protocol_error, and
  // changes nothing, if `delta` is malformed.
  Status apply_delta(const RoutingDelta& delta);

  // Installs the metadata of a rename, whose key version becomes the version of every range, and
  // `delta`, which has no runs. Takes no time per range.
  void rename(const CollectionMetadata& metadata, const RoutingDelta& delta);

  // Returns the full map from which create() builds an equal table.
  RoutingDelta make_full_map() const;
  // Adds the shard versions above `version` to `delta`.
  void add_shard_versions_since(RoutingVersion version, RoutingDelta& delta) const;

 private:
  struct Range {
    RoutingVersion version;
    ShardId shard;
  };
  struct ShardState {
    ShardVersion version{};
    std::size_t range_count = 0;
  };
  // A key of up to 24 bytes is inside the tree's node, so comparing it costs no CPU cache miss.
  class Bound {
   public:
    explicit Bound(std::string_view key) : bytes_(key.begin(), key.end()) {}
    operator std::string_view() const { return {bytes_.data(), bytes_.size()}; }

   private:
    absl::InlinedVector<char, 24> bytes_;
  };
  struct BoundOrder {
    using is_transparent = void;
    bool operator()(std::string_view left, std::string_view right) const { return left < right; }
  };
  // By lower bound. A range ends where the next begins.
  using Ranges = absl::btree_map<Bound, Range, BoundOrder>;

  RoutingTable() = default;

  Ranges::const_iterator find_containing(std::string_view key) const;
  RangeView make_view(Ranges::const_iterator range) const;
  void build_owner_index() const;
  void set_metadata(const CollectionMetadata& metadata);
  void replace_ranges(const RangeRun& run);
  void install_delta(const RoutingDelta& delta);

  CollectionMetadata metadata_;
  RoutingVersion version_{};
  // Replaces any lower Range::version.
  RoutingVersion rename_version_{};
  Ranges ranges_;
  absl::btree_map<ShardId, ShardState> shards_;
  // A cache of ranges_, which find_owner builds once that takes less time than its look-ups have.
  mutable std::optional<OwnerIndex> owner_index_;
  mutable std::size_t unindexed_lookup_count_ = 0;
};

}  // namespace waybill::routing
