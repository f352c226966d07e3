#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "backup/manifest.pb.h"
#include "runtime/file_system.h"

namespace waybill::cli {

// Calls `write_backup` while no other process can write `directory`. Unless the directory has the
// progress record of a backup, it must be empty or missing.
Result<backup::Manifest> run_with_output_lock(
    FileSystem& file_system, const std::string& directory,
    absl::FunctionRef<Result<backup::Manifest>()> write_backup);

}  // namespace waybill::cli
