#include "storage/disk_space.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/bytes.h"
#include "runtime/executor.h"

namespace waybill::storage {
namespace {

// The largest compaction, and a log that grows to its default window.
constexpr std::uint64_t max_reserve_bytes = 4 * gibibyte;
constexpr std::uint64_t max_ballast_bytes = max_reserve_bytes / 8;
constexpr Duration measurement_interval = 1s;

std::string get_ballast_path(const std::string& directory) { return directory + "/ballast"; }

// A compaction of a small store rewrites all of it.
std::uint64_t choose_reserve_bytes(std::uint64_t store_bytes) {
  return std::min(store_bytes + 2 * min_free_bytes, max_reserve_bytes);
}

std::uint64_t choose_ballast_bytes(std::uint64_t store_bytes) {
  return std::clamp<std::uint64_t>(std::bit_floor(store_bytes), mebibyte, max_ballast_bytes);
}

// Returns the free bytes afterwards. A `ballast_bytes` of zero creates no ballast.
Result<std::uint64_t> adjust_ballast(FileSystem& file_system, const std::string& directory,
                                     std::uint64_t reserve_bytes, std::uint64_t ballast_bytes) {
  ASSIGN_OR_RETURN(const std::uint64_t free_bytes, file_system.get_free_bytes(directory));
  const std::string path = get_ballast_path(directory);
  if (free_bytes < 2 * min_free_bytes) {
    RETURN_IF_ERROR(file_system.remove_path(path));
  } else if (ballast_bytes > 0 && free_bytes > reserve_bytes + ballast_bytes) {
    // Some file systems cannot preallocate.
    std::ignore = file_system.allocate_file(path, ballast_bytes);
  }
  return file_system.get_free_bytes(directory);
}

}  // namespace

void DiskSpace::prepare_directory(FileSystem& file_system, const std::string& directory) {
  // A new store has no directory yet.
  std::ignore = adjust_ballast(file_system, directory, 0, 0);
}

DiskSpace::DiskSpace(Runtime& runtime, std::string directory, SizeSource get_store_bytes,
                     std::function<void()> handle_full)
    : runtime_(runtime),
      directory_(std::move(directory)),
      get_store_bytes_(std::move(get_store_bytes)),
      handle_full_(std::move(handle_full)),
      reserve_bytes_(choose_reserve_bytes(0)),
      measurement_due_(runtime),
      free_gauge_(runtime.get_metrics().get_gauge("waybill_storage_free_bytes",
                                                  "Free space on the data directory's disk.")),
      full_gauge_(runtime.get_metrics().get_gauge(
          "waybill_storage_disk_full", "1 while writes other than deletes are refused.")),
      tasks_(runtime, WorkClass::maintenance) {
  tasks_.spawn(run_measurements());
}

Status DiskSpace::check_free_space() const {
  if (!is_full()) return {};
  return make_error(ErrorCode::out_of_disk_space,
                    "the disk of {} has {} MiB free, below its reserve of {} MiB; delete, drop or "
                    "move data, or enlarge the disk",
                    directory_, *free_bytes_ / mebibyte, reserve_bytes_ / mebibyte);
}

void DiskSpace::record_write(std::uint64_t byte_count) {
  written_bytes_ += byte_count;
  if (written_bytes_ >= reserve_bytes_ / 16) measurement_due_.notify_all();
}

Task<> DiskSpace::run_measurements() {
  while (true) {
    written_bytes_ = 0;
    const std::uint64_t store_bytes = get_store_bytes_();
    const std::uint64_t reserve_bytes = choose_reserve_bytes(store_bytes);
    const Result<std::uint64_t> free_bytes = co_await run_in_background(
        runtime_, ThreadPool::maintenance,
        [&file_system = runtime_.get_file_system(), directory = directory_, reserve_bytes,
         ballast_bytes = choose_ballast_bytes(store_bytes)] {
          return adjust_ballast(file_system, directory, reserve_bytes, ballast_bytes);
        });
    if (free_bytes.ok()) {
      const bool was_full = is_full();
      free_bytes_ = *free_bytes;
      reserve_bytes_ = reserve_bytes;
      free_gauge_.set_value(double(*free_bytes));
      full_gauge_.set_value(is_full() ? 1 : 0);
      if (is_full() && !was_full) {
        WAYBILL_LOG(runtime_, error, "disk_full", "{}", check_free_space().error().message);
      }
      if (is_full()) handle_full_();
    }
    co_await measurement_due_.wait(runtime_.get_deadline_after(measurement_interval));
  }
}

}  // namespace waybill::storage
