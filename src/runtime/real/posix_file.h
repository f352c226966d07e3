#pragma once

#include <cstdint>
#include <mutex>
#include <span>
#include <string>

#include "runtime/file_system.h"
#include "runtime/real/posix.h"

namespace waybill {

class PosixFile final : public File {
 public:
  PosixFile(FileDescriptor descriptor, std::string path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  Result<std::string> read_at(std::uint64_t offset, std::size_t size) override;
  bool read_from_cache(std::uint64_t offset, std::span<char> target) override;
  void start_read(std::uint64_t offset, std::size_t size) override;
  Status write_at(std::uint64_t offset, std::string_view bytes) override;
  Status start_sync() override;
  Status sync() override;
  Status truncate(std::uint64_t size) override;
  Result<std::uint64_t> get_size() override;

  const std::string& get_path() const { return path_; }
  int get_descriptor() const { return descriptor_.get(); }
  // A second descriptor, for reads that bypass the page cache. The first call opens it. Returns -1
  // if the file system has no direct I/O.
  int get_direct_descriptor();
  // Of the offsets and sizes of direct reads. Requires a direct descriptor.
  std::uint64_t get_direct_alignment() const { return direct_alignment_; }

 private:
  FileDescriptor descriptor_;
  std::string path_;
  std::once_flag direct_descriptor_opened_;
  FileDescriptor direct_descriptor_;
  std::uint64_t direct_alignment_ = 0;
};

// True if a failed read or open with `error_number` blames the file or its device, as EIO, EUCLEAN
// and ENOENT do, and not a limit or a permission of the process.
bool is_damage_error_number(int error_number);
// Like make_system_error, with ErrorCode::corruption if is_damage_error_number.
Error make_read_error(std::string_view operation, std::string_view target,
                      int error_number = errno);
// The kernel may have dropped the dirty pages, so a sync that failed for lack of space gives
// io_error, and is not repeated like a write.
Error make_sync_error(std::string_view operation, std::string_view target);

// FileSystem::read_extents, for files of type PosixFile.
void read_posix_extents(std::span<ExtentRead> reads, bool is_direct, AlignedMemory& memory);

}  // namespace waybill
