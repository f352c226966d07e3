#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <thread>
#include <tuple>
#include <vector>

#include "storage/types.h"

namespace waybill::storage {

// Compaction is triggered by the size of new files, and tombstones are tiny, so removed data would
// stay on disk. This deletes the files that hold nothing else, and compacts the rest of the removed
// ranges. It reads the tombstones from the table files, so a restart or a rebuild forgets nothing.
// See journal/reclamation.md.
class SpaceReclaimer {
 public:
  // Sets `is_running` for the duration of each compaction.
  SpaceReclaimer(rocksdb::DB& database, std::atomic<bool>& is_running)
      : database_(database), is_running_(is_running) {}
  ~SpaceReclaimer() { stop(); }

  // Starts a compaction if enough would be freed and none is running. Call it repeatedly, from one
  // thread. With `is_disk_full`, much less is enough.
  void reclaim_space(bool is_disk_full);
  // Makes reclaim_space compact all keys. For its thread.
  void request_full_compaction() { is_full_compaction_requested_ = true; }
  // Makes reclaim_space compact `range` once no snapshot precedes this call. For its thread, and
  // only while has_request is false.
  void request_compaction(KeyRange range);
  bool has_request() const { return has_request_; }
  // Cancels the database's compactions for good, and waits for that of this object.
  void stop();

 private:
  struct Inventory;

  Inventory list_tombstones() const;
  std::vector<KeyRange> select_ranges(const Inventory& inventory, bool is_disk_full) const;
  bool is_sampling_due(const Inventory& inventory, bool is_disk_full) const;
  // Returns true if the removed keys among a sample show that a full compaction is worthwhile.
  bool sample_removed_keys(const Inventory& inventory, bool is_disk_full);
  double estimate_removed_bytes(int sample_count) const;
  // Zero if there is no snapshot.
  std::uint64_t find_oldest_snapshot() const;
  bool is_request_due() const;
  void start_thread(std::function<void()> function);
  // Samples first if `ranges` is empty.
  void free_removed_data(const Inventory& inventory, std::vector<KeyRange> ranges,
                         bool is_disk_full);
  void run_request();
  void delete_covered_files(const Inventory& inventory);
  // Returns false if a compaction has failed.
  bool compact_ranges(std::vector<KeyRange> ranges);

  rocksdb::DB& database_;
  std::atomic<bool>& is_running_;
  std::atomic<bool> is_cancelled_ = false;
  bool is_full_compaction_requested_ = false;
  // While it is true, the two fields below are constant.
  std::atomic<bool> has_request_ = false;
  KeyRange requested_range_;
  rocksdb::SequenceNumber request_sequence_number_ = 0;
  // While it is true, only thread_ uses the three fields below.
  std::atomic<bool> has_busy_thread_ = false;
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  std::chrono::steady_clock::time_point next_sampling_time_;
  // The total_bytes, removed_key_count and is_disk_full of the last sampling that found too little.
  std::tuple<std::uint64_t, std::uint64_t, bool> sampled_state_;
  std::thread thread_;
};

}  // namespace waybill::storage
