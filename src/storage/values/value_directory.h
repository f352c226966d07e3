#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>

#include "runtime/file_system.h"
#include "storage/disk/read_stall_timer.h"
#include "storage/engine.h"
#include "storage/values/format.h"
#include "storage/values/options.h"

namespace waybill::storage {

// A write or a read of a long run of records queues this much on the device at once.
inline constexpr std::size_t value_burst_bytes = 256 * kibibyte;

// The directory of one engine, as its value files use it. Thread-safe. The methods block.
class ValueDirectory {
 public:
  ValueDirectory(FileSystem& file_system, std::string path, EngineResources resources,
                 const ValueFileOptions& options);

  FileSystem& get_file_system() const { return file_system_; }
  const std::string& get_path() const { return path_; }
  std::string get_file_path(const ValueFileId& id) const { return path_ + "/" + id.format_name(); }
  const EngineResources& get_resources() const { return resources_; }
  const ValueFileOptions& get_options() const { return options_; }
  ReadStallTimer& get_read_stall_timer() const { return read_stall_timer_; }

  // Later results of allocate_id are above `number`.
  void reserve_number(FileNumber number);
  ValueFileId allocate_id();

  // These three take space from the ballast if the disk has none.
  Result<std::unique_ptr<File>> create_file(const ValueFileId& id, OpenMode mode) const;
  Status write_bytes(File& file, std::uint64_t offset, std::string_view bytes) const;
  Status link_file(const ValueFileId& id, const std::string& target_directory) const;
  // Close the file first, so that the ballast gets its space back.
  Status remove_file(const ValueFileId& id) const;
  // The free bytes, and those that the ballast could release.
  Result<std::uint64_t> measure_usable_bytes() const;

 private:
  FileSystem& file_system_;
  std::string path_;
  EngineResources resources_;
  ValueFileOptions options_;
  std::atomic<FileNumber> last_number_ = 0;
  mutable ReadStallTimer read_stall_timer_;
};

}  // namespace waybill::storage
