#pragma once

#include "backup/job.h"
#include "messages/config.pb.h"

namespace waybill::backup {

// Rebuilds the catalog of an emptied config service from its shards, and adds the users of
// `manifest`, which may be empty. Lists what was lost in `progress.notices`.
Task<Status> recover_config_service(ClusterAccess cluster, messages::RecoverCatalogRequest request,
                                    const Manifest& manifest, Progress& progress);

}  // namespace waybill::backup
