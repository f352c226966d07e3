#include "replication/log/segment_pool.h"

#include "replication/log/segment.h"
#include "runtime/executor.h"

namespace waybill::replication {

SegmentPool::SegmentPool(Runtime& runtime, const Options& options, const std::string& directory)
    : runtime_(runtime),
      options_(options),
      spare_path_(directory + "/spare"),
      work_added_(runtime),
      tasks_(runtime) {
  tasks_.spawn(run_maintenance());
}

void SegmentPool::request_spare(std::uint64_t size) {
  if (!options_.prewrite_segments || spare_) return;
  requested_size_ = size;
  work_added_.notify_all();
}

void SegmentPool::dispose_file(SpareFile file) {
  obsolete_files_.push_back(std::move(file));
  work_added_.notify_all();
}

Task<> SegmentPool::run_maintenance() {
  FileSystem& file_system = runtime_.get_file_system();
  while (true) {
    if (requested_size_ != 0) {
      // Lets the trimming that follows a new segment supply a file.
      co_await yield(runtime_);
      co_await prepare_spare();
    } else if (!obsolete_files_.empty()) {
      const std::string path = std::move(obsolete_files_.front().path);
      obsolete_files_.pop_front();
      const Status removed = co_await run_in_background(
          runtime_, Lane::bulk, [&] { return file_system.remove_path(path); });
      if (!removed.ok()) {
        WAYBILL_LOG(runtime_, warning, "segment_removal_failed", "{}", removed.error().message);
      }
    } else {
      co_await work_added_.wait();
    }
  }
}

Task<> SegmentPool::prepare_spare() {
  FileSystem& file_system = runtime_.get_file_system();
  const std::uint64_t size = requested_size_;
  std::string recycled_path;
  if (!obsolete_files_.empty() && obsolete_files_.front().size == size) {
    WAYBILL_PROBE(runtime_, "log_segment_recycled");
    recycled_path = std::move(obsolete_files_.front().path);
    obsolete_files_.pop_front();
  }
  const Status prepared = co_await run_in_background(runtime_, Lane::bulk, [&]() -> Status {
    if (!recycled_path.empty()) return file_system.rename_path(recycled_path, spare_path_);
    ASSIGN_OR_RETURN(auto file,
                     SynchronousFile::open(file_system, spare_path_, options_.use_direct_io));
    return file.fill_with_zeros(size);
  });
  requested_size_ = 0;
  if (prepared.ok()) {
    spare_ = SpareFile{spare_path_, size};
  } else {
    WAYBILL_LOG(runtime_, warning, "segment_prewrite_failed", "{}", prepared.error().message);
  }
}

}  // namespace waybill::replication
