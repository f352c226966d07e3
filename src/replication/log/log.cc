#include "replication/log/log.h"

#include <algorithm>

#include "runtime/executor.h"
#include "storage/disk/disk_space.h"

namespace waybill::replication {
namespace {

// Bounds the time that the first entry of a batch waits for the others to be written.
constexpr std::uint64_t max_batch_bytes = 2 * mebibyte;
constexpr std::uint64_t segments_per_window = 8;
// More than a usual batch has.
constexpr std::uint64_t reserved_entry_count = 256;

struct NewFile {
  SynchronousFile file;
  // A further segment might take the room that compactions need.
  bool is_disk_exhausted = false;
};

}  // namespace

// What one write needs. A job that has been detached keeps it.
struct Log::Batch {
  void encode() {
    std::string& output = buffer.reset(record_bytes);
    if (starts_segment) output.append(encode_segment_header(header));
    for (const EntryPointer& entry : entries) append_record(output, *entry, header.salt);
    // Padding means that no write touches a block with acknowledged records.
    if (is_padded) buffer.pad_to_block();
  }

  std::vector<EntryPointer> entries;
  SegmentHeader header;
  std::uint64_t record_bytes = 0;
  bool starts_segment = false;
  bool is_padded = false;
  AlignedBuffer buffer;
};

Histogram& get_sync_histogram(Runtime& runtime) {
  return runtime.get_metrics().get_histogram("waybill_log_sync_seconds",
                                             "Time to make one log batch durable");
}

Task<Result<std::shared_ptr<Log>>> Log::open(Runtime& runtime, const Options& options,
                                             std::shared_ptr<storage::Ballast> ballast,
                                             std::string directory, LogPosition anchor,
                                             SyncHandler handle_sync) {
  FileSystem& file_system = runtime.get_file_system();
  CO_ASSIGN_OR_RETURN(RecoveredLog recovered,
                      co_await run_in_background(
                          runtime, ThreadPool::log, [&file_system, directory, anchor, options] {
                            return recover_log(file_system, directory, anchor, options);
                          }));
  if (recovered.last_discarded_entry.index > recovered.last_position.index) {
    WAYBILL_LOG(runtime, warning, "log_damaged",
                "discarded the entries up to index {}, which do not continue from index {}",
                recovered.last_discarded_entry.index, recovered.last_position.index);
  }
  co_return std::make_shared<Log>(runtime, options, std::move(ballast), std::move(directory),
                                  std::move(recovered), std::move(handle_sync));
}

Log::Log(Runtime& runtime, const Options& options, std::shared_ptr<storage::Ballast> ballast,
         std::string directory, RecoveredLog recovered, SyncHandler handle_sync)
    : runtime_(runtime),
      options_(options),
      ballast_(std::move(ballast)),
      directory_(std::move(directory)),
      handle_sync_(std::move(handle_sync)),
      term_index_(std::move(recovered.term_index)),
      last_position_(recovered.last_position),
      last_discarded_entry_(recovered.last_discarded_entry),
      last_tail_entry_(recovered.last_tail_entry),
      cache_(last_position_.index + 1),
      durable_index_(last_position_.index),
      sync_target_index_(durable_index_),
      history_(runtime, options, std::move(recovered.history)),
      segments_(std::move(recovered.segments)),
      batch_(std::make_shared<Batch>()),
      synced_entries_(runtime.get_metrics().get_counter("waybill_log_entries_total",
                                                        "Log entries made durable")),
      written_bytes_(runtime.get_metrics().get_counter("waybill_log_written_bytes_total",
                                                       "Log bytes written, with padding")),
      sync_duration_(get_sync_histogram(runtime)),
      files_mutex_(runtime),
      work_added_(runtime),
      tasks_(runtime, WorkClass::point) {
  // An earlier log may have been stopped while it waited.
  storage::get_space_wait_gauge(runtime_, "log").set_value(0);
  runtime_.get_hybrid_clock().observe_time(last_position_.time);
  // Its steps are short, and a sync must not queue behind the requests that wait for it.
  tasks_.spawn(run_writer(), WorkClass::control);
}

void Log::append_entry(EntryPointer entry) {
  if (entry->position.index <= get_last_index()) truncate_from(entry->position.index);
  term_index_.append_record(*entry);
  last_position_ = entry->position;
  runtime_.get_hybrid_clock().observe_time(last_position_.time);
  cache_.append_entry(std::move(entry), runtime_.get_scheduler().get_recent_time());
}

Duration Log::get_age_after(LogIndex index) const {
  if (std::max(index + 1, cache_.get_first_index()) > get_last_index()) return {};
  // The append time is the scheduler's, which a simulation may advance beyond the clock.
  return std::max(runtime_.get_monotonic_time() - cache_.get_append_time_after(index), Duration());
}

void Log::truncate_from(LogIndex index) {
  term_index_.truncate_from(index);
  cache_.truncate_from(index);
  durable_index_ = std::min(durable_index_, index - 1);
  sync_target_index_ = std::min(sync_target_index_, index - 1);
  truncation_index_ = std::min(truncation_index_.value_or(index), index);
}

void Log::request_sync() {
  sync_target_index_ = get_last_index();
  work_added_.notify_all();
}

Task<Result<std::vector<EntryPointer>>> Log::read_entries(LogIndex first_index, LogIndex last_index,
                                                          std::size_t max_bytes) {
  CHECK(first_index <= last_index && last_index <= get_last_index(),
        "first_index={} last_index={} exceed the log's last index {}", first_index, last_index,
        get_last_index());
  if (first_index >= cache_.get_first_index()) {
    std::vector<EntryPointer> entries;
    entries.reserve(std::min<std::uint64_t>(last_index - first_index + 1, reserved_entry_count));
    std::size_t total_bytes = 0;
    do {
      entries.push_back(cache_.get_entry(first_index + entries.size()));
      total_bytes += get_record_size(*entries.back());
    } while (first_index + entries.size() <= last_index && total_bytes < max_bytes);
    co_return entries;
  }

  if (first_index > term_index_.get_base_index()) {
    WAYBILL_PROBE(runtime_, "log_read_from_disk");
    const Segment& segment =
        *std::ranges::lower_bound(segments_, first_index, {}, &Segment::last_index);
    const SegmentSlice slice = segment.get_slice(directory_, first_index, max_bytes);
    last_index = std::min(last_index, durable_index_);
    FileSystem& file_system = runtime_.get_file_system();
    Result<std::vector<EntryPointer>> entries = co_await run_in_background(
        runtime_, ThreadPool::read, [&file_system, slice, first_index, last_index, max_bytes] {
          return read_slice(file_system, slice, first_index, last_index, max_bytes);
        });
    if (entries.ok() || first_index > term_index_.get_base_index()) co_return entries;
  }
  co_return make_error(ErrorCode::log_trimmed, "index {} is before the log's first index {}",
                       first_index, term_index_.get_base_index() + 1);
}

Task<Result<std::vector<EntryPointer>>> Log::read_history(LogIndex first_index, LogIndex last_index,
                                                          std::size_t max_bytes) {
  Result<std::vector<EntryPointer>> entries =
      co_await read_entries(first_index, last_index, max_bytes);
  if (entries.ok() || !history_.contains(first_index)) co_return entries;
  entries = co_await history_.read_entries(directory_, first_index, max_bytes);
  co_return entries;
}

void Log::set_applied_index(LogIndex index) {
  applied_index_ = index;
  evict_entries();
}

void Log::evict_entries() {
  while (cache_.get_first_index() <= durable_index_) {
    const LogIndex index = cache_.get_first_index();
    const std::uint64_t limit_bytes =
        options_.log_cache_bytes + (index <= applied_index_ ? 0 : options_.max_pending_bytes);
    if (cache_.get_bytes() <= limit_bytes && index > term_index_.get_base_index()) return;
    cache_.evict_first();
  }
}

void Log::start_maintenance() { pool_.emplace(runtime_, options_, ballast_, directory_); }

std::uint64_t Log::get_max_segment_bytes() const {
  const std::uint64_t size =
      std::min(options_.max_segment_bytes, get_window_bytes() / segments_per_window);
  return align_to_block(std::max<std::uint64_t>(size, 1));
}

std::uint64_t Log::get_next_segment_bytes() const {
  return std::min(align_to_block(std::max(options_.min_segment_bytes, get_file_bytes_after(0))),
                  get_max_segment_bytes());
}

// Further entries then take the place of the oldest ones.
void Log::limit_window(std::uint64_t byte_count) {
  const std::uint64_t min_bytes = segments_per_window * options_.min_segment_bytes;
  window_bytes_ = std::min(window_bytes_, std::max(byte_count, min_bytes));
  // The open segment cannot be trimmed, so it must not outgrow its share of the window.
  const std::uint64_t open_bytes = segments_.empty() ? 0 : segments_.back().file_bytes;
  open_capacity_bytes_ =
      std::min(open_capacity_bytes_, std::max(align_to_block(open_bytes), get_max_segment_bytes()));
}

Task<Status> Log::move_directory(std::string directory) {
  CHECK(!pool_);
  const Mutex::Lock lock = co_await files_mutex_.lock();
  FileSystem& file_system = runtime_.get_file_system();
  const auto move_files = [&file_system, source = directory_, directory]() -> Status {
    RETURN_IF_ERROR(file_system.remove_path(directory));
    RETURN_IF_ERROR(file_system.rename_path(source, directory));
    return file_system.sync_directory(directory.substr(0, directory.rfind('/')));
  };
  CO_RETURN_IF_ERROR(co_await run_in_background(runtime_, ThreadPool::log, move_files));
  directory_ = std::move(directory);
  co_return Status();
}

void Log::stop() {
  tasks_.cancel_all();
  pool_.reset();
}

// Runs `job` with the ballast and the log's priority until it does not fail for lack of space.
template <typename Value, typename Job>
Task<Value> Log::run_until_written(Job job) {
  while (true) {
    const bool starts_term = last_position_.term != get_durable_id().term;
    const auto priority =
        starts_term ? storage::Ballast::Priority::election : storage::Ballast::Priority::log;
    Value result = co_await run_in_background(
        runtime_, ThreadPool::log,
        [ballast = ballast_, priority, job] { return job(*ballast, priority); });
    if (result.ok() || result.error().code != ErrorCode::out_of_disk_space) {
      if (std::exchange(space_error_, std::nullopt))
        storage::get_space_wait_gauge(runtime_, "log").set_value(0);
      co_return result;
    }
    if (!std::exchange(space_error_, result.error())) {
      storage::get_space_wait_gauge(runtime_, "log").set_value(1);
      WAYBILL_PROBE(runtime_, "log_waited_for_space");
      WAYBILL_LOG(runtime_, error, "log_disk_full", "{}", result.error().message);
    }
    limit_window(get_file_bytes_after(0));
    handle_sync_(true);
    co_await sleep_for(runtime_, options_.get_heartbeat_interval());
  }
}

Task<> Log::run_writer() {
  Status status;
  while (status.ok()) {
    while (!truncation_index_ && durable_index_ >= sync_target_index_) {
      MonotonicTime deadline = no_deadline;
      // Under a quota the disk seems to have space, and the primary stops before a write fails.
      if (open_file_ && ballast_->is_log_limit_reduced()) {
        limit_window(get_file_bytes_after(0));
        handle_sync_(true);
        deadline = runtime_.get_deadline_after(options_.get_heartbeat_interval());
      }
      if (!truncation_index_ && durable_index_ >= sync_target_index_) {
        co_await work_added_.wait(deadline);
      }
    }
    const Mutex::Lock lock = co_await files_mutex_.lock();
    if (truncation_index_) {
      status = co_await truncate_files();
    } else {
      status = co_await write_batch();
    }
  }
  runtime_.stop_on_fatal_error("cannot write the log: " + status.error().message);
}

Task<Status> Log::truncate_files() {
  const LogIndex index = *truncation_index_;
  FileSystem& file_system = runtime_.get_file_system();
  // Newest first, so that a crash leaves a prefix of the old log.
  while (!segments_.empty() && segments_.back().last_index >= index) {
    open_file_.reset();
    const auto segment = std::make_shared<Segment>(segments_.back());
    const bool is_removed = segment->get_first_index() >= index;
    const auto shorten_log = [&file_system, directory = directory_, segment, index,
                              is_removed]() -> Status {
      if (!is_removed) return truncate_segment(file_system, directory, *segment, index);
      RETURN_IF_ERROR(file_system.remove_path(segment->get_path(directory)));
      return file_system.sync_directory(directory);
    };
    CO_RETURN_IF_ERROR(co_await run_in_background(runtime_, ThreadPool::log, shorten_log));
    segments_.pop_back();
    if (!is_removed) segments_.push_back(std::move(*segment));
  }
  if (truncation_index_ == index) truncation_index_.reset();
  co_return Status();
}

// Creates an empty segment after the durable index. Its header is written with its first batch.
Task<Status> Log::open_segment() {
  Segment segment({runtime_.generate_random(), get_durable_id()});
  const std::string path = segment.get_path(directory_);
  const std::optional<SegmentPool::SpareFile> spare = pool_ ? pool_->take_spare() : std::nullopt;
  // After a restart, a small growing segment bridges the time until a spare file is ready.
  open_capacity_bytes_ = get_next_segment_bytes();
  if (!open_file_)
    open_capacity_bytes_ = std::min(open_capacity_bytes_, options_.min_segment_bytes);
  if (spare) open_capacity_bytes_ = segment.file_bytes = spare->size;

  FileSystem& file_system = runtime_.get_file_system();
  const auto open_file = [&file_system, spare, path,
                          use_direct_io = options_.use_direct_io]() -> Result<SynchronousFile> {
    // An earlier attempt may have renamed it.
    if (spare) {
      const Status renamed = file_system.rename_path(spare->path, path);
      if (!renamed.ok() && renamed.error().code != ErrorCode::not_found) return renamed.error();
    }
    return SynchronousFile::open(file_system, path, use_direct_io);
  };
  const auto create_file = [&file_system, open_file, directory = directory_](
                               storage::Ballast& ballast,
                               storage::Ballast::Priority priority) -> Result<NewFile> {
    ASSIGN_OR_RETURN(auto file, ballast.run_creation(priority, open_file));
    RETURN_IF_ERROR(file_system.sync_directory(directory));
    const Result<std::uint64_t> free_bytes = file_system.get_free_bytes(directory);
    return NewFile{std::move(file), free_bytes.ok() && *free_bytes < 2 * storage::min_free_bytes};
  };
  CO_ASSIGN_OR_RETURN(NewFile created, co_await run_until_written<Result<NewFile>>(create_file));
  open_file_ = std::make_shared<SynchronousFile>(std::move(created.file));
  segments_.push_back(std::move(segment));
  write_offset_ = 0;
  if (!created.is_disk_exhausted) {
    window_bytes_ = options_.log_window_bytes;
  } else if (window_bytes_ == options_.log_window_bytes) {
    limit_window(get_file_bytes_after(0));
  }
  co_return Status();
}

Task<Status> Log::write_batch() {
  // The entries are taken first, because a truncation may replace them during any suspension. The
  // files then hold the old entries until truncate_files runs.
  std::vector<EntryPointer> entries{cache_.get_entry(durable_index_ + 1)};
  entries.reserve(std::min(sync_target_index_ - durable_index_, reserved_entry_count));
  std::uint64_t batch_bytes = get_record_size(*entries.front());
  const bool needs_segment = !open_file_ || write_offset_ + batch_bytes > open_capacity_bytes_;
  const std::uint64_t limit_bytes =
      needs_segment ? options_.min_segment_bytes : open_capacity_bytes_ - write_offset_;
  if (needs_segment) batch_bytes += segment_header_bytes;
  for (LogIndex index = durable_index_ + 2; index <= sync_target_index_; ++index) {
    const EntryPointer& entry = cache_.get_entry(index);
    if (batch_bytes + get_record_size(*entry) > std::min(limit_bytes, max_batch_bytes)) break;
    batch_bytes += get_record_size(*entry);
    entries.push_back(entry);
  }
  if (needs_segment) CO_RETURN_IF_ERROR(co_await open_segment());

  // Trimming never removes the last segment, so this reference stays valid.
  Segment& segment = segments_.back();
  batch_->entries = std::move(entries);
  batch_->header = segment.header;
  batch_->starts_segment = needs_segment;
  batch_->record_bytes = batch_bytes;
  batch_->is_padded = options_.use_direct_io;
  // Small entries are still in this CPU's cache.
  const bool is_large = 1us * count_work_units(batch_bytes) > Scheduler::get_quantum();
  if (!is_large) batch_->encode();

  const MonotonicTime start_time = runtime_.get_monotonic_time();
  const auto write_records = [file = open_file_, batch = batch_, offset = write_offset_, is_large,
                              batch_bytes](storage::Ballast& ballast,
                                           storage::Ballast::Priority priority) {
    if (is_large) batch->encode();
    return ballast.run_write(batch_bytes, priority,
                             [&] { return file->write_at(offset, batch->buffer.get_bytes()); });
  };
  CO_RETURN_IF_ERROR(co_await run_until_written<Status>(write_records));
  sync_duration_.record_duration(runtime_.get_monotonic_time() - start_time);
  entries = std::move(batch_->entries);
  const std::string_view bytes = batch_->buffer.get_bytes();
  synced_entries_.increment(entries.size());
  written_bytes_.increment(bytes.size());

  std::uint64_t record_offset = write_offset_ + (needs_segment ? segment_header_bytes : 0);
  write_offset_ += bytes.size();
  for (const EntryPointer& entry : entries) {
    segment.add_record(record_offset, *entry, options_);
    record_offset = segment.end_offset;
  }
  durable_index_ =
      truncation_index_ ? std::min(segment.last_index, *truncation_index_ - 1) : segment.last_index;
  evict_entries();
  if (needs_segment && pool_) pool_->request_spare(get_next_segment_bytes());
  if (pool_) pool_->observe_written_bytes(bytes.size());
  handle_sync_(needs_segment);
  co_return Status();
}

}  // namespace waybill::replication
