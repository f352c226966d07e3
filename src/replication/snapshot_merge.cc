#include "replication/snapshot_merge.h"

#include <algorithm>

#include "replication/methods.h"

namespace waybill::replication {
namespace {

// In checkpoint timeouts. A scan waits for its source's I/O budget. A hold is renewed after one,
// and that call may take another.
constexpr int scan_timeouts = 3;
constexpr int hold_timeouts = 4;
constexpr std::uint64_t max_batch_bytes = 32 * mebibyte;

Task<Result<EntryPointer>> read_entry(std::shared_ptr<Log> log, LogIndex index) {
  CO_ASSIGN_OR_RETURN(const auto entries, co_await log->read_entries(index, index, 1));
  co_return entries.front();
}

}  // namespace

Task<Result<LogPosition>> SnapshotMerge::stage_state() {
  co_await choose_holds();
  holds_ = co_await send_holds(hold_timeouts * context_.options.checkpoint_timeout);
  TaskGroup renewal(context_.runtime);
  renewal.spawn(renew_holds());
  Status status = co_await find_sources();
  if (status.ok()) status = co_await copy_entries();
  renewal.cancel_all();
  // A hold that this fails to end expires.
  co_await send_holds(Duration::zero());
  CO_RETURN_IF_ERROR(status);
  co_return position_;
}

// A peer that applies no entries offers the state that it has.
Task<> SnapshotMerge::choose_holds() {
  const std::optional<HybridTime> future_time = co_await find_future_time();
  for (const auto& [peer, status] : peers_) {
    const bool is_applying = future_time && !status.is_halted();
    holds_.push_back({peer, is_applying ? *future_time : HybridTime{status.applied_time()}});
  }
}

// No member may have applied a later entry when it gets the hold, so the time is in the next
// second. Returns nullopt if no peer is primary.
Task<std::optional<HybridTime>> SnapshotMerge::find_future_time() {
  const Empty request;
  for (const DamagedPeer& damaged : peers_) {
    const Result<LogTimeReply> reply = co_await client_.call(
        get_log_time_method, damaged.peer, request,
        context_.runtime.get_deadline_after(context_.options.checkpoint_timeout));
    if (!reply.ok()) continue;
    co_return make_hybrid_time(WallTime((get_seconds(HybridTime{reply->time()}) + 1) * 1s));
  }
  co_return std::nullopt;
}

Task<std::vector<SnapshotMerge::Hold>> SnapshotMerge::send_holds(Duration duration) {
  const MonotonicTime deadline =
      context_.runtime.get_deadline_after(context_.options.checkpoint_timeout);
  std::vector<HoldSnapshotRequest> requests(holds_.size());
  std::vector<Task<Result<Empty>>> calls;
  for (std::size_t index = 0; index < holds_.size(); ++index) {
    HoldSnapshotRequest& request = requests[index];
    request.set_time(to_underlying(holds_[index].time));
    request.set_duration_ms(to_milliseconds(duration));
    request.set_member_name(context_.name);
    calls.push_back(client_.call(hold_snapshot_method, holds_[index].peer, request, deadline));
  }
  const auto replies = co_await when_all(context_.runtime, std::move(calls));
  std::vector<Hold> accepted;
  for (std::size_t index = 0; index < replies.size(); ++index) {
    if (replies[index].ok()) accepted.push_back(holds_[index]);
  }
  co_return accepted;
}

Task<> SnapshotMerge::renew_holds() {
  while (true) {
    co_await sleep_for(context_.runtime, context_.options.checkpoint_timeout);
    co_await send_holds(hold_timeouts * context_.options.checkpoint_timeout);
  }
}

Task<Status> SnapshotMerge::find_sources() {
  std::vector<Task<Result<LogPosition>>> calls;
  calls.reserve(holds_.size());
  for (const Hold& hold : holds_) calls.push_back(wait_for_position(hold));
  const auto positions = co_await when_all(context_.runtime, std::move(calls));
  for (std::size_t index = 0; index < holds_.size(); ++index) {
    if (positions[index].ok()) sources_.push_back({holds_[index], *positions[index]});
  }
  if (can_read_own_store(context_)) sources_.push_back({std::nullopt, context_.applied_position});
  if (sources_.size() < 2) {
    co_return make_error(ErrorCode::unavailable, "{} members offer a snapshot, expected at least 2",
                         sources_.size());
  }
  std::ranges::stable_sort(sources_, std::greater(),
                           [](const Source& source) { return source.position.index; });
  position_ = sources_.front().position;
  co_return Status();
}

// A follower refuses until it has applied an entry after the time, which the primary's scan
// appends.
Task<Result<LogPosition>> SnapshotMerge::wait_for_position(const Hold& hold) {
  Runtime& runtime = context_.runtime;
  const MonotonicTime deadline = runtime.get_deadline_after(context_.options.checkpoint_timeout);
  const storage::KeyRange empty_range{"a", "a"};
  while (true) {
    const Result<ScanSnapshotReply> reply = co_await scan_peer(hold, empty_range);
    if (reply.ok() && reply->applied_index() == 0) co_return Error{ErrorCode::protocol_error};
    if (reply.ok()) {
      co_return LogPosition{reply->applied_index(), Term{reply->applied_term()},
                            HybridTime{reply->applied_time()}};
    }
    if (runtime.get_monotonic_time() >= deadline) co_return reply.error();
    co_await sleep_for(runtime, context_.options.get_heartbeat_interval());
  }
}

std::uint64_t SnapshotMerge::get_batch_bytes() const {
  return std::min(context_.store.get_staged_batch_bytes(), max_batch_bytes);
}

Task<Status> SnapshotMerge::copy_entries() {
  storage::Store& store = context_.store;
  // A batch, and the RangeReplay whose result completes it.
  const auto charge = store.charge_memory(2 * get_batch_bytes());
  CO_RETURN_IF_ERROR(co_await store.remove_staged_files());
  std::optional<std::string> begin = "";
  while (begin) {
    std::vector<storage::KeyValue> entries;
    for (std::uint64_t batch_bytes = 0; begin && batch_bytes < get_batch_bytes();) {
      CO_ASSIGN_OR_RETURN(Chunk chunk, co_await read_any_source(*begin));
      for (storage::KeyValue& entry : chunk.entries) {
        batch_bytes += sizeof(storage::KeyValue) + entry.key.size() + entry.value.size();
        entries.push_back(std::move(entry));
      }
      begin = std::move(chunk.resume_key);
    }
    CO_RETURN_IF_ERROR(
        co_await store.add_staged_entries(std::move(entries), to_applied_position(position_)));
  }
  co_return co_await store.finish_staged_entries();
}

Task<Result<SnapshotMerge::Chunk>> SnapshotMerge::read_any_source(std::string begin) {
  Runtime& runtime = context_.runtime;
  const MonotonicTime deadline = runtime.get_deadline_after(context_.options.checkpoint_timeout);
  while (true) {
    // The sources before this index are damaged at `begin`.
    std::size_t damaged_count = 0;
    Status failure;
    for (std::size_t attempt_count = 0; attempt_count < sources_.size(); ++attempt_count) {
      const auto source = sources_.begin() + std::ptrdiff_t(damaged_count);
      Result<Chunk> chunk = co_await read_and_replay(*source, begin);
      if (chunk.ok()) co_return chunk;
      failure = std::move(chunk).error();
      if (failure.error().code == ErrorCode::corruption) {
        ++damaged_count;
      } else {
        // A source that does not answer would otherwise delay every chunk.
        std::rotate(source, source + 1, sources_.end());
      }
    }
    if (damaged_count == sources_.size() || runtime.get_monotonic_time() >= deadline) {
      co_return failure.error();
    }
    co_await sleep_for(runtime, context_.options.get_heartbeat_interval());
  }
}

Task<Result<SnapshotMerge::Chunk>> SnapshotMerge::read_and_replay(Source source,
                                                                  std::string begin) {
  CO_ASSIGN_OR_RETURN(Chunk chunk, co_await read_chunk(source, begin));
  if (to_applied_position(source.position) == to_applied_position(position_)) co_return chunk;
  // Each replay reads the log again, so its range is as large as memory allows.
  for (std::uint64_t count = 1; chunk.resume_key && count < get_batch_bytes() / mebibyte; ++count) {
    Result<Chunk> next = co_await read_chunk(source, *chunk.resume_key);
    if (!next.ok()) break;
    std::ranges::move(next->entries, std::back_inserter(chunk.entries));
    chunk.resume_key = std::move(next->resume_key);
  }
  RangeReplay replay({std::move(begin), chunk.resume_key.value_or("")}, std::move(chunk.entries),
                     get_batch_bytes(),
                     [this](LogIndex index) { return read_entry(logs_.get_active_log(), index); });
  CO_RETURN_IF_ERROR(co_await applier_.replay_entries(source.position, position_, replay));
  const std::string& end = replay.get_range().end;
  co_return Chunk{replay.take_entries(), end.empty() ? std::nullopt : std::optional(end)};
}

Task<Result<SnapshotMerge::Chunk>> SnapshotMerge::read_chunk(const Source& source,
                                                             std::string begin) {
  storage::KeyRange range{std::move(begin), ""};
  Chunk chunk;
  if (!source.hold) {
    storage::Store& store = context_.store;
    CO_ASSIGN_OR_RETURN(storage::ScanResult result,
                        co_await scan_until_damage(store, store.get_snapshot(), std::move(range)));
    chunk.entries = std::move(result.entries);
    if (!result.is_complete) chunk.resume_key = std::move(result.remaining_range.begin);
    co_return chunk;
  }
  CO_ASSIGN_OR_RETURN(ScanSnapshotReply reply, co_await scan_peer(*source.hold, std::move(range)));
  if (reply.applied_index() != source.position.index || reply.keys_size() != reply.values_size()) {
    co_return make_error(ErrorCode::protocol_error,
                         "{} sent {} keys and {} values of index {}, expected index {}",
                         source.hold->peer.name, reply.keys_size(), reply.values_size(),
                         reply.applied_index(), source.position.index);
  }
  for (int index = 0; index < reply.keys_size(); ++index) {
    chunk.entries.push_back(
        {std::move(*reply.mutable_keys(index)), std::move(*reply.mutable_values(index))});
  }
  if (reply.has_resume_key()) chunk.resume_key = reply.resume_key();
  co_return chunk;
}

Task<Result<ScanSnapshotReply>> SnapshotMerge::scan_peer(const Hold& hold,
                                                         storage::KeyRange range) {
  ScanSnapshotRequest request;
  request.set_time(to_underlying(hold.time));
  request.set_begin(std::move(range.begin));
  request.set_end(std::move(range.end));
  co_return co_await client_.call(
      scan_snapshot_method, hold.peer, request,
      context_.runtime.get_deadline_after(scan_timeouts * context_.options.checkpoint_timeout));
}

}  // namespace waybill::replication
