#pragma once

#include <string>

#include "backup/job.h"

namespace waybill::backup {

// Inserts the documents of the ranges that `shard_name` owned when it was reset, wherever those are
// now, and then records the backup's time there. Keeps the documents that exist. Changes nothing
// if the backup is another cluster's, or if no such loss after it lacks its restore.
Task<Status> restore_shard(ClusterAccess cluster, const std::string& directory,
                           const Manifest& manifest, std::string shard_name, Progress& progress);

}  // namespace waybill::backup
