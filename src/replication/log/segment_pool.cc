#include "replication/log/segment_pool.h"

#include <algorithm>

#include "replication/log/segment.h"
#include "runtime/executor.h"

namespace waybill::replication {
namespace {

// Bytes zero-filled per byte that the log writes. The next segment can be twice as large.
constexpr std::uint64_t fill_speed_factor = 3;
// A batch of this size earns no zero-filling: growing the file costs less than writing it twice.
constexpr std::uint64_t large_batch_bytes = 384 * kibibyte;
// The bounds of one write.
constexpr std::uint64_t min_fill_bytes = 128 * kibibyte;
constexpr std::uint64_t max_fill_bytes = mebibyte;

struct ZeroFill {
  // Null before the first write.
  std::unique_ptr<File> file;
  std::string path;
  std::uint64_t offset;
  std::uint64_t byte_count;
  bool is_last;
  bool use_direct_io;
};

// Returns the open file.
Result<std::unique_ptr<File>> write_zeros(FileSystem& file_system, ZeroFill fill) {
  if (!fill.file) {
    auto file = file_system.open_file(fill.path,
                                      fill.use_direct_io ? OpenMode::direct : OpenMode::read_write);
    if (!file.ok()) file = file_system.open_file(fill.path, OpenMode::read_write);
    ASSIGN_OR_RETURN(fill.file, std::move(file));
  }
  AlignedBuffer zeros;
  zeros.reset(fill.byte_count).append(fill.byte_count, '\0');
  RETURN_IF_ERROR(fill.file->write_at(fill.offset, zeros.get_bytes()));
  // Buffered zeros would otherwise reach the disk in one burst.
  if (fill.is_last || !fill.use_direct_io) RETURN_IF_ERROR(fill.file->sync());
  return std::move(fill.file);
}

}  // namespace

SegmentPool::SegmentPool(Runtime& runtime, const Options& options,
                         std::shared_ptr<storage::Ballast> ballast, const std::string& directory)
    : runtime_(runtime),
      options_(options),
      ballast_(std::move(ballast)),
      spare_path_(directory + "/spare"),
      work_added_(runtime),
      tasks_(runtime, WorkClass::point) {
  tasks_.spawn(run_maintenance());
}

void SegmentPool::request_spare(std::uint64_t size) {
  if (!options_.prewrite_segments || spare_ || request_) return;
  request_ = Request{.size = size, .permitted_bytes = min_fill_bytes};
  work_added_.notify_all();
}

void SegmentPool::observe_written_bytes(std::uint64_t byte_count) {
  if (!request_ || byte_count >= large_batch_bytes) return;
  request_->permitted_bytes += fill_speed_factor * byte_count;
  if (get_next_fill_bytes() > 0) work_added_.notify_all();
}

void SegmentPool::dispose_file(SpareFile file) {
  file.size -= file.size % direct_io_alignment;
  obsolete_files_.push_back(std::move(file));
  work_added_.notify_all();
}

std::uint64_t SegmentPool::get_obsolete_bytes() const {
  std::uint64_t total_bytes = 0;
  for (const SpareFile& file : obsolete_files_) total_bytes += file.size;
  return total_bytes;
}

bool SegmentPool::can_recycle() const {
  if (!request_ || obsolete_files_.empty()) return false;
  // A segment that was not prewritten ends up to one batch before its capacity.
  const std::uint64_t size = obsolete_files_.front().size;
  return size <= request_->size && size > request_->size / 4 * 3;
}

std::uint64_t SegmentPool::get_next_fill_bytes() const {
  if (!request_) return 0;
  const std::uint64_t end_offset =
      std::min(request_->size, request_->permitted_bytes / min_fill_bytes * min_fill_bytes);
  return std::min(end_offset - request_->filled_bytes, max_fill_bytes);
}

Task<> SegmentPool::run_maintenance() {
  while (true) {
    while (get_next_fill_bytes() == 0 && obsolete_files_.empty()) co_await work_added_.wait();
    // Lets the trimming that follows a new segment supply a file.
    co_await yield(runtime_);
    Status status;
    if (can_recycle()) {
      status = co_await recycle_file();
    } else if (get_next_fill_bytes() > 0) {
      status = co_await fill_spare();
    } else {
      co_await remove_obsolete_file();
    }
    if (!status.ok()) {
      // The store reports a full disk.
      if (status.error().code != ErrorCode::out_of_disk_space) {
        WAYBILL_LOG(runtime_, warning, "segment_prewrite_failed", "{}", status.error().message);
      }
      request_.reset();
    } else if (request_ && request_->filled_bytes == request_->size) {
      spare_ = SpareFile{spare_path_, request_->size};
      request_.reset();
    }
  }
}

Task<Status> SegmentPool::recycle_file() {
  WAYBILL_PROBE(runtime_, "log_segment_recycled");
  const SpareFile file = std::move(obsolete_files_.front());
  obsolete_files_.pop_front();
  CO_RETURN_IF_ERROR(co_await run_in_background(
      runtime_, ThreadPool::bulk,
      [&file_system = runtime_.get_file_system(), open_spare = std::move(request_->file),
       source = file.path, target = spare_path_]() mutable {
        open_spare.reset();
        return file_system.rename_path(source, target);
      }));
  request_->filled_bytes = request_->size = file.size;
  co_return Status();
}

Task<Status> SegmentPool::fill_spare() {
  const std::uint64_t byte_count = get_next_fill_bytes();
  ZeroFill fill{std::move(request_->file),
                spare_path_,
                request_->filled_bytes,
                byte_count,
                request_->filled_bytes + byte_count == request_->size,
                options_.use_direct_io};
  CO_ASSIGN_OR_RETURN(request_->file, co_await run_in_background(
                                          runtime_, ThreadPool::bulk,
                                          [&file_system = runtime_.get_file_system(),
                                           owned = std::move(fill)]() mutable {
                                            return write_zeros(file_system, std::move(owned));
                                          }));
  request_->filled_bytes += byte_count;
  co_return Status();
}

Task<> SegmentPool::remove_obsolete_file() {
  const std::string path = obsolete_files_.front().path;
  const Status removed = co_await run_in_background(
      runtime_, ThreadPool::bulk,
      [&file_system = runtime_.get_file_system(), ballast = ballast_, path] {
        Status status = file_system.remove_path(path);
        ballast->restore_released_bytes();
        return status;
      });
  obsolete_files_.pop_front();
  if (!removed.ok()) {
    WAYBILL_LOG(runtime_, warning, "segment_removal_failed", "{}", removed.error().message);
  }
}

}  // namespace waybill::replication
