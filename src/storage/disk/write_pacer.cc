#include "storage/disk/write_pacer.h"

#include <algorithm>
#include <thread>

namespace waybill::storage {
namespace {

constexpr Duration min_write_interval = 1500us;
constexpr Duration max_write_interval = 4 * min_write_interval;

Duration choose_write_interval(const EngineBatch& batch) {
  std::size_t byte_count = 0;
  for (const EngineBatch::Entry& entry : batch.entries) byte_count += entry.get_byte_count();
  const auto write_count = std::int64_t(1 + byte_count / WritePacer::paced_write_bytes);
  return std::clamp(batch.hints.fill_duration / 4 / write_count, min_write_interval,
                    max_write_interval);
}

}  // namespace

WritePacer::WritePacer(const EngineBatch& batch, bool may_sleep)
    : hints_(batch.hints), may_sleep_(may_sleep), write_interval_(choose_write_interval(batch)) {}

void WritePacer::count_entry(const EngineBatch::Entry& entry) {
  if (hints_.step_count != nullptr) hints_.step_count->fetch_add(1, std::memory_order_relaxed);
  unpaced_bytes_ += entry.get_byte_count();
  if (unpaced_bytes_ < paced_write_bytes || !is_paced()) return;
  std::this_thread::sleep_for(write_interval_);
  unpaced_bytes_ = 0;
}

}  // namespace waybill::storage
