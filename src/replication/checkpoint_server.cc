#include "replication/checkpoint_server.h"

#include <algorithm>
#include <limits>

#include "replication/membership.h"
#include "runtime/executor.h"

namespace waybill::replication {
namespace {

constexpr std::size_t max_session_count = 2 * max_member_count;
constexpr std::uint64_t max_chunk_bytes = 16 * mebibyte;

Error describe_missing_checkpoint(std::uint64_t checkpoint_id) {
  return make_error(ErrorCode::not_found, "checkpoint {:x} has expired", checkpoint_id);
}

CheckpointManifest make_manifest(const storage::Checkpoint& checkpoint) {
  CheckpointManifest manifest;
  manifest.set_index(checkpoint.position.index);
  manifest.set_term(checkpoint.position.term);
  manifest.set_time(to_underlying(checkpoint.position.time));
  for (const storage::EngineFile& file : checkpoint.files) {
    CheckpointFile& listed = *manifest.add_files();
    listed.set_name(file.name);
    listed.set_size(file.size);
  }
  return manifest;
}

Result<ChunkReply> read_file_chunk(FileSystem& file_system, const std::string& path,
                                   const ChunkRequest& request) {
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(path, OpenMode::read_only));
  ASSIGN_OR_RETURN(std::string data, file->read_at(request.offset(), request.size()));
  ChunkReply reply;
  reply.set_checksum(compute_checksum(data));
  if (!request.has_local_checksum() || request.local_checksum() != reply.checksum()) {
    reply.set_data(std::move(data));
  }
  return reply;
}

}  // namespace

CheckpointServer::CheckpointServer(MemberContext& context, const LogSet& logs)
    : context_(context), logs_(logs), sessions_changed_(context.runtime), tasks_(context.runtime) {
  context.store.get_io_budget().watch_latency(get_sync_histogram(context.runtime));
}

Task<Result<CheckpointManifest>> CheckpointServer::create_checkpoint(
    const CheckpointRequest& request) {
  const std::uint64_t checkpoint_id = request.checkpoint_id();
  if (!sessions_.contains(checkpoint_id)) {
    if (!context_.is_started || context_.is_rebuilding ||
        context_.applied_position.index < request.minimum_index()) {
      co_return make_error(ErrorCode::recovering,
                           "{} is starting or rebuilding, or has not applied minimum_index={}",
                           context_.name, request.minimum_index());
    }
    for (const auto& [id, session] : sessions_) {
      if (session.member_name == request.member_name()) end_session(id);
    }
    if (sessions_.size() >= max_session_count) {
      co_return make_error(ErrorCode::overloaded, "{} checkpoints exist", sessions_.size());
    }
    sessions_.emplace(checkpoint_id, Session{request.member_name(), std::nullopt,
                                             context_.applied_position.index});
    tasks_.spawn(run_session(checkpoint_id));
  }
  while (true) {
    const auto found = sessions_.find(checkpoint_id);
    if (found == sessions_.end()) co_return describe_missing_checkpoint(checkpoint_id);
    const auto& checkpoint = found->second.checkpoint;
    if (checkpoint && !checkpoint->ok()) co_return checkpoint->error();
    if (checkpoint) co_return make_manifest(**checkpoint);
    co_await sessions_changed_.wait();
  }
}

Task<Result<ChunkReply>> CheckpointServer::read_chunk(const ChunkRequest& request) {
  const auto found = sessions_.find(request.checkpoint_id());
  if (found == sessions_.end() || !found->second.needs_files || !found->second.checkpoint ||
      !found->second.checkpoint->ok() || request.file_index() < found->second.copied_file_count) {
    co_return describe_missing_checkpoint(request.checkpoint_id());
  }
  found->second.last_use_time = context_.runtime.get_monotonic_time();
  const storage::Checkpoint& checkpoint = **found->second.checkpoint;
  if (request.file_index() >= checkpoint.files.size() || request.size() > max_chunk_bytes) {
    co_return make_error(ErrorCode::bad_value, "invalid chunk: file_index={} size={}",
                         request.file_index(), request.size());
  }
  const std::string path = checkpoint.directory + "/" + checkpoint.files[request.file_index()].name;
  co_await context_.store.get_io_budget().acquire_bytes(storage::IoConsumer::checkpoint,
                                                        request.size());
  Result<ChunkReply> reply =
      co_await run_in_background(context_.runtime, ThreadPool::bulk,
                                 [&file_system = context_.runtime.get_file_system(), path,
                                  request] { return read_file_chunk(file_system, path, request); });
  if (!reply.ok() && reply.error().code == ErrorCode::io_error) context_.store.request_scrub();
  co_return reply;
}

CheckpointUpdateReply CheckpointServer::update_checkpoint(const CheckpointUpdate& request) {
  if (request.was_damaged()) context_.store.request_scrub();
  CheckpointUpdateReply reply;
  const auto found = sessions_.find(request.checkpoint_id());
  if (found == sessions_.end()) return reply;
  Session& session = found->second;
  session.last_use_time = context_.runtime.get_monotonic_time();
  session.needs_files &= request.needs_files();
  session.copied_file_count =
      std::max<std::size_t>(session.copied_file_count, request.copied_file_count());
  if (session.pinned_index && request.has_staged_index()) {
    const LogIndex index = std::max(*session.pinned_index, request.staged_index());
    session.pinned_index = index;
    // Half of what stays complete for followers leaves the requester time for its install.
    const Log& log = *logs_.get_active_log();
    reply.set_is_pinned(log.get_file_bytes_after(index) > log.get_window_bytes() / 4);
  } else {
    session.pinned_index.reset();
  }
  sessions_changed_.notify_all();
  return reply;
}

void CheckpointServer::end_session(std::uint64_t checkpoint_id) {
  Session& session = sessions_.at(checkpoint_id);
  session.needs_files = false;
  session.pinned_index.reset();
  sessions_changed_.notify_all();
}

LogIndex CheckpointServer::get_pinned_index() const {
  LogIndex index = std::numeric_limits<LogIndex>::max();
  for (const auto& [id, session] : sessions_) {
    if (session.pinned_index && is_affordable(*session.pinned_index)) {
      index = std::min(index, *session.pinned_index);
    }
  }
  return index;
}

// A member that has stopped pulling must not fill this disk. Beyond the size of the store, a new
// copy is also less work than the entries.
bool CheckpointServer::is_affordable(LogIndex pinned_index) const {
  const std::uint64_t limit_bytes =
      std::max(context_.store.get_file_bytes(), Options().log_window_bytes);
  return context_.store.check_free_space().ok() &&
         logs_.get_active_log()->get_file_bytes_after(pinned_index) <=
             context_.options.log_window_bytes + limit_bytes;
}

Task<bool> CheckpointServer::wait_for_change(const Session& session) {
  const Duration timeout = context_.options.checkpoint_timeout;
  co_await sessions_changed_.wait(session.last_use_time + timeout);
  co_return context_.runtime.get_monotonic_time() < session.last_use_time + timeout;
}

// A file that a compaction has replaced occupies the disk until the checkpoint releases it.
Task<Status> CheckpointServer::remove_files_after_use(Session& session) {
  const storage::Checkpoint& checkpoint = **session.checkpoint;
  for (std::size_t index = 0; index < checkpoint.files.size(); ++index) {
    while (session.needs_files && index >= session.copied_file_count) {
      if (!co_await wait_for_change(session)) session.needs_files = false;
    }
    // remove_checkpoint repeats a failed removal.
    std::ignore = co_await context_.store.remove_checkpoint_file(checkpoint, index);
  }
  session.needs_files = false;
  co_return co_await context_.store.remove_checkpoint(checkpoint);
}

Task<> CheckpointServer::run_session(std::uint64_t checkpoint_id) {
  Runtime& runtime = context_.runtime;
  Session& session = sessions_.at(checkpoint_id);
  session.checkpoint = co_await context_.store.create_checkpoint();
  session.last_use_time = runtime.get_monotonic_time();
  sessions_changed_.notify_all();
  if (!session.checkpoint->ok()) {
    session.pinned_index.reset();
    // An open file stays readable without its name, so no read reports that it is missing.
    const ErrorCode code = session.checkpoint->error().code;
    if ((code == ErrorCode::not_found || code == ErrorCode::corruption) &&
        context_.store.find_damage() == nullptr) {
      context_.store.request_scrub();
    }
  } else {
    const Status removed = co_await remove_files_after_use(session);
    if (!removed.ok()) {
      WAYBILL_LOG(runtime, warning, "checkpoint_removal_failed", "{}", removed.error().message);
    }
  }
  // A failed creation keeps needs_files, so that the member can fetch the error.
  while (session.needs_files || session.pinned_index) {
    if (!co_await wait_for_change(session)) break;
  }
  sessions_.erase(checkpoint_id);
}

}  // namespace waybill::replication
