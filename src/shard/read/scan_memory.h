#pragma once

#include "base/work_sizes.h"
#include "runtime/memory_budget.h"
#include "storage/store/store.h"

namespace waybill::shard {

// The charge for one batch of a DocumentCursor, until its owner has released the matches.
//
// A batch begins with a small charge, so that short scans never wait behind long ones. It takes a
// large one before it continues on the scan pool.
class ScanMemory {
 public:
  enum class Purpose : std::uint8_t { read, write };

  // What a batch may read from the disk under its small charge.
  static constexpr std::size_t short_batch_bytes = work_sizes::slice_bytes;

  ScanMemory(Runtime& runtime, Purpose purpose) : runtime_(runtime), purpose_(purpose) {}

  // A request calls it before each batch, which keeps a charge from wait_for_charge. Returns false
  // if is_refused().
  bool try_begin_batch(bool is_long);
  // Precedes a background read of `range`, which is empty if it reads no documents. Returns false
  // if is_refused(). Without try_begin_batch, it waits instead.
  Task<bool> admit_read(storage::Store& store, const std::optional<storage::KeyRange>& range,
                        bool is_long);
  // If true, discard the batch with its snapshot, call wait_for_charge, and begin it again. So a
  // waiter holds no memory.
  bool is_refused() const { return refused_bytes_ > 0; }
  Task<> wait_for_charge();
  // Sets the charge to what the finished batch holds.
  void retain_bytes(std::size_t byte_count);

 private:
  MemoryUse get_use(bool is_long) const;
  bool try_acquire(MemoryUse use, std::uint64_t byte_count);

  Runtime& runtime_;
  Purpose purpose_;
  bool is_repeatable_ = false;
  // Of the charge, or of the refused one.
  MemoryUse use_{};
  std::uint64_t refused_bytes_ = 0;
  MemoryCharge charge_;
};

}  // namespace waybill::shard
