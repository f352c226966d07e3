#pragma once

#include <cstddef>

#include "base/bytes.h"
#include "storage/engine.h"

namespace waybill::storage {

// Spreads a batch over a quarter of the time in which it arrived, which leaves the disk to reads,
// and reports the progress to WriteHints::step_count.
class WritePacer {
 public:
  // A paced write-back delays log syncs less with small bursts. See journal/migration_stalls.md.
  static constexpr std::size_t paced_write_bytes = 128 * kibibyte;

  // Without `may_sleep`, it only reports the progress.
  WritePacer(const EngineBatch& batch, bool may_sleep);

  bool is_paced() const { return may_sleep_ && hints_.is_paced != nullptr && *hints_.is_paced; }
  // Call it after each written entry. May sleep.
  void count_entry(const EngineBatch::Entry& entry);

 private:
  WriteHints hints_;
  bool may_sleep_;
  Duration write_interval_;
  std::size_t unpaced_bytes_ = 0;
};

}  // namespace waybill::storage
