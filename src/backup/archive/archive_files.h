#pragma once

// The files of an archive. Every function blocks.
//
//   <archive>/<set name>-<set identifier>/<first after_time>-<random>.changes    (hexadecimal)
//
//   file  = frame*
//   frame = format_version:u32 size:u32 checksum:u64 zstd(ArchiveFrame)          (little-endian)
//
// A file has one writer, and is never reopened, so a crash can tear only the last frame of a file.
// Files may overlap in time.

#include <absl/functional/function_ref.h>

#include <memory>
#include <string>

#include "backup/archive/archive.pb.h"
#include "base/hybrid_clock.h"
#include "runtime/file_system.h"

namespace waybill::backup {

std::string get_set_directory(const std::string& archive, std::string_view set_name,
                              std::uint64_t set_id);

// Returns, for example, "2027-01-08 12:00:00 UTC (1799409600:3)".
std::string format_time(HybridTime time);

class ArchiveWriter {
 public:
  // `nonce` distinguishes the files from those of other writers.
  ArchiveWriter(FileSystem& file_system, std::string set_directory, std::uint64_t nonce)
      : file_system_(file_system), directory_(std::move(set_directory)), nonce_(nonce) {}

  // The frame is durable on success. After a failure, the next frame starts a new file.
  Status append_frame(const ArchiveFrame& frame);

 private:
  Status write_frame(const ArchiveFrame& frame);

  FileSystem& file_system_;
  std::string directory_;
  std::uint64_t nonce_;
  std::unique_ptr<File> file_;
  std::uint64_t file_bytes_ = 0;
  std::uint32_t file_start_seconds_ = 0;
};

// Returns the complete_time of the set's last frame, or zero if it has none.
Result<HybridTime> find_archive_end(FileSystem& file_system, const std::string& set_directory);

// Visits the changes of every intact frame, whatever gaps and overlaps there are.
Status visit_archive(FileSystem& file_system, const std::string& set_directory,
                     absl::FunctionRef<void(const messages::Change& change)> visitor);

// Returns the size of the files that read_archive may read for `after_time`.
Result<std::uint64_t> measure_archive(FileSystem& file_system, const std::string& set_directory,
                                      HybridTime after_time);

// Visits each change after `after_time` and up to `end_time` once, in order. Fails with
// `corruption` if a frame is damaged or if the frames do not cover that interval.
Status read_archive(FileSystem& file_system, const std::string& set_directory,
                    HybridTime after_time, HybridTime end_time,
                    absl::FunctionRef<Status(messages::Change& change)> visitor);

}  // namespace waybill::backup
