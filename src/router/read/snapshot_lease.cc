#include "router/read/snapshot_lease.h"

#include "messages/shard_methods.h"
#include "router/context.h"

namespace waybill::router {
namespace {

// A long scan replaces its snapshot at this age. That frees the member's memory, and keeps the log
// that a failover would need short. After an idle time, reading the log would delay the batch.
constexpr Duration renewal_interval = 5s;
constexpr Duration max_renewal_delay = 25s;
constexpr Duration release_timeout = 2s;
constexpr int max_failure_count = 2;

}  // namespace

Task<> SnapshotReleaser::send_release(rpc::Peer member, std::uint64_t id) {
  messages::ReleaseSnapshotRequest request;
  request.set_snapshot_id(id);
  [[maybe_unused]] const Result<messages::Acknowledgement> reply =
      co_await client_.call(messages::shard_methods::release_snapshot, member, request,
                            runtime_.get_deadline_after(release_timeout));
}

std::unique_ptr<SnapshotLease> SnapshotLease::create(Context& context, ShardId shard,
                                                     const messages::ScanReply& reply) {
  if (reply.snapshot_id() == 0) return nullptr;
  const replication::ReplicaSet& set =
      context.services.shards.find_shard(shard)->client->get_replica_set();
  const auto member =
      std::ranges::find(set.members(), reply.snapshot_member(), &replication::Member::name);
  if (member == set.members().end()) return nullptr;
  return std::make_unique<SnapshotLease>(
      context, shard, rpc::Peer{member->name(), member->address(), set.id()}, reply.snapshot_id());
}

SnapshotLease::SnapshotLease(Context& context, ShardId shard, rpc::Peer member, std::uint64_t id)
    : releaser_(context.services.snapshot_releaser),
      shard_(shard),
      member_(std::move(member)),
      id_(id),
      renewal_time_(context.services.runtime.get_deadline_after(renewal_interval)) {}

bool SnapshotLease::should_read_snapshot(MonotonicTime now, bool have_moved) const {
  if (have_moved) return failure_count_ < max_failure_count;
  return !has_last_read_failed_ && (now < renewal_time_ || now - max_renewal_delay > renewal_time_);
}

Task<Result<messages::ScanReply>> SnapshotLease::read_batch(Context& context,
                                                            messages::ScanRequest& request) {
  Services& services = context.services;
  const MonotonicTime start_time = services.runtime.get_monotonic_time();
  MonotonicTime deadline = context.get_deadline(start_time);
  // A silent member must leave time for another one.
  const Duration timeout = services.options.attempt_timeout * (1 + failure_count_);
  deadline = std::min(deadline, start_time + timeout);
  request.set_snapshot_id(id_);
  context.profile.begin_call(shard_);
  Result<messages::ScanReply> reply = co_await services.rpc_client.call(
      messages::shard_methods::scan_documents, member_, request, deadline);
  context.profile.record_call(shard_, start_time, services.runtime.get_monotonic_time());
  has_last_read_failed_ = !reply.ok();
  failure_count_ = reply.ok() ? 0 : failure_count_ + 1;
  if (reply.ok()) context.profile.record_reply(*reply);
  co_return reply;
}

bool SnapshotLease::recover_from_log_failure(const Error& error, MonotonicTime now) {
  const bool is_final = error.code == ErrorCode::query_plan_killed;
  renewal_time_ = is_final ? no_deadline : now + renewal_interval;
  if (!is_final || failure_count_ >= max_failure_count) return false;
  has_last_read_failed_ = false;
  return true;
}

}  // namespace waybill::router
