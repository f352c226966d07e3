#pragma once

#include <string>

#include "rpc/method.h"
#include "runtime/file_system.h"

namespace waybill::node {

// Creates `directory` and its identity file if they are missing. Fails if the file names another
// member or cluster, or a format version that this release does not know. Blocks.
Status claim_data_directory(FileSystem& file_system, const std::string& directory,
                            const rpc::Identity& identity);

}  // namespace waybill::node
