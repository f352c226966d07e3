#pragma once

#include <string>

#include "backup/job.h"

namespace waybill::backup {

// Makes every owner of the collection add the documents that it has not lost to the entries of the
// unique global indexes, some of which may have been lost. A load of lost ranges then meets every
// other document with one of its keys. Fails with namespace_not_found if `name` no longer has
// `incarnation`.
Task<Status> restore_holders(ClusterAccess cluster, std::string name, IncarnationId incarnation);

}  // namespace waybill::backup
