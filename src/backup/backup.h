#pragma once

#include <string>

#include "backup/job.h"
#include "backup/manifest.pb.h"

namespace waybill::backup {

// Writes one consistent cut of the cluster to `directory`, which must be empty or missing, and
// reads it back to verify it. The cut holds every write acknowledged before the call.
//
// If `is_resumable`, the directory may hold an interrupted backup. It is continued while the
// members hold its cut, and replaced otherwise. They hold this cut for 10 minutes after a failure.
Task<Result<Manifest>> create_backup(ClusterAccess cluster, std::string directory,
                                     Progress& progress, bool is_resumable = false);

// Reads every file that `manifest` names. Fails with `corruption`, naming the file.
// Records the files' batch_checksums, which a restore requires.
Task<Status> verify_backup(Runtime& runtime, const std::string& directory, Manifest& manifest,
                           Progress& progress);

// Identifies a backup by its time and its files. Two roll-forwards to one time may divide the same
// documents among their files differently.
std::uint64_t compute_backup_checksum(const Manifest& manifest);

std::uint64_t count_bytes(const Manifest& manifest);
std::uint64_t count_documents(const Manifest& manifest);

}  // namespace waybill::backup
