#include "backup/archive/archive_files.h"

#include <fmt/chrono.h>

#include <charconv>
#include <cmath>
#include <ranges>
#include <utility>

#include "backup/archive/frame_file.h"
#include "base/bytes.h"
#include "messages/change_reader.h"

namespace waybill::backup {
namespace {

// A file ends at either limit. They are the unit in which old changes are deleted.
constexpr std::uint64_t max_file_bytes = 256 * mebibyte;
constexpr std::uint32_t max_file_seconds = 3600;

// estimate_archive decodes this many stored bytes, and then one part in the divisor.
constexpr std::uint64_t unsampled_bytes = 4 * mebibyte;
constexpr std::uint64_t sampling_divisor = 16;

struct ArchiveFile {
  // Of the frames that end this long after the file's start, a writer accepts only the first.
  bool has_only_first_frame_after(HybridTime time) const {
    return std::uint64_t{get_seconds(start_time)} + max_file_seconds <= get_seconds(time);
  }

  std::string path;
  HybridTime start_time;
};

// Returns the files in the order of their first frames.
Result<std::vector<ArchiveFile>> list_files(FileSystem& file_system, const std::string& directory,
                                            std::string_view suffix = ".changes") {
  std::vector<ArchiveFile> files;
  const Result<std::vector<std::string>> names = file_system.list_directory(directory);
  if (!names.ok() && names.error().code == ErrorCode::not_found) return files;
  RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    if (!name.ends_with(suffix)) continue;
    std::uint64_t time = 0;
    std::from_chars(name.data(), name.data() + name.size(), time, 16);
    files.push_back({fmt::format("{}/{}", directory, name), HybridTime{time}});
  }
  return files;
}

Status check_same_history(const ArchiveFrame& frame, HybridTime last_entry_time,
                          const std::string& set_directory) {
  for (const messages::Recovery& recovery : frame.recoveries()) {
    if (!messages::is_given_up(recovery, last_entry_time)) continue;
    return make_error(
        ErrorCode::corruption,
        "{} does not continue this backup: the set recovered from a lost majority at {}, "
        "and gave up its entries after {}; use a backup from before or after those times",
        set_directory, format_time(HybridTime{recovery.time()}),
        format_time(HybridTime{recovery.previous_time()}));
  }
  return {};
}

// Returns the later of `time` and the last complete_time in `file`.
Result<HybridTime> find_file_end(FileSystem& file_system, const ArchiveFile& file,
                                 HybridTime time) {
  const auto observe_frame = [&](const StoredFrame& stored) -> Status {
    ASSIGN_OR_RETURN(const ArchiveFrame frame, stored.decode());
    time = std::max(time, HybridTime{frame.complete_time()});
    return {};
  };
  bool is_first = true;
  std::optional<StoredFrame> last_frame;
  const Status status =
      visit_stored_frames(file_system, file.path, [&](StoredFrame stored) -> Result<bool> {
        if (std::exchange(is_first, false)) {
          RETURN_IF_ERROR(observe_frame(stored));
        } else {
          last_frame = std::move(stored);
        }
        return !file.has_only_first_frame_after(time);
      });
  // A later frame shows where a damaged file ends. read_archive reports the damage.
  if (!status.ok() && status.error().code != ErrorCode::corruption) return status.error();
  if (last_frame) RETURN_IF_ERROR(observe_frame(*last_frame));
  return time;
}

}  // namespace

std::string get_set_directory(const std::string& archive, std::string_view set_name,
                              std::uint64_t set_id) {
  return fmt::format("{}/{}-{:016x}", archive, set_name, set_id);
}

std::string format_time(HybridTime time) {
  return fmt::format("{:%F %T} UTC ({}:{})",
                     fmt::gmtime(static_cast<std::time_t>(get_seconds(time))), get_seconds(time),
                     static_cast<std::uint32_t>(time));
}

Status ArchiveWriter::append_frame(const ArchiveFrame& frame) {
  Status status = write_frame(frame);
  if (status.ok() || !file_) return status;
  // Readers tolerate what remains if this fails too.
  std::ignore = file_bytes_ == 0 ? file_system_.remove_path(path_) : file_->truncate(file_bytes_);
  file_.reset();
  return status;
}

Status ArchiveWriter::write_frame(const ArchiveFrame& frame) {
  const HybridTime after_time{frame.after_time()};
  if (!file_ || file_bytes_ >= max_file_bytes ||
      get_seconds(HybridTime{frame.complete_time()}) >= file_start_seconds_ + max_file_seconds) {
    file_.reset();
    file_bytes_ = 0;
    file_start_seconds_ = get_seconds(after_time);
    path_ = fmt::format("{}/{:016x}-{:016x}.changes", directory_, frame.after_time(), ++nonce_);
    RETURN_IF_ERROR(file_system_.create_directories(directory_));
    ASSIGN_OR_RETURN(file_, file_system_.open_file(path_, OpenMode::read_write));
    RETURN_IF_ERROR(file_system_.sync_directory(directory_));
  }
  const std::string bytes = encode_frame(frame);
  RETURN_IF_ERROR(file_->write_at(file_bytes_, bytes));
  RETURN_IF_ERROR(file_->sync());
  // By its path, because the retention rule deletes a stalled writer's file too.
  ASSIGN_OR_RETURN(const auto linked_file, file_system_.open_file(path_, OpenMode::read_only));
  ASSIGN_OR_RETURN(const std::string stored_bytes, linked_file->read_at(file_bytes_, bytes.size()));
  if (stored_bytes != bytes) {
    return make_error(ErrorCode::corruption, "{} does not hold what was written at offset {}",
                      path_, file_bytes_);
  }
  file_bytes_ += bytes.size();
  return {};
}

Status mark_history_end(FileSystem& file_system, const std::string& set_directory,
                        HybridTime time) {
  return replace_file(file_system,
                      fmt::format("{}/{:016x}.end", set_directory, to_underlying(time)), "");
}

ArchiveEnd find_archive_end(FileSystem& file_system, const std::string& set_directory,
                            bool requires_durability) {
  const Result<std::vector<ArchiveFile>> files = list_files(file_system, set_directory);
  if (!files.ok()) return {.status = files.error()};
  ArchiveEnd end;
  for (const ArchiveFile& file : *files | std::views::reverse) {
    const Result<HybridTime> time = find_file_end(file_system, file, end.time);
    Status status = time.ok() ? Status() : time.error();
    if (status.ok() && requires_durability && *time > end.time) {
      const auto opened = file_system.open_file(file.path, OpenMode::read_only);
      status = opened.ok() ? (*opened)->sync() : opened.error();
    }
    if (status.ok()) end.time = *time;
    if (end.status.ok()) end.status = std::move(status);
  }
  return end;
}

Result<std::size_t> remove_files_before(FileSystem& file_system, const std::string& set_directory,
                                        HybridTime time) {
  ASSIGN_OR_RETURN(const std::vector<ArchiveFile> files, list_files(file_system, set_directory));
  const ArchiveEnd end = find_archive_end(file_system, set_directory, /*requires_durability=*/true);
  RETURN_IF_ERROR(end.status);
  // A file that ends before the archive does is not the last.
  time = std::min(time, end.time);
  std::size_t removed_count = 0;
  for (const ArchiveFile& file : files) {
    if (!file.has_only_first_frame_after(time)) break;
    bool is_needed = false;
    const Status status = visit_frames(file_system, file.path, [&](const ArchiveFrame& frame) {
      is_needed = HybridTime{frame.complete_time()} >= time;
      return false;
    });
    if (!status.ok() && status.error().code != ErrorCode::corruption) return status.error();
    if (is_needed) continue;
    RETURN_IF_ERROR(file_system.remove_path(file.path));
    ++removed_count;
  }
  return removed_count;
}

Status visit_archive(FileSystem& file_system, const std::string& set_directory,
                     absl::FunctionRef<void(const ArchiveFrame& frame)> visitor) {
  ASSIGN_OR_RETURN(const std::vector<ArchiveFile> files, list_files(file_system, set_directory));
  for (const ArchiveFile& file : files) {
    Status status = visit_frames(file_system, file.path, [&](const ArchiveFrame& frame) {
      visitor(frame);
      return true;
    });
    if (!status.ok() && status.error().code != ErrorCode::corruption) return status;
  }
  return {};
}

Result<std::uint64_t> estimate_archive(
    FileSystem& file_system, const std::string& set_directory, HybridTime after_time,
    HybridTime end_time, absl::FunctionRef<std::uint64_t(const messages::Change& change)> measure) {
  ASSIGN_OR_RETURN(const std::vector<ArchiveFile> files, list_files(file_system, set_directory));
  std::uint64_t stored_bytes = 0;
  std::uint64_t decoded_bytes = 0;
  std::uint64_t skipped_count = 0;
  double sum = 0;
  // Of the last decoded frame.
  double sum_per_stored_byte = 0;
  const auto add_frame = [&](const ArchiveFile& file, const StoredFrame& stored) -> Result<bool> {
    bool is_continued = !file.has_only_first_frame_after(after_time);
    stored_bytes += stored.body.size();
    // The count limits how many frames get the ratio of one large frame.
    if (stored.offset == 0 || decoded_bytes <= unsampled_bytes + stored_bytes / sampling_divisor ||
        ++skipped_count == sampling_divisor) {
      skipped_count = 0;
      ASSIGN_OR_RETURN(const ArchiveFrame frame, stored.decode());
      std::uint64_t frame_sum = 0;
      for (const messages::Change& change : frame.changes()) {
        const HybridTime time{change.time()};
        if (time > after_time && time <= end_time) frame_sum += measure(change);
      }
      decoded_bytes += stored.body.size();
      sum_per_stored_byte = double(frame_sum) / double(stored.body.size());
      is_continued = is_continued && HybridTime{frame.complete_time()} < end_time;
    }
    sum += sum_per_stored_byte * double(stored.body.size());
    return is_continued;
  };
  for (const ArchiveFile& file : files) {
    if (file.start_time >= end_time) break;
    // read_archive reports a failure, unless another file has those changes.
    std::ignore = visit_stored_frames(
        file_system, file.path, [&](const StoredFrame& stored) { return add_frame(file, stored); });
  }
  return std::uint64_t(std::llround(sum));
}

Status read_archive(FileSystem& file_system, const std::string& set_directory,
                    HybridTime last_entry_time, HybridTime after_time, HybridTime end_time,
                    absl::FunctionRef<Status(messages::Change& change)> visitor) {
  ASSIGN_OR_RETURN(const std::vector<ArchiveFile> files, list_files(file_system, set_directory));
  ASSIGN_OR_RETURN(const std::vector<ArchiveFile> ends,
                   list_files(file_system, set_directory, ".end"));
  for (const ArchiveFile& end : ends) {
    if (end.start_time < after_time || end.start_time >= end_time) continue;
    return make_error(ErrorCode::corruption,
                      "{} has a gap: the set gave up its last changes up to {}", set_directory,
                      format_time(end.start_time));
  }
  HybridTime position = after_time;
  HybridTime gap_end_time = end_time;
  std::vector<std::string> failures;
  Status visitor_status;
  const auto visit_frame = [&](const ArchiveFile& file, ArchiveFrame& frame) {
    if (HybridTime{frame.after_time()} > position) {
      gap_end_time = std::min(gap_end_time, HybridTime{frame.after_time()});
      return false;
    }
    visitor_status = check_same_history(frame, last_entry_time, set_directory);
    if (!visitor_status.ok()) return false;
    for (messages::Change& change : *frame.mutable_changes()) {
      const HybridTime time{change.time()};
      if (time <= position || time > end_time) continue;
      last_entry_time = time;
      visitor_status = visitor(change);
      if (!visitor_status.ok()) return false;
    }
    position = std::max(position, HybridTime{frame.complete_time()});
    return position < end_time && !file.has_only_first_frame_after(position);
  };
  // Overlapping files may fill each other's gaps, so a pass that advances is followed by another.
  for (std::optional<HybridTime> pass_start; position < end_time && pass_start != position;) {
    pass_start = position;
    gap_end_time = end_time;
    failures.clear();
    for (const ArchiveFile& file : files) {
      if (position >= end_time) break;
      if (file.start_time > position) {
        gap_end_time = std::min(gap_end_time, file.start_time);
        break;
      }
      const Status status = visit_frames(
          file_system, file.path, [&](ArchiveFrame& frame) { return visit_frame(file, frame); });
      RETURN_IF_ERROR(visitor_status);
      if (!status.ok()) failures.push_back("; " + status.error().message);
    }
  }
  if (position >= end_time) return {};
  return make_error(ErrorCode::corruption, "{} has a gap: it lacks the changes from {} to {}{}",
                    set_directory, format_time(position), format_time(gap_end_time),
                    fmt::join(failures, ""));
}

}  // namespace waybill::backup
