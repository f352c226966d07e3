#pragma once

#include <string>

#include "backup/job.h"

namespace waybill::backup {

struct ShardRestoreOptions {
  // Accepts a backup without a cluster identifier as this cluster's.
  bool assumes_same_cluster = false;
  // See messages::BeginLoadRequest.replaces_outdated.
  bool replaces_outdated = false;
  // Loads each collection from the backup's of that name, whatever their origins.
  bool matches_by_name = false;
};

// Loads the lost ranges of `shard_name`, one collection at a time, each from its beginning. Fails
// if any range of the shard remains lost; the notices say why.
Task<Status> restore_shard(ClusterAccess cluster, const std::string& directory,
                           const Manifest& manifest, std::string shard_name,
                           ShardRestoreOptions options, Progress& progress);

}  // namespace waybill::backup
