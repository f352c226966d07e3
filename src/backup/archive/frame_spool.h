#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "backup/archive/archive.pb.h"
#include "runtime/file_system.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace waybill::backup {

// The frames that an archiver has read beyond a stalled transaction. They may lack its changes, so
// they join the archive only after its decision. They are in unlinked files, which end with the
// process.
class FrameSpool {
 public:
  bool is_empty() const { return frames_.empty(); }
  // Requires a frame.
  std::uint64_t get_first_complete_time() const { return frames_.front().complete_time; }
  std::uint64_t get_last_complete_time() const { return frames_.back().complete_time; }

  // Changes nothing if it fails.
  Task<Status> push_frame(Runtime& runtime, std::string directory, ArchiveFrame frame);
  // Each belongs to a frame that has been pushed.
  void add_overdue_changes(std::vector<messages::Change> changes);
  // Returns the first frame with its overdue changes.
  Task<Result<ArchiveFrame>> read_first_frame(Runtime& runtime) const;
  void pop_frame();

 private:
  struct Location {
    std::shared_ptr<File> file;
    std::uint64_t offset = 0;
    std::size_t size = 0;
    std::uint64_t checksum = 0;
    std::uint64_t complete_time = 0;
  };

  std::deque<Location> frames_;
  std::vector<messages::Change> overdue_changes_;
};

}  // namespace waybill::backup
