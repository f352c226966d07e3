#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <cstdint>
#include <thread>
#include <vector>

#include "storage/types.h"

namespace waybill::storage {

// Compaction is triggered by the size of new files, and tombstones are tiny, so removed data would
// stay on disk. This compacts the key ranges that hold it. It reads the tombstones from the table
// files, so a restart or a rebuild forgets nothing.
class SpaceReclaimer {
 public:
  // Sets `is_running` for the duration of each compaction.
  SpaceReclaimer(rocksdb::DB& database, std::atomic<bool>& is_running)
      : database_(database), is_running_(is_running) {}
  ~SpaceReclaimer() { stop(); }

  // Starts a compaction if enough would be freed and none is running. Call it repeatedly, from one
  // thread. With `is_disk_full`, much less is enough.
  void reclaim_space(bool is_disk_full);
  // Cancels a running compaction and waits for it.
  void stop();

 private:
  std::vector<KeyRange> select_ranges(bool is_disk_full) const;
  bool has_tombstone_in(const KeyRange& range) const;
  void compact_ranges(const std::vector<KeyRange>& ranges);

  rocksdb::DB& database_;
  std::atomic<bool>& is_running_;
  std::atomic<bool> is_cancelled_ = false;
  std::thread thread_;
};

}  // namespace waybill::storage
