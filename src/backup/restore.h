#pragma once

#include <string>

#include "backup/job.h"
#include "backup/manifest.pb.h"

namespace waybill::backup {

// Reduces `manifest` to the collection `name`, without users. A non-empty `new_name` renames it.
Result<Manifest> select_collection(const Manifest& manifest, const std::string& name,
                                   const std::string& new_name);

// A user that exists keeps the current password and roles.
Task<Status> restore_user(ClusterAccess cluster, const messages::UserRecord& user);

// When restored TTL indexes keep their expireAfterSeconds.
enum class ExpiryPolicy : std::uint8_t { always, unless_documents_expired, never };

// Creates the manifest's databases, collections, indexes and users in a running cluster, with any
// number of shards. Changes nothing if one of the collections exists. Call verify_backup first.
Task<Status> restore_backup(ClusterAccess cluster, const std::string& directory,
                            const Manifest& manifest, ExpiryPolicy expiry_policy,
                            Progress& progress);

}  // namespace waybill::backup
