#pragma once

#include <rocksdb/listener.h>

#include <mutex>
#include <utility>

#include "storage/rocksdb_status.h"

namespace waybill::storage {

// A failed compaction changes nothing, but RocksDB would refuse every later write. With this
// listener it retries the compaction instead.
class BackgroundErrorListener final : public rocksdb::EventListener {
 public:
  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* status) override {
    if (reason != rocksdb::BackgroundErrorReason::kCompaction) return;
    Status error = convert_status(std::exchange(*status, rocksdb::Status::OK()));
    if (error.ok() || error.error().code != ErrorCode::corruption) return;
    const std::scoped_lock lock(mutex_);
    damage_ = std::move(error);
  }

  // Returns the last damage that a compaction has found since the previous call.
  Status take_damage() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(damage_, {});
  }

 private:
  std::mutex mutex_;
  // Guarded by mutex_.
  Status damage_;
};

}  // namespace waybill::storage
