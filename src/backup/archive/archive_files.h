#pragma once

// The files of an archive. Every function blocks.
//
//   <archive>/<set name>-<set identifier>/<first after_time>-<random>.changes    (hexadecimal)
//   <archive>/<set name>-<set identifier>/<time>.end                           (see
//   mark_history_end)
//
// Files may overlap in time. frame_file.h describes their content.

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

  // The frame is durable, and has been read back, on success. After a failure, the next frame
  // starts a new file.
  Status append_frame(const ArchiveFrame& frame);

 private:
  Status write_frame(const ArchiveFrame& frame);

  FileSystem& file_system_;
  std::string directory_;
  std::uint64_t nonce_;
  std::string path_;
  std::unique_ptr<File> file_;
  std::uint64_t file_bytes_ = 0;
  std::uint32_t file_start_seconds_ = 0;
};

// Records that the frames up to `time` hold changes that the set has given up. read_archive then
// refuses to pass that time, even if another writer's frames cover it.
Status mark_history_end(FileSystem& file_system, const std::string& set_directory, HybridTime time);

struct ArchiveEnd {
  // The latest complete_time of any frame that could be read, or zero.
  HybridTime time{};
  // The first failure. The archive may then end later than `time`.
  Status status;
};

// With `requires_durability`, syncs the frames that a writer may have left in the page cache.
ArchiveEnd find_archive_end(FileSystem& file_system, const std::string& set_directory,
                            bool requires_durability = false);

// Deletes the files that certainly have no change after `time`, except the last, from which the
// archiver continues. Returns their number.
Result<std::size_t> remove_files_before(FileSystem& file_system, const std::string& set_directory,
                                        HybridTime time);

// Visits every intact frame, whatever gaps and overlaps there are.
Status visit_archive(FileSystem& file_system, const std::string& set_directory,
                     absl::FunctionRef<void(const ArchiveFrame& frame)> visitor);

// Returns about the sum of `measure` over the changes that read_archive would visit, from a sample
// of the frames. A change in several files counts several times.
Result<std::uint64_t> estimate_archive(
    FileSystem& file_system, const std::string& set_directory, HybridTime after_time,
    HybridTime end_time, absl::FunctionRef<std::uint64_t(const messages::Change& change)> measure);

// Visits each change after `after_time` and up to `end_time` once, in order. Fails with
// `corruption` if the intact frames do not cover that interval, and names the unreadable files.
// Also fails if the set has given up a visited change, or the entry of `last_entry_time`, on which
// the state at `after_time` depends.
Status read_archive(FileSystem& file_system, const std::string& set_directory,
                    HybridTime last_entry_time, HybridTime after_time, HybridTime end_time,
                    absl::FunctionRef<Status(messages::Change& change)> visitor);

}  // namespace waybill::backup
