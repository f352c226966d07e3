#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "backup/manifest.pb.h"
#include "base/hybrid_clock.h"
#include "base/result.h"
#include "config/catalog.pb.h"
#include "messages/changes.pb.h"

namespace waybill::backup {

// A backup's catalog, advanced by the archived changes of the config service.
class CatalogReplay {
 public:
  struct Collection {
    // Without files and ranges.
    CollectionBackup backup;
    // The ranges' lower bounds.
    std::set<std::string> bounds{std::string()};
    // When its shard key last changed, or zero.
    HybridTime rekey_time{};
  };
  struct Shard {
    messages::ShardRecord record;
    // It has no change before `start_time` or after `end_time`.
    HybridTime start_time{};
    std::optional<HybridTime> end_time;
    // When reset-shard replaced the set. Its changes do not lead to any later state.
    std::optional<HybridTime> reset_time;
  };

  explicit CatalogReplay(const Manifest& manifest);

  Status apply_change(const messages::Change& change);

  // By incarnation. Holds a collection until its drop, or the rename onto it, has completed.
  const std::map<std::uint64_t, Collection>& get_collections() const { return collections_; }
  // Those of Manifest::unfinished_drops that have still not ended.
  const std::map<std::uint64_t, std::string>& get_unfinished_drops() const {
    return unfinished_drops_;
  }
  // By incarnation: the names of the collections that the backup lacks, and whose drop has ended
  // since. Unlike Manifest::unfinished_drops, it needs nothing from the backup's writer.
  const std::map<std::uint64_t, std::string>& get_omitted_drops() const { return omitted_drops_; }
  // Every replica set that has been a shard since the backup.
  const std::vector<Shard>& get_shards() const { return shards_; }
  // Returns a manifest without collections.
  Manifest make_manifest(HybridTime time) const;

 private:
  Status apply_collection(const config::CollectionChange& change, HybridTime time);

  std::uint64_t config_set_id_;
  std::string cluster_uuid_;
  std::map<std::uint64_t, Collection> collections_;
  std::map<std::uint64_t, std::string> unfinished_drops_;
  std::map<std::uint64_t, std::string> omitted_drops_;
  std::vector<Shard> shards_;
  std::set<std::string> database_names_;
  std::map<std::string, messages::UserRecord> users_;
};

}  // namespace waybill::backup
