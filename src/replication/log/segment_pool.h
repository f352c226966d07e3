#pragma once

#include <deque>
#include <optional>
#include <string>

#include "replication/options.h"
#include "runtime/task_group.h"

namespace waybill::replication {

// Keeps one prewritten file ready to become the next segment, and disposes of trimmed segments, in
// the background. A failure only costs speed: the log then writes to a growing file.
class SegmentPool {
 public:
  struct SpareFile {
    std::string path;
    std::uint64_t size = 0;
  };

  SegmentPool(Runtime& runtime, const Options& options, const std::string& directory);

  // Returns nullopt if no file is ready. The caller renames the file before its next request_spare.
  std::optional<SpareFile> take_spare() { return std::exchange(spare_, std::nullopt); }
  // `size` is a multiple of direct_io_alignment.
  void request_spare(std::uint64_t size);
  // Recycles the file if it has the requested size, and otherwise deletes it.
  void dispose_file(SpareFile file);

 private:
  Task<> run_maintenance();
  Task<> prepare_spare();

  Runtime& runtime_;
  const Options& options_;
  std::string spare_path_;
  std::optional<SpareFile> spare_;
  // Zero if no file is requested.
  std::uint64_t requested_size_ = 0;
  std::deque<SpareFile> obsolete_files_;
  Condition work_added_;
  TaskGroup tasks_;
};

}  // namespace waybill::replication
