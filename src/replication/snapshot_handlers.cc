#include "replication/snapshot_handlers.h"

#include "replication/methods.h"

namespace waybill::replication {
namespace {

constexpr Duration snapshot_timeout = 5s;

Task<Result<Empty>> serve_hold(SnapshotHolder& holder, Gauge& backup_seconds,
                               const HoldSnapshotRequest& request) {
  if (request.is_backed_up()) backup_seconds.set_value(get_seconds(HybridTime{request.time()}));
  CO_RETURN_IF_ERROR(holder.hold_snapshot(HybridTime{request.time()}, request.duration_ms() * 1ms,
                                          request.member_name()));
  co_return Empty();
}

Task<Result<storage::Snapshot>> wait_for_snapshot(LocalMember& member, HybridTime time) {
  Runtime& runtime = member.get_context().runtime;
  const SnapshotHolder& holder = member.get_applier().get_snapshot_holder();
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::optional<storage::Snapshot> snapshot,
                        holder.find_snapshot(time));
    if (snapshot) co_return *snapshot;
    const MonotonicTime deadline = runtime.get_deadline_after(snapshot_timeout);
    CO_RETURN_IF_ERROR(co_await member.catch_up(get_successor(time), deadline));
    if (member.get_context().applied_position.time <= time) {
      co_return make_error(ErrorCode::timeout, "the set has no disk space for an entry after {}",
                           to_underlying(time));
    }
  }
}

Task<Result<DigestReply>> serve_digest(LocalMember& member, const DigestRequest& request) {
  CO_ASSIGN_OR_RETURN(const storage::Snapshot snapshot,
                      co_await wait_for_snapshot(member, HybridTime{request.time()}));
  const storage::KeyRange all_keys;
  CO_ASSIGN_OR_RETURN(const std::uint64_t digest,
                      co_await member.get_context().store.compute_digest(snapshot, all_keys));
  DigestReply reply;
  reply.set_applied_index(snapshot.get_position().index);
  reply.set_digest(digest);
  co_return reply;
}

Task<Result<ScanSnapshotReply>> serve_scan(LocalMember& member,
                                           const ScanSnapshotRequest& request) {
  CO_ASSIGN_OR_RETURN(const storage::Snapshot snapshot,
                      co_await wait_for_snapshot(member, HybridTime{request.time()}));
  if (member.get_consensus().get_core().may_have_diverged()) {
    CO_RETURN_IF_ERROR(member.get_consensus().check_serving());
  }
  storage::Store& store = member.get_context().store;
  const storage::KeyRange range{request.begin(), request.end()};
  CO_ASSIGN_OR_RETURN(storage::ScanResult result,
                      co_await scan_until_damage(store, snapshot, range));
  ScanSnapshotReply reply;
  reply.set_applied_index(snapshot.get_position().index);
  reply.set_applied_term(snapshot.get_position().term);
  reply.set_applied_time(to_underlying(snapshot.get_position().time));
  std::uint64_t byte_count = 0;
  for (storage::KeyValue& entry : result.entries) {
    byte_count += entry.key.size() + entry.value.size();
    reply.add_keys(std::move(entry.key));
    reply.add_values(std::move(entry.value));
    co_await yield_if_needed(member.get_context().runtime);
  }
  co_await store.get_io_budget().acquire_bytes(storage::IoConsumer::backup, byte_count);
  if (!result.is_complete && !result.remaining_range.is_empty()) {
    reply.set_resume_key(std::move(result.remaining_range.begin));
  }
  co_return reply;
}

}  // namespace

void register_snapshot_handlers(rpc::Server& server, LocalMember& member) {
  SnapshotHolder& holder = member.get_applier().get_snapshot_holder();
  Gauge& backup_seconds = member.get_context().runtime.get_metrics().get_gauge(
      "waybill_last_backup_timestamp_seconds",
      "On a config member: the time of the last backup that completed since this process started");
  server.register_handler(hold_snapshot_method, [&holder, &backup_seconds](const auto& request) {
    return serve_hold(holder, backup_seconds, request);
  });
  server.register_handler(scan_snapshot_method,
                          [&member](const auto& request) { return serve_scan(member, request); });
  server.register_handler(compute_digest_method,
                          [&member](const auto& request) { return serve_digest(member, request); });
}

}  // namespace waybill::replication
