#pragma once

#include <cstdint>
#include <memory>
#include <span>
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

constexpr std::uint64_t align_to_direct_io(std::uint64_t byte_count) {
  return (byte_count + direct_io_alignment - 1) / direct_io_alignment * direct_io_alignment;
}

enum class OpenMode : std::uint8_t {
  read_only,
  // As read_only, without readahead, for a file that must exist. A failure that blames the file or
  // its device gives ErrorCode::corruption.
  random_access,
  // Creates the file if it is missing and keeps existing content.
  read_write,
  // As read_write, but bypasses the page cache. Offsets, sizes and buffer addresses must be
  // multiples of direct_io_alignment.
  direct,
  // As direct, and write_at is durable when it returns.
  direct_synchronous,
};

constexpr bool is_read_only(OpenMode mode) { return mode <= OpenMode::random_access; }

// Memory for direct I/O.
class AlignedMemory {
 public:
  // Returns at least `byte_count` bytes at a multiple of direct_io_alignment. Their content is
  // undefined, and earlier results become invalid.
  char* reserve_bytes(std::size_t byte_count);

 private:
  std::unique_ptr<char[]> storage_;  // NOLINT(*-avoid-c-arrays): it needs no initialization
  std::size_t capacity_ = 0;
};

class File {
 public:
  virtual ~File() = default;
  // Returns fewer than `size` bytes only at the end of the file.
  virtual Result<std::string> read_at(std::uint64_t offset, std::size_t size) = 0;
  // Fills `target` if the page cache has all its bytes. Does not block, and reports no error.
  virtual bool read_from_cache(std::uint64_t offset, std::span<char> target) = 0;
  // Starts to load those bytes into the page cache, and does not wait for them.
  virtual void start_read(std::uint64_t /*offset*/, std::size_t /*size*/) {}
  // Until sync() succeeds, a power loss may drop or tear the write.
  virtual Status write_at(std::uint64_t offset, std::string_view bytes) = 0;
  // Waits for the disk writes that the previous call started, and starts those of the bytes written
  // since. That keeps the device's queue short, but makes nothing durable.
  virtual Status start_sync() { return {}; }
  // Makes content and size durable, but not the file's directory entry.
  virtual Status sync() = 0;
  virtual Status truncate(std::uint64_t size) = 0;
  virtual Result<std::uint64_t> get_size() = 0;
};

struct ExtentRead {
  File* file = nullptr;
  std::uint64_t offset = 0;
  // Positive.
  std::size_t size = 0;
  // The result. A file that ends early, and a failure that blames the file or its device, give
  // ErrorCode::corruption.
  Result<std::string_view> bytes = std::string_view();
};

// Creations, renames and removals are durable only after sync_directory on the parent directory.
class FileSystem {
 public:
  virtual ~FileSystem() = default;
  virtual Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) = 0;
  // Runs the reads side by side, into `memory`. With `is_direct` they bypass the page cache, where
  // the system allows that.
  virtual void read_extents(std::span<ExtentRead> reads, bool is_direct, AlignedMemory& memory) = 0;
  // Creates a hard link. `target` must not exist.
  virtual Status link_file(const std::string& source, const std::string& target) = 0;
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
