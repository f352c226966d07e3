#include "backup/archive/frame_spool.h"

#include <algorithm>
#include <limits>

#include "backup/compression.h"
#include "base/bytes.h"
#include "runtime/executor.h"

namespace waybill::backup {
namespace {

// A file's space is freed with its last frame.
constexpr std::uint64_t max_file_bytes = 256 * mebibyte;

Result<std::shared_ptr<File>> create_unlinked_file(FileSystem& file_system,
                                                   const std::string& directory,
                                                   std::uint64_t nonce) {
  const std::string path = fmt::format("{}/{:016x}.spool", directory, nonce);
  RETURN_IF_ERROR(file_system.create_directories(directory));
  ASSIGN_OR_RETURN(std::unique_ptr<File> file, file_system.open_file(path, OpenMode::read_write));
  RETURN_IF_ERROR(file_system.remove_path(path));
  return std::shared_ptr<File>(std::move(file));
}

}  // namespace

Task<Status> FrameSpool::push_frame(Runtime& runtime, std::string directory, ArchiveFrame frame) {
  Location location;
  if (!frames_.empty() && frames_.back().offset < max_file_bytes) {
    location.file = frames_.back().file;
    location.offset = frames_.back().offset + frames_.back().size;
  }
  location.complete_time = frame.complete_time();
  auto write_frame = [&file_system = runtime.get_file_system(), nonce = runtime.generate_random(),
                      directory = std::move(directory), frame = std::move(frame),
                      location]() mutable -> Result<Location> {
    if (!location.file) {
      ASSIGN_OR_RETURN(location.file, create_unlinked_file(file_system, directory, nonce));
    }
    const std::string bytes = compress_frame(frame.SerializeAsString());
    location.size = bytes.size();
    location.checksum = compute_checksum(bytes);
    RETURN_IF_ERROR(location.file->write_at(location.offset, bytes));
    return location;
  };
  CO_ASSIGN_OR_RETURN(
      location, co_await run_in_background(runtime, ThreadPool::read, std::move(write_frame)));
  frames_.push_back(std::move(location));
  co_return Status();
}

void FrameSpool::add_overdue_changes(std::vector<messages::Change> changes) {
  std::ranges::move(changes, std::back_inserter(overdue_changes_));
}

Task<Result<ArchiveFrame>> FrameSpool::read_first_frame(Runtime& runtime) const {
  auto read_frame = [location = frames_.front()]() -> Result<ArchiveFrame> {
    ASSIGN_OR_RETURN(const std::string bytes,
                     location.file->read_at(location.offset, location.size));
    std::optional<std::string> content;
    if (compute_checksum(bytes) == location.checksum)
      content = decompress_frame(bytes, std::numeric_limits<std::int32_t>::max());
    ArchiveFrame frame;
    if (content && frame.ParseFromString(*content)) return frame;
    return make_error(ErrorCode::corruption, "the spooled frame at offset {} is damaged",
                      location.offset);
  };
  CO_ASSIGN_OR_RETURN(ArchiveFrame frame,
                      co_await run_in_background(runtime, ThreadPool::read, std::move(read_frame)));
  for (const messages::Change& change : overdue_changes_) {
    if (change.time() <= frame.complete_time()) *frame.add_changes() = change;
  }
  auto& changes = *frame.mutable_changes();
  std::stable_sort(changes.pointer_begin(), changes.pointer_end(),
                   [](const messages::Change* left, const messages::Change* right) {
                     return left->time() < right->time();
                   });
  co_return frame;
}

void FrameSpool::pop_frame() {
  std::erase_if(overdue_changes_, [&](const messages::Change& change) {
    return change.time() <= get_first_complete_time();
  });
  frames_.pop_front();
}

}  // namespace waybill::backup
