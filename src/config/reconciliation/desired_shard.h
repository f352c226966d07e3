#pragma once

// The catalog state that a shard should have. See shard_steps.h.

#include <optional>
#include <vector>

#include "config/catalog/catalog.h"
#include "document/key_interval.h"

namespace waybill::config {

struct DesiredCollection {
  // Owned keys that may have moved away, at a routing version up to departure_version, and back.
  struct ReturnedRange {
    document::KeyInterval interval;
    std::uint64_t departure_version = 0;
  };

  // All options of the collection. A new name or shard key raises key_version and the owners' shard
  // versions, and a change of any other option raises index_version.
  routing::CollectionMetadata metadata;
  // How many of the last metadata.indexes the owners may still be building.
  int building_index_count = 0;
  // Zero if the shard has never owned a range.
  std::uint64_t shard_version = 0;
  std::uint64_t routing_version = 0;
  // Of the last re-keying or index change.
  std::uint64_t operation_id = 0;
  // An interval set.
  std::vector<document::KeyInterval> owned_intervals;
  // False until the creation has ended.
  bool may_have_documents = true;
  std::vector<ReturnedRange> returned_ranges;
  // See MoveHistory.
  std::uint64_t last_empty_version = 0;
  std::uint64_t first_arrival_id = 0;
};

struct DesiredShard {
  // Of the migration that the shard has joined, if it is known.
  std::optional<messages::MigrationDecision> decision;
  std::vector<DesiredCollection> collections;
  // The shard drops every other incarnation up to this one.
  std::uint64_t last_incarnation = 0;
  // These need a tombstone even if the shard does not know them.
  std::vector<IncarnationId> tombstones;
};

// Leaves the fields from `returned_ranges` on empty.
DesiredCollection describe_desired_collection(const Collection& collection, ShardId shard);

// Leaves `decision` empty.
DesiredShard describe_desired_shard(const Catalog& catalog, const messages::ShardRecord& record);

}  // namespace waybill::config
