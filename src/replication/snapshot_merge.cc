#include "replication/snapshot_merge.h"

#include <algorithm>

#include "replication/methods.h"

namespace waybill::replication {
namespace {

// In checkpoint timeouts. A scan waits for its source's I/O budget, and a hold outlasts the scans
// of all sources and the write of a batch.
constexpr int scan_timeouts = 3;
constexpr int hold_timeouts = 30;
constexpr std::uint64_t max_batch_bytes = 32 * mebibyte;

}  // namespace

Task<Result<LogPosition>> SnapshotMerge::stage_state() {
  CO_RETURN_IF_ERROR(co_await choose_time());
  sources_ = co_await hold_snapshots(hold_timeouts * context_.options.checkpoint_timeout);
  Status status = make_error(ErrorCode::unavailable,
                             "{} peers hold a snapshot, expected at least 2", sources_.size());
  if (sources_.size() >= 2) status = co_await copy_entries();
  // A hold that this fails to end expires.
  co_await hold_snapshots(Duration::zero());
  CO_RETURN_IF_ERROR(status);
  co_return position_.value();
}

// No member may have applied a later entry when it gets the hold, so the time is in the next
// second.
Task<Status> SnapshotMerge::choose_time() {
  const Empty request;
  for (const rpc::Peer& source : sources_) {
    const Result<LogTimeReply> reply = co_await client_.call(
        get_log_time_method, source, request,
        context_.runtime.get_deadline_after(context_.options.checkpoint_timeout));
    if (!reply.ok()) continue;
    time_ = make_hybrid_time(WallTime((get_seconds(HybridTime{reply->time()}) + 1) * 1s));
    co_return Status();
  }
  co_return make_error(ErrorCode::unavailable, "none of {} peers is primary", sources_.size());
}

Task<std::vector<rpc::Peer>> SnapshotMerge::hold_snapshots(Duration duration) {
  HoldSnapshotRequest request;
  request.set_time(to_underlying(time_));
  request.set_duration_ms(to_milliseconds(duration));
  renewal_time_ = context_.runtime.get_deadline_after(context_.options.checkpoint_timeout);
  std::vector<Task<Result<Empty>>> calls;
  calls.reserve(sources_.size());
  for (const rpc::Peer& source : sources_) {
    calls.push_back(client_.call(hold_snapshot_method, source, request, renewal_time_));
  }
  const auto replies = co_await when_all(context_.runtime, std::move(calls));
  std::vector<rpc::Peer> holders;
  for (std::size_t index = 0; index < replies.size(); ++index) {
    if (replies[index].ok()) holders.push_back(sources_[index]);
  }
  co_return holders;
}

Task<Status> SnapshotMerge::copy_entries() {
  storage::Store& store = context_.store;
  const std::uint64_t limit_bytes = std::min(store.get_staged_batch_bytes(), max_batch_bytes);
  const auto charge = store.charge_memory(limit_bytes);
  CO_RETURN_IF_ERROR(co_await store.remove_staged_files());
  std::optional<std::string> begin = "";
  while (begin) {
    std::vector<storage::KeyValue> entries;
    for (std::uint64_t batch_bytes = 0; begin && batch_bytes < limit_bytes;) {
      CO_ASSIGN_OR_RETURN(ScanSnapshotReply reply, co_await scan_any_source(*begin));
      CO_RETURN_IF_ERROR(check_position(reply));
      for (int index = 0; index < reply.keys_size(); ++index) {
        batch_bytes +=
            sizeof(storage::KeyValue) + reply.keys(index).size() + reply.values(index).size();
        entries.push_back(
            {std::move(*reply.mutable_keys(index)), std::move(*reply.mutable_values(index))});
      }
      begin = reply.has_resume_key() ? std::optional(reply.resume_key()) : std::nullopt;
    }
    CO_RETURN_IF_ERROR(co_await store.add_staged_entries(std::move(entries),
                                                         to_applied_position(position_.value())));
  }
  co_return co_await store.finish_staged_entries();
}

// A follower refuses until it has applied an entry after time_, which the primary's scan appends.
Task<Result<ScanSnapshotReply>> SnapshotMerge::scan_any_source(std::string begin) {
  Runtime& runtime = context_.runtime;
  const Duration timeout = context_.options.checkpoint_timeout;
  ScanSnapshotRequest request;
  request.set_time(to_underlying(time_));
  request.set_begin(std::move(begin));
  const MonotonicTime deadline = runtime.get_deadline_after(timeout);
  std::size_t damaged_count = 0;
  for (std::size_t attempt_count = 1;; ++attempt_count, ++failure_count_) {
    if (runtime.get_monotonic_time() >= renewal_time_)
      co_await hold_snapshots(hold_timeouts * timeout);
    Result<ScanSnapshotReply> reply =
        co_await client_.call(scan_snapshot_method, sources_[failure_count_ % sources_.size()],
                              request, runtime.get_deadline_after(scan_timeouts * timeout));
    if (reply.ok()) co_return reply;
    damaged_count = reply.error().code == ErrorCode::corruption ? damaged_count + 1 : 0;
    if (damaged_count == sources_.size()) co_return reply;
    if (attempt_count % sources_.size() != 0) continue;
    if (runtime.get_monotonic_time() >= deadline) co_return reply;
    co_await sleep_for(runtime, context_.options.get_heartbeat_interval());
  }
}

Status SnapshotMerge::check_position(const ScanSnapshotReply& reply) {
  const LogPosition position{reply.applied_index(), Term{reply.applied_term()},
                             HybridTime{reply.applied_time()}};
  if (position.index == 0 || reply.keys_size() != reply.values_size()) {
    return make_error(
        ErrorCode::protocol_error,
        "a peer's snapshot has applied_index={}, {} keys and {} values; upgrade every member",
        position.index, reply.keys_size(), reply.values_size());
  }
  if (!position_) position_ = position;
  if (to_applied_position(position) == to_applied_position(*position_)) return {};
  return make_error(ErrorCode::protocol_error,
                    "the snapshots of time {} have the indexes {} and {}", time_, position_->index,
                    position.index);
}

}  // namespace waybill::replication
