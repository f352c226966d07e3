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

struct RestoreOptions {
  std::string directory;
  ExpiryPolicy expiry_policy = ExpiryPolicy::unless_documents_expired;
  // Unless it is empty, the file of a RestoreRecord. The restore continues from it if it exists,
  // and deletes it on success.
  std::string progress_path;
};

// Creates the manifest's databases, collections, indexes and users in a running cluster, with any
// number of shards. Changes nothing if one of the collections exists, unless the interrupted
// restore created it. Call verify_backup first.
Task<Status> restore_backup(ClusterAccess cluster, const Manifest& manifest,
                            const RestoreOptions& options, Progress& progress);

}  // namespace waybill::backup
