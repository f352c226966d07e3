#pragma once

#include <string>

#include "backup/job.h"

namespace waybill::backup {

// Appends the changes of the config service and of every shard to `directory`, from where its files
// end, and retries every later failure. Returns only if it cannot start.
Task<Status> run_archiver(ClusterAccess cluster, std::string directory);

}  // namespace waybill::backup
