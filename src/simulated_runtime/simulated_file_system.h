#pragma once

#include <functional>

#include "runtime/file_system.h"
#include "simulated_runtime/disk.h"

namespace waybill::simulated_runtime {

// One process's access to a Disk. It outlives the files that it opened.
class SimulatedFileSystem final : public FileSystem {
 public:
  // Calls `crash_process` when DiskFaults::operations_until_crash expires.
  SimulatedFileSystem(Disk& disk, std::function<void()> crash_process)
      : disk_(disk), crash_process_(std::move(crash_process)) {}

  // Makes every later modification fail without effect.
  void halt() { is_halted_ = true; }

  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) override;
  void read_extents(std::span<ExtentRead> reads, bool is_direct, AlignedMemory& memory) override;
  Status link_file(const std::string& source, const std::string& target) override;
  Status create_directories(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Status rename_path(const std::string& source, const std::string& target) override;
  Status remove_path(const std::string& path) override;
  Status sync_directory(const std::string& path) override;
  Result<bool> path_exists(const std::string& path) override {
    return disk_.find_inode(path) != nullptr;
  }
  Result<std::uint64_t> get_free_bytes(const std::string& /*path*/) override {
    return disk_.get_faults().is_full ? 0 : INT64_MAX;
  }

 private:
  class OpenFile;

  Status check_running() const;
  // Counts one modification of the disk; fails if the process has crashed or crashes now.
  Status begin_modification();

  Disk& disk_;
  std::function<void()> crash_process_;
  bool is_halted_ = false;
};

}  // namespace waybill::simulated_runtime
