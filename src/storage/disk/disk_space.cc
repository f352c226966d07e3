#include "storage/disk/disk_space.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "runtime/executor.h"

namespace waybill::storage {
namespace {

// The largest compaction, and a log that grows to its default window.
constexpr std::uint64_t max_reserve_bytes = 4 * gibibyte;
constexpr std::uint64_t max_ballast_bytes = max_reserve_bytes / 8;
constexpr Duration measurement_interval = 1s;
// Writes that wait for the ballast resume after a measurement.
constexpr Duration exhausted_measurement_interval = 100ms;
// Half of the smallest reserve. Less growth refuses nothing, so that updates go on in a small
// ballast after another program has taken the reserve.
constexpr std::uint64_t min_growth_bytes = min_free_bytes;
// A write-back on a full disk takes this part of the usable space, so that the files that start a
// compaction take no more than half.
constexpr std::uint64_t write_back_divisor = 16;

// A compaction of a small store rewrites all of it.
std::uint64_t choose_reserve_bytes(std::uint64_t store_bytes) {
  return std::min(store_bytes + 2 * min_free_bytes, max_reserve_bytes);
}

// Room for a write-back or a compaction of a small store. The steps keep resizing rare.
std::uint64_t choose_ballast_bytes(std::uint64_t store_bytes) {
  const std::uint64_t step_count = (store_bytes + Ballast::min_bytes / 2) / Ballast::min_bytes + 1;
  return std::min(step_count * Ballast::min_bytes, max_ballast_bytes);
}

struct Measurement {
  std::uint64_t free_bytes = 0;
  std::uint64_t ballast_bytes = 0;
};

Result<Measurement> measure_disk(Ballast& ballast, std::uint64_t store_bytes) {
  ballast.restore_released_bytes();
  // The least ballast matters more than the reserve.
  if (ballast.measure_file() < Ballast::min_bytes) ballast.resize_file(Ballast::min_bytes, 0);
  ballast.resize_file(choose_ballast_bytes(store_bytes), choose_reserve_bytes(store_bytes));
  ASSIGN_OR_RETURN(const std::uint64_t free_bytes, ballast.measure_free_bytes());
  return Measurement{free_bytes, ballast.measure_file()};
}

}  // namespace

Gauge& get_space_wait_gauge(Runtime& runtime, std::string_view writer) {
  return runtime.get_metrics().get_gauge(
      "waybill_storage_waiting_for_space",
      "1 while a write finds no disk space, even in the ballast.",
      fmt::format("writer=\"{}\"", writer));
}

DiskSpace::DiskSpace(Runtime& runtime, std::string directory, std::shared_ptr<Ballast> ballast,
                     SizeSource get_store_size, FullHandler handle_full)
    : runtime_(runtime),
      directory_(std::move(directory)),
      ballast_(std::move(ballast)),
      get_store_size_(std::move(get_store_size)),
      handle_full_(std::move(handle_full)),
      reserve_bytes_(choose_reserve_bytes(0)),
      measurement_due_(runtime),
      free_gauge_(runtime.get_metrics().get_gauge("waybill_storage_free_bytes",
                                                  "Free space on the data directory's disk.")),
      reserve_gauge_(runtime.get_metrics().get_gauge(
          "waybill_storage_reserve_bytes", "The free space below which the disk counts as full.")),
      ballast_gauge_(runtime.get_metrics().get_gauge(
          "waybill_storage_ballast_bytes",
          "Preallocated room for writes on a disk without free space.")),
      full_gauge_(runtime.get_metrics().get_gauge("waybill_storage_disk_full",
                                                  "1 while writes that add data are refused.")),
      tasks_(runtime, WorkClass::maintenance) {
  // A request may precede the first measurement in the background.
  const Result<std::uint64_t> free_bytes = runtime.get_file_system().get_free_bytes(directory_);
  if (free_bytes.ok()) free_bytes_ = *free_bytes;
  tasks_.spawn(run_measurements());
}

Status DiskSpace::check_free_space(SpaceShortage shortage) const {
  if (get_shortage() < shortage) return {};
  return make_error(
      ErrorCode::out_of_disk_space,
      "the disk of {} has {} MiB free, below its reserve of {} MiB{}; delete, drop or "
      "move data, or enlarge the disk",
      directory_, *free_bytes_ / mebibyte, reserve_bytes_ / mebibyte,
      shortage < SpaceShortage::updates ? "" : ", and updates have used their share of it");
}

void DiskSpace::limit_growth(const StoreSize& size, std::uint64_t usable_bytes) {
  const std::uint64_t used_bytes = size.file_bytes + size.unwritten_bytes + size.retired_bytes;
  min_used_bytes_ = std::min(min_used_bytes_, used_bytes);
  const std::uint64_t growth_bytes = used_bytes - min_used_bytes_;
  const std::uint64_t remaining_bytes =
      std::max(usable_bytes - std::min(usable_bytes, size.unwritten_bytes), min_growth_bytes);
  growth_shortage_ = growth_bytes > 3 * remaining_bytes ? SpaceShortage::snapshots
                     : growth_bytes > remaining_bytes   ? SpaceShortage::updates
                                                        : SpaceShortage::none;
  handle_full_(growth_shortage_ != SpaceShortage::none ||
               size.unwritten_bytes >
                   std::max(usable_bytes / write_back_divisor, Ballast::min_bytes / 2));
}

void DiskSpace::record_write(std::uint64_t byte_count) {
  written_bytes_ += byte_count;
  if (written_bytes_ >= reserve_bytes_ / 16) measurement_due_.notify_all();
}

Task<> DiskSpace::run_measurements() {
  Gauge& space_wait = get_space_wait_gauge(runtime_, "new_entry");
  while (true) {
    written_bytes_ = 0;
    const StoreSize size = get_store_size_();
    const std::uint64_t store_bytes = size.file_bytes + size.unwritten_bytes;
    const Result<Measurement> measurement = co_await run_in_background(
        runtime_, ThreadPool::maintenance,
        [ballast = ballast_, store_bytes] { return measure_disk(*ballast, store_bytes); });
    if (measurement.ok()) {
      const bool was_full = full_gauge_.get_value() > 0;
      free_bytes_ = measurement->free_bytes;
      reserve_bytes_ = choose_reserve_bytes(store_bytes);
      // The margin lets the sharer shrink before the disk counts as full.
      const std::uint64_t kept_bytes = reserve_bytes_ + reserve_bytes_ / 2;
      if (sharer_) *free_bytes_ += sharer_(std::int64_t(*free_bytes_) - std::int64_t(kept_bytes));
      free_gauge_.set_value(double(measurement->free_bytes));
      reserve_gauge_.set_value(double(reserve_bytes_));
      ballast_gauge_.set_value(double(measurement->ballast_bytes));
      full_gauge_.set_value(is_full() ? 1 : 0);
      if (is_full() && !was_full) {
        WAYBILL_LOG(runtime_, error, "disk_full", "{}",
                    check_free_space(SpaceShortage::inserts).error().message);
      }
      if (is_full()) {
        limit_growth(get_store_size_(), *free_bytes_ + measurement->ballast_bytes);
      } else {
        reset_growth();
      }
    }
    const std::optional<std::uint64_t> log_limit = ballast_->find_log_limit();
    space_wait.set_value(log_limit == 0 ? 1 : 0);
    co_await measurement_due_.wait(runtime_.get_deadline_after(
        log_limit ? exhausted_measurement_interval : measurement_interval));
  }
}

}  // namespace waybill::storage
