#include "runtime/real/posix_file_system.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <filesystem>

#include "runtime/real/posix_file.h"
#include "runtime/real/resource_shortage.h"

namespace waybill {

Result<std::unique_ptr<File>> PosixFileSystem::open_file(const std::string& path, OpenMode mode) {
  int flags = is_read_only(mode) ? O_RDONLY : O_RDWR | O_CREAT;
  if (mode == OpenMode::direct) flags |= O_DIRECT;
  if (mode == OpenMode::direct_synchronous) flags |= O_DIRECT | O_DSYNC;
  FileDescriptor descriptor = open_descriptor(path, flags);
  if (mode == OpenMode::random_access) {
    if (!descriptor.is_open()) return make_read_error("open", path);
    ::posix_fadvise(descriptor.get(), 0, 0, POSIX_FADV_RANDOM);
  }
  if (!descriptor.is_open()) return make_system_error("open", path);
  return std::make_unique<PosixFile>(std::move(descriptor), path);
}

void PosixFileSystem::read_extents(std::span<ExtentRead> reads, bool is_direct,
                                   AlignedMemory& memory) {
  read_posix_extents(reads, is_direct, memory);
}

Status PosixFileSystem::link_file(const std::string& source, const std::string& target) {
  if (::link(source.c_str(), target.c_str()) != 0) return make_system_error("link", source);
  return {};
}

Status PosixFileSystem::create_directories(const std::string& path) {
  ASSIGN_OR_RETURN(const bool exists, path_exists(path));
  if (exists) return {};
  const std::string parent = std::filesystem::absolute(path).parent_path();
  RETURN_IF_ERROR(create_directories(parent));
  if (::mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return make_system_error("create directory", path);
  }
  return sync_directory(parent);
}

Result<std::vector<std::string>> PosixFileSystem::list_directory(const std::string& path) {
  std::vector<std::string> names;
  std::error_code error;
  std::filesystem::directory_iterator entry(path, error);
  while (wait_for_descriptor(error.value())) entry = {path, error};
  for (; !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) return make_system_error("list", path, error.value());
  std::ranges::sort(names);
  return names;
}

Status PosixFileSystem::rename_path(const std::string& source, const std::string& target) {
  if (::rename(source.c_str(), target.c_str()) != 0) return make_system_error("rename", source);
  return {};
}

Status PosixFileSystem::remove_path(const std::string& path) {
  std::error_code error;
  // A missing `path` is no error, but an entry that another process removes meanwhile is.
  do {
    std::filesystem::remove_all(path, error);
  } while (error == std::errc::no_such_file_or_directory || wait_for_descriptor(error.value()));
  if (!error) return {};
  // remove_all stops at the first file that it cannot remove. The others still free their space.
  std::error_code ignored_error;
  if (std::filesystem::is_directory(std::filesystem::symlink_status(path, ignored_error))) {
    if (const Result<std::vector<std::string>> names = list_directory(path); names.ok()) {
      for (const std::string& name : *names)
        std::ignore = remove_path(fmt::format("{}/{}", path, name));
    }
  }
  return make_system_error("remove", path, error.value());
}

Status PosixFileSystem::sync_directory(const std::string& path) {
  const FileDescriptor directory = open_descriptor(path, O_RDONLY | O_DIRECTORY);
  if (directory.is_open() && ::fsync(directory.get()) == 0) return {};
  return make_sync_error("sync directory", path);
}

Result<bool> PosixFileSystem::path_exists(const std::string& path) {
  if (::access(path.c_str(), F_OK) == 0) return true;
  if (errno == ENOENT || errno == ENOTDIR) return false;
  return make_system_error("look up", path);
}

Result<std::uint64_t> PosixFileSystem::get_free_bytes(const std::string& path) {
  struct statvfs disk{};
  if (::statvfs(path.c_str(), &disk) != 0) return make_system_error("statvfs", path);
  return std::uint64_t{disk.f_bavail} * disk.f_frsize;
}

Status PosixFileSystem::allocate_file(const std::string& path, std::uint64_t size) {
  struct stat attributes{};
  if (::stat(path.c_str(), &attributes) == 0 && attributes.st_size == off_t(size)) return {};
  const FileDescriptor file = open_descriptor(path, O_WRONLY | O_CREAT);
  const off_t added_bytes = off_t(size) - attributes.st_size;
  // XFS needs the whole range free, even the part that is already allocated.
  const bool is_resized =
      file.is_open() &&
      (added_bytes > 0 ? ::fallocate(file.get(), 0, attributes.st_size, added_bytes)
                       : ::ftruncate(file.get(), off_t(size))) == 0;
  if (!is_resized) return make_system_error("allocate", path);
  return {};
}

}  // namespace waybill
