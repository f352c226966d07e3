#include "storage/rocksdb/background_error_listener.h"

#include <utility>

#include "storage/rocksdb/rocksdb_status.h"

namespace waybill::storage {
namespace {

bool has_only_current_version(rocksdb::DB& database) {
  std::uint64_t version_count = 0;
  database.GetIntProperty(rocksdb::DB::Properties::kNumLiveVersions, &version_count);
  return version_count == 1;
}

}  // namespace

void BackgroundErrorListener::OnBackgroundError(rocksdb::BackgroundErrorReason reason,
                                                rocksdb::Status* status) {
  if (reason == rocksdb::BackgroundErrorReason::kManifestWrite) handle_manifest_error(*status);
  if (reason != rocksdb::BackgroundErrorReason::kCompaction) return;
  Status error = convert_status(std::exchange(*status, rocksdb::Status::OK()));
  if (!error.ok() && error.error().code == ErrorCode::corruption) record_damage(std::move(error));
}

void BackgroundErrorListener::record_damage(Status damage) {
  const std::scoped_lock lock(mutex_);
  damage_ = std::move(damage);
}

void BackgroundErrorListener::handle_manifest_error(rocksdb::Status& status) {
  const Status error = convert_status(status);
  if (error.ok()) return;
  // An incomplete record has no effect.
  if (error.error().code == ErrorCode::out_of_disk_space && !is_sync_failure(status)) {
    status = rocksdb::Status::OK();
    ++deletion_pause_count_;
    return;
  }
  const std::scoped_lock lock(mutex_, policy_.deletion_mutex);
  // A failed ingestion would delete its file, which the record may name.
  policy_.is_deletion_stopped = true;
  manifest_status_ =
      make_error(ErrorCode::io_error, "cannot write the MANIFEST: {}", error.error().message);
}

void BackgroundErrorListener::OnCompactionCompleted(rocksdb::DB* /*database*/,
                                                    const rocksdb::CompactionJobInfo& compaction) {
  is_compaction_failing_ = !compaction.status.ok();
  if (compaction.status.ok()) has_compacted_ = true;
}

Status BackgroundErrorListener::take_damage() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(damage_, {});
}

Status BackgroundErrorListener::check_manifest() {
  const std::scoped_lock lock(mutex_);
  return manifest_status_;
}

void BackgroundErrorListener::resume_deletions(rocksdb::DB& database) {
  // If a look-up is the last user of a compaction's inputs, RocksDB deletes them only after the
  // next compaction, or when a pause of the deletions ends.
  if (has_compacted_.exchange(false)) {
    if (!has_only_current_version(database)) {
      has_compacted_ = true;
    } else if (database.DisableFileDeletions().ok()) {
      ++deletion_pause_count_;
    }
  }
  for (int count = deletion_pause_count_.exchange(0); count > 0; --count) {
    // It cannot fail.
    database.EnableFileDeletions(/*force=*/false).PermitUncheckedError();
  }
}

}  // namespace waybill::storage
