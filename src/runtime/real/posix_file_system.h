#pragma once

#include "runtime/file_system.h"

namespace waybill {

// The host's files. New files and directories are accessible only to their owner.
class PosixFileSystem final : public FileSystem {
 public:
  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) override;
  void read_extents(std::span<ExtentRead> reads, bool is_direct, AlignedMemory& memory) override;
  Status link_file(const std::string& source, const std::string& target) override;
  Status create_directories(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Status rename_path(const std::string& source, const std::string& target) override;
  Status remove_path(const std::string& path) override;
  Status sync_directory(const std::string& path) override;
  Result<bool> path_exists(const std::string& path) override;
  Result<std::uint64_t> get_free_bytes(const std::string& path) override;
  Status allocate_file(const std::string& path, std::uint64_t size) override;
};

}  // namespace waybill
