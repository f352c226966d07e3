#include "replication/checkpoint_copy.h"

#include <algorithm>
#include <set>

#include "runtime/executor.h"

namespace waybill::replication {
namespace {

constexpr int worker_count = 4;
constexpr int max_chunk_attempts = 4;
// Creating a checkpoint flushes the Store, which can take many attempts' timeouts.
constexpr int max_creation_attempts = 60;
// Bounds the dirty pages that a later sync, of the log too, may have to wait for.
constexpr std::uint64_t sync_interval_bytes = 8 * mebibyte;

bool is_transient(const Error& error) {
  return error.code == ErrorCode::timeout || error.code == ErrorCode::unavailable;
}

Duration get_call_timeout(const Options& options) { return options.checkpoint_timeout / 5; }

}  // namespace

CheckpointCopy::CheckpointCopy(Runtime& runtime, const Options& options, rpc::Client& client,
                               rpc::Peer source, std::string directory)
    : runtime_(runtime),
      options_(options),
      client_(client),
      source_(std::move(source)),
      directory_(std::move(directory)),
      checkpoint_id_(runtime.generate_random()),
      rate_limiter_(runtime, options.rebuild_bytes_per_second),
      transferred_bytes_(
          runtime.get_metrics().get_counter("waybill_rebuild_transferred_bytes_total",
                                            "Checkpoint bytes received from other members")) {}

Task<Result<LogPosition>> CheckpointCopy::request_checkpoint(const std::string& member_name,
                                                             LogIndex minimum_index) {
  CheckpointRequest request;
  request.set_member_name(member_name);
  request.set_minimum_index(minimum_index);
  request.set_checkpoint_id(checkpoint_id_);
  for (int attempt = 1;; ++attempt) {
    const MonotonicTime deadline = runtime_.get_deadline_after(get_call_timeout(options_));
    Result<CheckpointManifest> manifest =
        co_await client_.call(create_checkpoint_method, source_, request, deadline);
    if (manifest.ok()) {
      manifest_ = *std::move(manifest);
      break;
    }
    if (manifest.error().code != ErrorCode::timeout || attempt == max_creation_attempts) {
      co_return std::move(manifest).error();
    }
  }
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

Task<Status> CheckpointCopy::copy_files() {
  CO_RETURN_IF_ERROR(
      co_await run_in_background(runtime_, Lane::bulk, [&] { return prepare_directory(); }));
  std::vector<Task<Status>> workers;
  workers.reserve(worker_count);
  for (int index = 0; index < worker_count; ++index) workers.push_back(run_worker());
  const std::vector<Status> results = co_await when_all(runtime_, std::move(workers));
  for (const Status& result : results) CO_RETURN_IF_ERROR(result);
  co_return Status();
}

Task<> CheckpointCopy::release_checkpoint(bool was_damaged) {
  CheckpointRequest request;
  request.set_was_damaged(was_damaged);
  request.set_checkpoint_id(checkpoint_id_);
  const MonotonicTime deadline = runtime_.get_deadline_after(options_.election_timeout);
  // A lost request only delays the deletion until checkpoint_timeout.
  std::ignore = co_await client_.call(release_checkpoint_method, source_, request, deadline);
}

// Creates every file of the manifest, keeps what may be reusable, and deletes all other files.
Status CheckpointCopy::prepare_directory() {
  FileSystem& file_system = runtime_.get_file_system();
  RETURN_IF_ERROR(file_system.create_directories(directory_));
  ASSIGN_OR_RETURN(const auto names, file_system.list_directory(directory_));
  std::set<std::string> unused_names(names.begin(), names.end());
  for (const CheckpointFile& listed : manifest_.files()) {
    unused_names.erase(listed.name());
    ASSIGN_OR_RETURN(const auto file,
                     file_system.open_file(directory_ + "/" + listed.name(), OpenMode::read_write));
    ASSIGN_OR_RETURN(const std::uint64_t size, file->get_size());
    if (size > listed.size()) RETURN_IF_ERROR(file->truncate(listed.size()));
    if (listed.size() == 0) RETURN_IF_ERROR(file->sync());
    files_.push_back({nullptr, std::min(size, listed.size()), listed.size()});
  }
  for (const std::string& name : unused_names) {
    RETURN_IF_ERROR(file_system.remove_path(directory_ + "/" + name));
  }
  return file_system.sync_directory(directory_);
}

Task<Status> CheckpointCopy::run_worker() {
  while (next_file_index_ < files_.size()) {
    const std::uint64_t file_size = manifest_.files(static_cast<int>(next_file_index_)).size();
    if (next_offset_ == file_size) {
      ++next_file_index_;
      next_offset_ = 0;
      continue;
    }
    ChunkRequest request;
    request.set_checkpoint_id(checkpoint_id_);
    request.set_file_index(next_file_index_);
    request.set_offset(next_offset_);
    request.set_size(std::min(options_.rebuild_chunk_bytes, file_size - next_offset_));
    next_offset_ += request.size();
    Status copied = co_await copy_chunk(std::move(request));
    if (!copied.ok()) {
      // Stops the other workers.
      next_file_index_ = files_.size();
      co_return copied;
    }
  }
  co_return Status();
}

// The background jobs run in order on one lane, and only they access `files_`.
Task<Status> CheckpointCopy::copy_chunk(ChunkRequest request) {
  LocalFile& local = files_[request.file_index()];
  const std::string path =
      directory_ + "/" + manifest_.files(static_cast<int>(request.file_index())).name();
  const std::uint64_t end_offset = request.offset() + request.size();
  FileSystem& file_system = runtime_.get_file_system();
  CO_RETURN_IF_ERROR(co_await run_in_background(runtime_, Lane::bulk, [&]() -> Status {
    if (!local.file) {
      ASSIGN_OR_RETURN(local.file, file_system.open_file(path, OpenMode::read_write));
    }
    if (end_offset > local.reusable_bytes) return {};
    ASSIGN_OR_RETURN(const std::string data, local.file->read_at(request.offset(), request.size()));
    request.set_local_checksum(compute_checksum(data));
    return {};
  }));

  CO_ASSIGN_OR_RETURN(const ChunkReply reply, co_await fetch_chunk(request));
  const bool is_reused =
      request.has_local_checksum() && request.local_checksum() == reply.checksum();
  if (is_reused) WAYBILL_PROBE(runtime_, "rebuild_chunk_reused");
  CO_RETURN_IF_ERROR(co_await run_in_background(runtime_, Lane::bulk, [&]() -> Status {
    if (!is_reused) {
      if (reply.data().size() != request.size() ||
          compute_checksum(reply.data()) != reply.checksum()) {
        return make_error(ErrorCode::corruption, "the chunk at offset {} of {} arrived damaged",
                          request.offset(), path);
      }
      RETURN_IF_ERROR(local.file->write_at(request.offset(), reply.data()));
    }
    local.remaining_bytes -= request.size();
    if (local.remaining_bytes == 0) return std::exchange(local.file, nullptr)->sync();
    return end_offset % sync_interval_bytes < request.size() ? local.file->sync() : Status();
  }));
  copied_bytes_ += request.size();
  transferred_bytes_.increment(reply.data().size());
  co_await rate_limiter_.wait_after_transfer(reply.data().size());
  co_return Status();
}

Task<Result<ChunkReply>> CheckpointCopy::fetch_chunk(const ChunkRequest& request) {
  for (int attempt = 1;; ++attempt) {
    const MonotonicTime deadline = runtime_.get_deadline_after(get_call_timeout(options_));
    Result<ChunkReply> reply = co_await client_.call(read_chunk_method, source_, request, deadline);
    if (reply.ok() || !is_transient(reply.error()) || attempt == max_chunk_attempts)
      co_return reply;
    co_await sleep_for(runtime_, options_.get_heartbeat_interval());
  }
}

}  // namespace waybill::replication
