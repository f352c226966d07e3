#pragma once

#include <string>

#include "backup/job.h"
#include "backup/manifest.pb.h"

namespace waybill::backup {

// Reduces `manifest` to the collection `name`, without users. A non-empty `new_name` renames it.
Result<Manifest> select_collection(const Manifest& manifest, const std::string& name,
                                   const std::string& new_name);

// Creates the manifest's databases, collections, indexes and users in a running cluster, with any
// number of shards. Changes nothing if one of the collections exists. Call verify_backup first.
Task<Status> restore_backup(ClusterAccess cluster, const std::string& directory,
                            const Manifest& manifest, Progress& progress);

}  // namespace waybill::backup
