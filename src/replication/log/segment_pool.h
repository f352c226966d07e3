#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "replication/options.h"
#include "runtime/file_system.h"
#include "runtime/task_group.h"
#include "storage/disk/ballast.h"

namespace waybill::replication {

// Keeps one prewritten file ready to become the next segment, and disposes of trimmed segments, in
// the background. A failure only costs speed: the log then writes to a growing file.
//
// A new file is zero-filled at a multiple of the log's own speed, in small writes that each follow
// a log sync, so that the next sync seldom waits behind one. See journal/migration_stalls.md.
class SegmentPool {
 public:
  struct SpareFile {
    std::string path;
    std::uint64_t size = 0;
  };

  SegmentPool(Runtime& runtime, const Options& options, std::shared_ptr<storage::Ballast> ballast,
              const std::string& directory);

  // Returns nullopt if no file is ready. The caller renames the file before its next request_spare.
  std::optional<SpareFile> take_spare() { return std::exchange(spare_, std::nullopt); }
  // `size` is a multiple of direct_io_alignment.
  void request_spare(std::uint64_t size);
  // Call after each write of the log.
  void observe_written_bytes(std::uint64_t byte_count);
  // Recycles the file if it has nearly the requested size, and otherwise deletes it.
  void dispose_file(SpareFile file);
  // The size of the files that wait for that.
  std::uint64_t get_obsolete_bytes() const;

 private:
  // The preparation of one requested file.
  struct Request {
    std::uint64_t size = 0;
    // The zero-filling may advance up to here.
    std::uint64_t permitted_bytes = 0;
    std::uint64_t filled_bytes = 0;
    std::unique_ptr<File> file;
  };

  bool can_recycle() const;
  // Returns zero if no write is due.
  std::uint64_t get_next_fill_bytes() const;
  Task<> run_maintenance();
  Task<Status> recycle_file();
  Task<Status> fill_spare();
  Task<> remove_obsolete_file();

  Runtime& runtime_;
  const Options& options_;
  std::shared_ptr<storage::Ballast> ballast_;
  std::string spare_path_;
  std::optional<SpareFile> spare_;
  std::optional<Request> request_;
  // The first may be in the process of being deleted.
  std::deque<SpareFile> obsolete_files_;
  Condition work_added_;
  TaskGroup tasks_;
};

}  // namespace waybill::replication
