#include "shard/read/scan_memory.h"

#include <algorithm>

namespace waybill::shard {
namespace {

std::size_t get_batch_bytes(bool is_long) {
  return is_long ? work_sizes::batch_bytes : ScanMemory::short_batch_bytes;
}

}  // namespace

MemoryUse ScanMemory::get_use(bool is_long) const {
  if (purpose_ == Purpose::read) return is_long ? MemoryUse::long_scans : MemoryUse::short_scans;
  return is_long ? MemoryUse::long_searches : MemoryUse::short_searches;
}

bool ScanMemory::try_acquire(MemoryUse use, std::uint64_t byte_count) {
  if (charge_ && use_ >= use) {
    charge_.resize(std::max(byte_count, charge_.get_byte_count()));
    return true;
  }
  use_ = use;
  charge_ = get_memory_budget(runtime_, use).try_acquire(byte_count).value_or(MemoryCharge());
  if (!charge_) refused_bytes_ = byte_count;
  return !is_refused();
}

bool ScanMemory::try_begin_batch(bool is_long) {
  is_repeatable_ = true;
  return try_acquire(get_use(is_long), get_batch_bytes(is_long));
}

Task<> ScanMemory::wait_for_charge() {
  charge_ = co_await get_memory_budget(runtime_, use_).acquire(std::exchange(refused_bytes_, 0));
}

Task<bool> ScanMemory::admit_read(storage::Store& store,
                                  const std::optional<storage::KeyRange>& range, bool is_long) {
  const std::uint64_t value_bytes = range ? store.expect_scan(*range) : 0;
  const MemoryUse use = value_bytes > 0 ? MemoryUse::large_values : get_use(is_long);
  if (!try_acquire(use, value_bytes + get_batch_bytes(is_long)) && !is_repeatable_)
    co_await wait_for_charge();
  co_return !is_refused();
}

void ScanMemory::retain_bytes(std::size_t byte_count) {
  if (charge_) charge_.resize(byte_count);
}

}  // namespace waybill::shard
