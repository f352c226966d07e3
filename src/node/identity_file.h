#pragma once

#include <string>

#include "rpc/method.h"
#include "runtime/file_system.h"

namespace waybill::node {

// What a data directory's identity file says of the cluster that the member's set has joined.
struct DirectoryCluster {
  // Decides the file's format, so that a release that does not support it refuses the directory.
  ClusterVersion version = ClusterVersion::release_0_2;
  std::string uuid;

  bool operator==(const DirectoryCluster&) const = default;
};

// Creates `directory` and its identity file if they are missing. Fails if the file names another
// member or cluster, or a format version that this release does not know. Blocks.
Result<DirectoryCluster> claim_data_directory(FileSystem& file_system, const std::string& directory,
                                              const rpc::Identity& identity);

// Replaces the identity file of a claimed directory. Does not read identity.cluster. Blocks.
Status write_identity_file(FileSystem& file_system, const std::string& directory,
                           const rpc::Identity& identity, const DirectoryCluster& cluster);

}  // namespace waybill::node
