#include "backup/archive/archive_files.h"

#include <fmt/chrono.h>
#include <zstd.h>

#include <ranges>

#include "base/bytes.h"

namespace waybill::backup {
namespace {

constexpr std::uint32_t format_version = 1;
constexpr std::size_t header_bytes = 16;
// A file ends at either limit. They are the unit in which an operator deletes old changes.
constexpr std::uint64_t max_file_bytes = 256 * mebibyte;
constexpr std::uint32_t max_file_seconds = 3600;

std::string get_name_prefix(HybridTime after_time) {
  return fmt::format("{:016x}-", to_underlying(after_time));
}

// Returns the paths in the order of their first frames.
Result<std::vector<std::string>> list_files(FileSystem& file_system, const std::string& directory) {
  std::vector<std::string> paths;
  ASSIGN_OR_RETURN(const bool exists, file_system.path_exists(directory));
  if (!exists) return paths;
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_directory(directory));
  for (const std::string& name : names) {
    if (name.ends_with(".changes")) paths.push_back(fmt::format("{}/{}", directory, name));
  }
  return paths;
}

// Omits the files that ended before the one that was open at `after_time` began. Writers that
// overlap end their files within max_file_seconds.
Result<std::vector<std::string>> list_files_after(FileSystem& file_system,
                                                  const std::string& directory,
                                                  HybridTime after_time) {
  ASSIGN_OR_RETURN(std::vector<std::string> paths, list_files(file_system, directory));
  const std::uint64_t seconds =
      std::max(get_seconds(after_time), max_file_seconds) - max_file_seconds;
  auto first =
      std::ranges::lower_bound(paths, directory + "/" + get_name_prefix(HybridTime{seconds << 32}));
  if (first != paths.begin()) paths.erase(paths.begin(), --first);
  return paths;
}

// Returns nullopt at the end of the file, and at a torn last frame.
Result<std::optional<ArchiveFrame>> read_frame(File& file, const std::string& path,
                                               std::uint64_t& offset) {
  ASSIGN_OR_RETURN(const std::uint64_t file_bytes, file.get_size());
  ASSIGN_OR_RETURN(const std::string header, file.read_at(offset, header_bytes));
  if (header.size() < header_bytes) return std::nullopt;
  const auto version = load_little_endian<std::uint32_t>(header.data());
  const std::uint64_t end_offset =
      offset + header_bytes + load_little_endian<std::uint32_t>(header.data() + 4);
  if (end_offset > file_bytes || version == 0) return std::nullopt;
  ASSIGN_OR_RETURN(const std::string body,
                   file.read_at(offset + header_bytes, end_offset - offset - header_bytes));
  if (compute_checksum(body, version) != load_little_endian<std::uint64_t>(header.data() + 8)) {
    if (end_offset == file_bytes) return std::nullopt;
    return make_error(ErrorCode::corruption, "{} is damaged at offset {}: checksum mismatch", path,
                      offset);
  }
  if (version != format_version) {
    return make_error(ErrorCode::unsupported_format,
                      "{} has format version {}, but this release reads {}", path, version,
                      format_version);
  }
  std::string bytes(ZSTD_getFrameContentSize(body.data(), body.size()), '\0');
  ArchiveFrame frame;
  if (ZSTD_decompress(bytes.data(), bytes.size(), body.data(), body.size()) != bytes.size() ||
      !frame.ParseFromString(bytes)) {
    return make_error(ErrorCode::corruption, "{} has a malformed frame at offset {}", path, offset);
  }
  offset = end_offset;
  return frame;
}

// Stops when `visitor` returns false.
Status visit_frames(FileSystem& file_system, const std::string& path,
                    absl::FunctionRef<Result<bool>(ArchiveFrame& frame)> visitor) {
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(path, OpenMode::read_only));
  std::uint64_t offset = 0;
  while (true) {
    ASSIGN_OR_RETURN(std::optional<ArchiveFrame> frame, read_frame(*file, path, offset));
    if (!frame) return {};
    ASSIGN_OR_RETURN(const bool continues, visitor(*frame));
    if (!continues) return {};
  }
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
  if (!status.ok()) file_.reset();
  return status;
}

Status ArchiveWriter::write_frame(const ArchiveFrame& frame) {
  const HybridTime after_time{frame.after_time()};
  if (!file_ || file_bytes_ >= max_file_bytes ||
      get_seconds(HybridTime{frame.complete_time()}) >= file_start_seconds_ + max_file_seconds) {
    RETURN_IF_ERROR(file_system_.create_directories(directory_));
    const std::string path =
        fmt::format("{}/{}{:016x}.changes", directory_, get_name_prefix(after_time), ++nonce_);
    ASSIGN_OR_RETURN(file_, file_system_.open_file(path, OpenMode::read_write));
    RETURN_IF_ERROR(file_system_.sync_directory(directory_));
    file_bytes_ = 0;
    file_start_seconds_ = get_seconds(after_time);
  }
  const std::string content = frame.SerializeAsString();
  std::string bytes(header_bytes + ZSTD_compressBound(content.size()), '\0');
  const std::size_t size = ZSTD_compress(bytes.data() + header_bytes, bytes.size() - header_bytes,
                                         content.data(), content.size(), /*compressionLevel=*/1);
  CHECK(!ZSTD_isError(size), "{}", ZSTD_getErrorName(size));
  bytes.resize(header_bytes + size);
  store_little_endian(bytes.data(), format_version);
  store_little_endian(bytes.data() + 4, static_cast<std::uint32_t>(size));
  store_little_endian(
      bytes.data() + 8,
      compute_checksum(std::string_view(bytes).substr(header_bytes), format_version));
  RETURN_IF_ERROR(file_->write_at(file_bytes_, bytes));
  file_bytes_ += bytes.size();
  return file_->sync();
}

Result<HybridTime> find_archive_end(FileSystem& file_system, const std::string& set_directory) {
  ASSIGN_OR_RETURN(const std::vector<std::string> paths, list_files(file_system, set_directory));
  HybridTime end_time{};
  for (const std::string& path : paths | std::views::reverse) {
    RETURN_IF_ERROR(visit_frames(file_system, path, [&](const ArchiveFrame& frame) {
      end_time = HybridTime{frame.complete_time()};
      return true;
    }));
    if (end_time != HybridTime{}) break;
  }
  return end_time;
}

Status visit_archive(FileSystem& file_system, const std::string& set_directory,
                     absl::FunctionRef<void(const messages::Change& change)> visitor) {
  ASSIGN_OR_RETURN(const std::vector<std::string> paths, list_files(file_system, set_directory));
  for (const std::string& path : paths) {
    Status status = visit_frames(file_system, path, [&](const ArchiveFrame& frame) {
      std::ranges::for_each(frame.changes(), visitor);
      return true;
    });
    if (!status.ok() && status.error().code != ErrorCode::corruption) return status;
  }
  return {};
}

Result<std::uint64_t> measure_archive(FileSystem& file_system, const std::string& set_directory,
                                      HybridTime after_time) {
  ASSIGN_OR_RETURN(const auto paths, list_files_after(file_system, set_directory, after_time));
  std::uint64_t total_bytes = 0;
  for (const std::string& path : paths) {
    ASSIGN_OR_RETURN(const auto file, file_system.open_file(path, OpenMode::read_only));
    ASSIGN_OR_RETURN(const std::uint64_t file_bytes, file->get_size());
    total_bytes += file_bytes;
  }
  return total_bytes;
}

Status read_archive(FileSystem& file_system, const std::string& set_directory,
                    HybridTime after_time, HybridTime end_time,
                    absl::FunctionRef<Status(messages::Change& change)> visitor) {
  ASSIGN_OR_RETURN(const auto paths, list_files_after(file_system, set_directory, after_time));
  HybridTime position = after_time;
  std::optional<HybridTime> gap_end_time;
  const auto visit_frame = [&](ArchiveFrame& frame) -> Result<bool> {
    if (HybridTime{frame.after_time()} > position) {
      if (!gap_end_time) gap_end_time = HybridTime{frame.after_time()};
      return false;
    }
    for (messages::Change& change : *frame.mutable_changes()) {
      const HybridTime time{change.time()};
      if (time > position && time <= end_time) RETURN_IF_ERROR(visitor(change));
    }
    position = std::max(position, HybridTime{frame.complete_time()});
    if (gap_end_time <= position) gap_end_time.reset();
    return position < end_time;
  };
  for (const std::string& path : paths) {
    if (position < end_time) RETURN_IF_ERROR(visit_frames(file_system, path, visit_frame));
  }
  if (position >= end_time) return {};
  return make_error(ErrorCode::corruption, "{} has a gap: it lacks the changes from {} to {}",
                    set_directory, format_time(position),
                    format_time(gap_end_time.value_or(end_time)));
}

}  // namespace waybill::backup
