#include "security/secret_file.h"

#include <sys/stat.h>

#include <filesystem>

namespace waybill::security {

Status check_secret_file(const std::string& path) {
  std::error_code error;
  const std::filesystem::path target = std::filesystem::canonical(path, error);
  struct stat file{};
  struct stat directory{};
  // Whoever needs the file reports why it cannot be opened.
  if (error || ::stat(target.c_str(), &file) != 0 ||
      ::stat(target.parent_path().c_str(), &directory) != 0 ||
      (directory.st_mode & (S_IXGRP | S_IXOTH)) == 0) {
    return {};
  }
  const mode_t forbidden_bits = S_IROTH | S_IWOTH | S_IWGRP | (file.st_uid == 0 ? 0 : S_IRGRP);
  if ((file.st_mode & forbidden_bits) == 0) return {};
  return make_error(
      ErrorCode::bad_value,
      "{0} is secret, but its mode {1:04o} gives other users access; run: chmod 600 {0}", path,
      file.st_mode & ALLPERMS);
}

}  // namespace waybill::security
