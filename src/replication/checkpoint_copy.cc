#include "replication/checkpoint_copy.h"

#include <algorithm>

#include "runtime/executor.h"

namespace waybill::replication {
namespace {

// The bytes in transit, which allow 100 MB/s at a round trip of 80 ms. Also the dirty pages that a
// later sync, of the log too, may have to wait for.
constexpr std::uint64_t window_bytes = 8 * mebibyte;
// In checkpoint timeouts. A source that answers updates but sends no chunk has a hung disk.
constexpr int max_stall_timeouts = 12;
// In update intervals. A silent primary is replaced, so only another source needs this limit.
constexpr int max_silent_intervals = 3;

Duration get_update_interval(const Options& options) { return options.checkpoint_timeout / 10; }

}  // namespace

class CheckpointCopy::Destination {
 public:
  Destination(FileSystem& file_system, std::string directory)
      : file_system_(file_system), directory_(std::move(directory)) {}

  // Creates every file of the manifest, keeps what may be reusable, and deletes all other files.
  Status prepare_directory(const CheckpointManifest& manifest) {
    RETURN_IF_ERROR(file_system_.create_directories(directory_));
    ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(directory_));
    std::set<std::string> unused_names(names.begin(), names.end());
    for (const CheckpointFile& listed : manifest.files()) {
      unused_names.erase(listed.name());
      const std::string path = directory_ + "/" + listed.name();
      ASSIGN_OR_RETURN(const auto file, file_system_.open_file(path, OpenMode::read_write));
      ASSIGN_OR_RETURN(const std::uint64_t size, file->get_size());
      if (size > listed.size()) RETURN_IF_ERROR(file->truncate(listed.size()));
      if (listed.size() == 0) RETURN_IF_ERROR(file->sync());
      files_.push_back({path, nullptr, std::min(size, listed.size()), listed.size()});
    }
    for (const std::string& name : unused_names) {
      RETURN_IF_ERROR(file_system_.remove_path(directory_ + "/" + name));
    }
    return file_system_.sync_directory(directory_);
  }

  // Returns `request` with the checksum of the bytes that the file already has, if any.
  Result<ChunkRequest> add_local_checksum(ChunkRequest request) {
    LocalFile& local = files_[request.file_index()];
    if (!local.file) {
      ASSIGN_OR_RETURN(local.file, file_system_.open_file(local.path, OpenMode::read_write));
    }
    if (request.offset() + request.size() > local.reusable_bytes) return request;
    // Bytes that cannot be read are overwritten.
    const Result<std::string> data = local.file->read_at(request.offset(), request.size());
    if (data.ok()) request.set_local_checksum(compute_checksum(*data));
    return request;
  }

  Status store_chunk(const ChunkRequest& request, const ChunkReply& reply) {
    LocalFile& local = files_[request.file_index()];
    if (!request.has_local_checksum() || request.local_checksum() != reply.checksum()) {
      if (reply.data().size() != request.size() ||
          compute_checksum(reply.data()) != reply.checksum()) {
        return make_error(ErrorCode::corruption, "the chunk at offset {} of {} arrived damaged",
                          request.offset(), local.path);
      }
      RETURN_IF_ERROR(local.file->write_at(request.offset(), reply.data()));
    }
    local.remaining_bytes -= request.size();
    if (local.remaining_bytes == 0) return std::exchange(local.file, nullptr)->sync();
    const bool is_sync_due = (request.offset() + request.size()) % window_bytes < request.size();
    return is_sync_due ? local.file->sync() : Status();
  }

 private:
  struct LocalFile {
    std::string path;
    // Open while its chunks are copied.
    std::unique_ptr<File> file;
    std::uint64_t reusable_bytes = 0;
    std::uint64_t remaining_bytes = 0;
  };

  FileSystem& file_system_;
  std::string directory_;
  std::vector<LocalFile> files_;
};

CheckpointCopy::CheckpointCopy(Runtime& runtime, const Options& options, rpc::Client& client,
                               rpc::Peer source, std::string directory, storage::IoBudget& budget,
                               StagedIndexSource get_staged_index,
                               std::function<bool()> is_source_primary)
    : runtime_(runtime),
      options_(options),
      client_(client),
      source_(std::move(source)),
      destination_(std::make_shared<Destination>(runtime.get_file_system(), std::move(directory))),
      budget_(budget),
      get_staged_index_(std::move(get_staged_index)),
      is_source_primary_(std::move(is_source_primary)),
      checkpoint_id_(runtime.generate_random()),
      progress_time_(runtime.get_monotonic_time()),
      update_time_(progress_time_),
      chunk_ended_(runtime),
      transferred_bytes_(
          runtime.get_metrics().get_counter("waybill_rebuild_transferred_bytes_total",
                                            "Checkpoint bytes received from other members")),
      tasks_(runtime) {
  tasks_.spawn(run_updates());
}

bool CheckpointCopy::has_source_failed() const {
  const MonotonicTime now = runtime_.get_monotonic_time();
  const Duration silence = now - std::max(progress_time_, update_time_);
  return now >= progress_time_ + max_stall_timeouts * options_.checkpoint_timeout ||
         (silence >= max_silent_intervals * get_update_interval(options_) && !is_source_primary_());
}

template <typename Request, typename Reply>
Task<Result<Reply>> CheckpointCopy::call_source(rpc::Method<Request, Reply> method,
                                                const Request& request) {
  while (true) {
    Reply reply;
    rpc::Client::PendingCall call(runtime_, reply);
    client_.start_call(call, method, source_, request, no_deadline);
    while (!call.is_finished && !has_source_failed()) {
      const MonotonicTime deadline = runtime_.get_deadline_after(get_update_interval(options_));
      if (!co_await call.finished.wait(deadline)) call.verify_delivery();
    }
    Status status = call.take_status();
    if (status.ok()) {
      progress_time_ = runtime_.get_monotonic_time();
      co_return reply;
    }
    // A refused connection means that the source has lost the checkpoint with its process.
    if (status.error().code != ErrorCode::unavailable || !status.error().outcome_unknown) {
      co_return std::move(status).error();
    }
    co_await sleep_for(runtime_, options_.get_heartbeat_interval());
  }
}

Task<Result<LogPosition>> CheckpointCopy::request_checkpoint(const std::string& member_name,
                                                             LogIndex minimum_index,
                                                             bool accepts_diverged_source) {
  CheckpointRequest request;
  request.set_accepts_diverged_source(accepts_diverged_source);
  request.set_member_name(member_name);
  request.set_minimum_index(minimum_index);
  request.set_checkpoint_id(checkpoint_id_);
  CO_ASSIGN_OR_RETURN(manifest_, co_await call_source(create_checkpoint_method, request));
  if (manifest_.index() < minimum_index) {
    co_return make_error(ErrorCode::protocol_error, "checkpoint index={} is below minimum_index={}",
                         manifest_.index(), minimum_index);
  }
  for (const CheckpointFile& file : manifest_.files()) {
    if (file.name().empty() || file.name().starts_with('.') ||
        file.name().find('/') != std::string::npos) {
      co_return make_error(ErrorCode::protocol_error, "invalid checkpoint file name '{}'",
                           file.name());
    }
    total_bytes_ += file.size();
  }
  co_return LogPosition{manifest_.index(), Term{manifest_.term()}, HybridTime{manifest_.time()}};
}

Task<Status> CheckpointCopy::copy_files(FileVerifier verify_file) {
  CO_RETURN_IF_ERROR(co_await run_in_background(runtime_, ThreadPool::bulk,
                                                [destination = destination_, manifest = manifest_] {
                                                  return destination->prepare_directory(manifest);
                                                }));
  std::vector<Task<Status>> workers;
  for (std::uint64_t bytes = 0; bytes < std::min(window_bytes, total_bytes_ + 1);
       bytes += options_.rebuild_chunk_bytes) {
    workers.push_back(run_worker());
  }
  workers.push_back(verify_files(verify_file));
  const std::vector<Status> results = co_await when_all(runtime_, std::move(workers));
  for (const Status& result : results) CO_RETURN_IF_ERROR(result);
  needs_files_ = false;
  // The next update repeats a lost one.
  std::ignore = co_await send_update();
  co_return Status();
}

Task<> CheckpointCopy::wait_until_unpinned() {
  while (true) {
    const Result<CheckpointUpdateReply> reply = co_await send_update();
    if (!reply.ok() || !reply->is_pinned()) co_return;
    co_await sleep_for(runtime_, options_.get_heartbeat_interval());
  }
}

Task<> CheckpointCopy::release_checkpoint(bool was_damaged) {
  tasks_.cancel_all();
  needs_files_ = false;
  is_released_ = true;
  // A lost request only delays the deletion until checkpoint_timeout.
  std::ignore = co_await send_update(was_damaged);
}

// An update that times out also makes the client test, and if need be replace, the connection.
Task<> CheckpointCopy::run_updates() {
  while (true) {
    co_await sleep_for(runtime_, get_update_interval(options_));
    if ((co_await send_update()).ok()) update_time_ = runtime_.get_monotonic_time();
  }
}

Task<Result<CheckpointUpdateReply>> CheckpointCopy::send_update(bool was_damaged) {
  CheckpointUpdate request;
  request.set_checkpoint_id(checkpoint_id_);
  request.set_needs_files(needs_files_);
  request.set_was_damaged(was_damaged);
  request.set_copied_file_count(count_copied_files());
  const std::optional<LogIndex> staged_index = get_staged_index_();
  if (staged_index && !is_released_) request.set_staged_index(*staged_index);
  const MonotonicTime deadline = runtime_.get_deadline_after(get_update_interval(options_));
  co_return co_await client_.call(update_checkpoint_method, source_, request, deadline);
}

int CheckpointCopy::count_copied_files() const {
  return pending_file_indexes_.empty() ? next_file_index_ : *pending_file_indexes_.begin();
}

// A file may refer to a later one, so a failure counts only once all have been copied.
Task<Status> CheckpointCopy::verify_files(const FileVerifier& verify_file) {
  std::vector<std::string> failed_names;
  for (int index = 0; index < manifest_.files_size(); ++index) {
    while (!has_failed_ && count_copied_files() <= index) co_await chunk_ended_.wait();
    if (has_failed_) co_return Status();
    const std::string& name = manifest_.files(index).name();
    if (!(co_await verify_file(name)).ok()) failed_names.push_back(name);
  }
  for (const std::string& name : failed_names) CO_RETURN_IF_ERROR(co_await verify_file(name));
  co_return Status();
}

Task<Status> CheckpointCopy::run_worker() {
  while (next_file_index_ < manifest_.files_size()) {
    const std::uint64_t file_size = manifest_.files(next_file_index_).size();
    if (next_offset_ == file_size) {
      ++next_file_index_;
      next_offset_ = 0;
      chunk_ended_.notify_all();
      continue;
    }
    ChunkRequest request;
    request.set_checkpoint_id(checkpoint_id_);
    request.set_file_index(next_file_index_);
    request.set_offset(next_offset_);
    request.set_size(std::min(options_.rebuild_chunk_bytes, file_size - next_offset_));
    next_offset_ += request.size();
    const auto pending = pending_file_indexes_.insert(next_file_index_);
    Status copied = co_await copy_chunk(std::move(request));
    chunk_ended_.notify_all();
    if (!copied.ok()) {
      has_failed_ = true;
      // Stops the other workers.
      next_file_index_ = manifest_.files_size();
      co_return copied;
    }
    pending_file_indexes_.erase(pending);
  }
  co_return Status();
}

Task<Status> CheckpointCopy::copy_chunk(ChunkRequest request) {
  co_await budget_.acquire_bytes(storage::IoConsumer::checkpoint, request.size());
  CO_ASSIGN_OR_RETURN(
      request,
      co_await run_in_background(runtime_, ThreadPool::bulk, [destination = destination_, request] {
        return destination->add_local_checksum(request);
      }));
  CO_ASSIGN_OR_RETURN(ChunkReply reply, co_await call_source(read_chunk_method, request));
  if (reply.data().empty()) WAYBILL_PROBE(runtime_, "rebuild_chunk_reused");
  transferred_bytes_.increment(reply.data().size());
  CO_RETURN_IF_ERROR(co_await run_in_background(
      runtime_, ThreadPool::bulk, [destination = destination_, request, reply = std::move(reply)] {
        return destination->store_chunk(request, reply);
      }));
  copied_bytes_ += request.size();
  co_return Status();
}

}  // namespace waybill::replication
