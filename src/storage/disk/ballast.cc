#include "storage/disk/ballast.h"

#include <algorithm>

#include "base/work_sizes.h"

namespace waybill::storage {
namespace {

// An entry ends with the change that fills its slice, and a larger change is logged in fragments.
constexpr std::uint64_t max_entry_bytes = 2 * work_sizes::slice_bytes;

}  // namespace

Result<std::uint64_t> Ballast::measure_free_bytes() {
  const std::scoped_lock lock(mutex_);
  ASSIGN_OR_RETURN(const std::uint64_t free_bytes, file_system_.get_free_bytes(directory_));
  const std::uint64_t file_bytes = measure_file();
  // A quota keeps the file from growing, whatever the disk has free.
  const bool cannot_grow = file_bytes > 0 && file_bytes < min_bytes;
  const std::uint64_t usable_free_bytes = cannot_grow ? 0 : free_bytes;
  usable_bytes_ = usable_free_bytes + file_bytes;
  has_ample_space_ = usable_free_bytes >= 2 * min_free_bytes;
  return free_bytes;
}

std::optional<std::uint64_t> Ballast::find_log_limit() const {
  if (has_ample_space_) return std::nullopt;
  constexpr std::uint64_t kept_bytes = std::uint64_t(Priority::log) + max_entry_bytes;
  constexpr auto max_usable_bytes = std::uint64_t(Priority::table_file);
  static_assert(kept_bytes < max_usable_bytes);
  return std::clamp(usable_bytes_.load(), kept_bytes, max_usable_bytes) - kept_bytes;
}

void Ballast::resize_file(std::uint64_t byte_count, std::uint64_t kept_free_bytes) {
  const std::scoped_lock lock(mutex_);
  const std::uint64_t file_bytes = measure_file();
  if (byte_count == file_bytes) return;
  const Result<std::uint64_t> free_bytes = file_system_.get_free_bytes(directory_);
  // What a disk without free space gets back goes to the program that has filled it.
  const std::uint64_t needed_bytes =
      byte_count > file_bytes ? kept_free_bytes + byte_count - file_bytes : min_free_bytes;
  if (!free_bytes.ok() || *free_bytes < needed_bytes) return;
  if (byte_count < file_bytes) unreleased_bytes_ = 0;
  // Some file systems cannot preallocate.
  std::ignore = file_system_.allocate_file(path_, byte_count);
}

void Ballast::restore_released_bytes() {
  const std::scoped_lock lock(mutex_);
  if (unreleased_bytes_ == 0) return;
  const std::uint64_t file_bytes = measure_file();
  if (file_bytes >= unreleased_bytes_) {
    unreleased_bytes_ = 0;
    return;
  }
  const Result<std::uint64_t> free_bytes = file_system_.get_free_bytes(directory_);
  // An allocation fails as a whole if it leaves no room for its metadata and its partial blocks.
  constexpr std::uint64_t kept_free_bytes = 2 * write_overhead_bytes;
  if (!free_bytes.ok() || *free_bytes <= kept_free_bytes) return;
  // Another writer may take the free bytes first.
  std::ignore = file_system_.allocate_file(
      path_, std::min(unreleased_bytes_, file_bytes + *free_bytes - kept_free_bytes));
}

std::unique_ptr<File> Ballast::release_bytes(std::uint64_t byte_count, Priority priority) {
  const std::uint64_t file_bytes = measure_file();
  const std::uint64_t kept_bytes = std::uint64_t(priority);
  usable_bytes_ = file_bytes;
  has_ample_space_ = false;
  if (file_bytes <= kept_bytes) return nullptr;
  unreleased_bytes_ = std::max(unreleased_bytes_, file_bytes);
  const std::uint64_t released_bytes =
      std::min(file_bytes - kept_bytes, byte_count + write_overhead_bytes);
  auto file = file_system_.open_file(path_, OpenMode::read_write);
  if (!file.ok() || !(*file)->truncate(file_bytes - released_bytes).ok()) return nullptr;
  usable_bytes_ = file_bytes - released_bytes;
  return std::move(*file);
}

std::uint64_t Ballast::measure_file() const {
  const auto file = file_system_.open_file(path_, OpenMode::read_only);
  if (!file.ok()) return 0;
  const Result<std::uint64_t> size = (*file)->get_size();
  return size.ok() ? *size : 0;
}

}  // namespace waybill::storage
