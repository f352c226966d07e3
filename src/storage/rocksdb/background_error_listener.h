#pragma once

#include <rocksdb/db.h>
#include <rocksdb/listener.h>

#include <atomic>
#include <mutex>

#include "base/result.h"
#include "storage/rocksdb/table_file_system.h"

namespace waybill::storage {

// Keeps RocksDB writable after a failure that has changed nothing: a failed compaction, or a record
// of the MANIFEST that found no space. RocksDB then repeats the compaction, or starts a new
// MANIFEST. It would otherwise refuse every later write, and DB::Resume does not end that in 7.8.
class BackgroundErrorListener final : public rocksdb::EventListener {
 public:
  // `policy` outlives the database.
  explicit BackgroundErrorListener(TablePolicy& policy) : policy_(policy) {}

  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* status) override;
  void OnCompactionCompleted(rocksdb::DB* database,
                             const rocksdb::CompactionJobInfo& compaction) override;

  // Returns the last damage that a compaction has found since the previous call.
  Status take_damage();
  void record_damage(Status damage);
  // True if the last compaction that ended has failed.
  bool is_compaction_failing() const { return is_compaction_failing_; }
  // Fails with io_error once it is unknown whether the MANIFEST holds a record. Only reopening the
  // database tells, so no file is deleted from then on.
  Status check_manifest();
  // Undoes RocksDB's reaction to each record that found no space, and deletes the inputs that a
  // compaction has left. Call it periodically, never during an ingestion.
  void resume_deletions(rocksdb::DB& database);

 private:
  void handle_manifest_error(rocksdb::Status& status);

  TablePolicy& policy_;
  std::atomic<bool> is_compaction_failing_ = false;
  // Since the last search for obsolete files.
  std::atomic<bool> has_compacted_ = false;
  // The calls of DB::EnableFileDeletions that are due.
  std::atomic<int> deletion_pause_count_ = 0;
  std::mutex mutex_;
  // Both are guarded by mutex_.
  Status damage_;
  Status manifest_status_;
};

}  // namespace waybill::storage
