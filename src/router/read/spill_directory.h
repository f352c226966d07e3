#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "query/spill/stage_resources.h"
#include "runtime/file_system.h"

namespace waybill::router {

// The temporary files of a router's queries, within one quota. A file has no name once it is open,
// so not even a crash leaves it behind.
class SpillDirectory final : public query::SpillSpace,
                             public std::enable_shared_from_this<SpillDirectory> {
 public:
  // `name_seed` must be random, because other processes can use the same directory.
  SpillDirectory(FileSystem& file_system, std::string path, std::uint64_t quota_bytes,
                 std::uint64_t name_seed)
      : file_system_(file_system),
        path_(std::move(path)),
        quota_bytes_(quota_bytes),
        name_seed_(name_seed) {}

  Result<std::unique_ptr<query::SpillFile>> create_file() override;
  std::uint64_t get_used_bytes() const { return used_bytes_; }

 private:
  class TemporaryFile;

  Status reserve_bytes(std::uint64_t byte_count);
  Error describe_failure(const Error& error) const;

  FileSystem& file_system_;
  const std::string path_;
  const std::uint64_t quota_bytes_;
  const std::uint64_t name_seed_;
  std::atomic<std::uint64_t> file_count_ = 0;
  std::atomic<std::uint64_t> used_bytes_ = 0;
};

}  // namespace waybill::router
