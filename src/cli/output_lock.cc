#include "cli/output_lock.h"

#include "backup/backup_files.h"
#include "cluster/process.h"

namespace waybill::cli {

Result<backup::Manifest> run_with_output_lock(
    FileSystem& file_system, const std::string& directory,
    absl::FunctionRef<Result<backup::Manifest>()> write_backup) {
  ASSIGN_OR_RETURN(const bool has_progress,
                   file_system.path_exists(backup::get_progress_path(directory)));
  ASSIGN_OR_RETURN(const bool has_roll_forward,
                   file_system.path_exists(backup::get_roll_forward_progress_path(directory)));
  if (!has_progress && !has_roll_forward)
    RETURN_IF_ERROR(backup::create_empty_directory(file_system, directory));
  const std::string path = fmt::format("{}/{}", directory, backup::lock_file_name);
  ASSIGN_OR_RETURN(const FileDescriptor lock, cluster::lock_pid_file(path));
  ASSIGN_OR_RETURN(backup::Manifest manifest, write_backup());
  // After a failure the file remains: without it, two processes could lock different files.
  RETURN_IF_ERROR(file_system.remove_path(path));
  return manifest;
}

}  // namespace waybill::cli
