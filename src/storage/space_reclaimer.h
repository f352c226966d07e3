#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <cstdint>
#include <thread>
#include <vector>

#include "storage/types.h"

namespace waybill::storage {

// Compaction is triggered by the size of new files, and a range tombstone is tiny, so the data of
// a dropped collection would stay on disk. This compacts everything once removed ranges cover half
// of the files, which costs no more than rewriting what was removed.
class SpaceReclaimer {
 public:
  explicit SpaceReclaimer(rocksdb::DB& database) : database_(database) {}
  ~SpaceReclaimer() { stop(); }

  // Call after the ranges' tombstones were written.
  void record_removals(const std::vector<KeyRange>& ranges);
  bool is_running() const { return is_running_; }
  // Cancels a running compaction and waits for it.
  void stop();

 private:
  void compact_database();

  rocksdb::DB& database_;
  // Since the last compaction of this class began. Other compactions may have reclaimed some.
  std::uint64_t removed_bytes_ = 0;
  std::atomic<bool> is_running_ = false;
  std::atomic<bool> is_cancelled_ = false;
  std::thread thread_;
};

}  // namespace waybill::storage
