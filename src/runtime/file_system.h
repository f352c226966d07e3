#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace waybill {

// Every call blocks and is thread-safe. Call from background jobs or during start-up; the loop
// thread may write only to memory-backed files. A missing path gives ErrorCode::not_found, a full
// disk out_of_disk_space, and any other failure io_error, as does a sync on a full disk. A write
// that fails may have written a prefix.

inline constexpr std::size_t direct_io_alignment = 4096;

enum class OpenMode : std::uint8_t {
  read_only,
  // Creates the file if it is missing and keeps existing content.
  read_write,
  // As read_write, but bypasses the page cache. Offsets, sizes and buffer addresses must be
  // multiples of direct_io_alignment.
  direct,
  // As direct, and write_at is durable when it returns.
  direct_synchronous,
};

class File {
 public:
  virtual ~File() = default;
  // Returns fewer than `size` bytes only at the end of the file.
  virtual Result<std::string> read_at(std::uint64_t offset, std::size_t size) = 0;
  // Until sync() succeeds, a power loss may drop or tear the write.
  virtual Status write_at(std::uint64_t offset, std::string_view bytes) = 0;
  // Makes content and size durable, but not the file's directory entry.
  virtual Status sync() = 0;
  virtual Status truncate(std::uint64_t size) = 0;
  virtual Result<std::uint64_t> get_size() = 0;
};

// Creations, renames and removals are durable only after sync_directory on the parent directory.
class FileSystem {
 public:
  virtual ~FileSystem() = default;
  virtual Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) = 0;
  // Creates missing parents too, and makes each new directory durable.
  virtual Status create_directories(const std::string& path) = 0;
  // Returns the entries' names, sorted.
  virtual Result<std::vector<std::string>> list_directory(const std::string& path) = 0;
  // Atomically renames a file, replacing `target`, or a directory, whose `target` must not exist.
  virtual Status rename_path(const std::string& source, const std::string& target) = 0;
  // Removes a file or a directory tree. Succeeds if `path` is missing.
  virtual Status remove_path(const std::string& path) = 0;
  virtual Status sync_directory(const std::string& path) = 0;
  // False only if `path` is missing. A look-up that fails is an error.
  virtual Result<bool> path_exists(const std::string& path) = 0;
  // The defaults are those of a file system without a capacity.
  virtual Result<std::uint64_t> get_free_bytes(const std::string& /*path*/) { return INT64_MAX; }
  // Creates or resizes the file, so that it occupies `size` bytes of the disk.
  virtual Status allocate_file(const std::string& /*path*/, std::uint64_t /*size*/) { return {}; }
};

Result<std::string> read_file(FileSystem& file_system, const std::string& path);

// Durably replaces the file: after a crash it holds either the old or the new content.
Status replace_file(FileSystem& file_system, const std::string& path, std::string_view content);

}  // namespace waybill
