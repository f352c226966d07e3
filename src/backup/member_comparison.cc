#include "backup/member_comparison.h"

#include <algorithm>

#include "backup/cluster_snapshot.h"

namespace waybill::backup {
namespace {

// A member reads all of its data before it answers.
constexpr Duration digest_timeout = 6h;
constexpr Duration status_timeout = 2s;
constexpr Duration catch_up_timeout = 30s;
constexpr Duration status_interval = 1s;
constexpr Duration stall_timeout = 30s;

Task<Result<replication::MemberStatus>> request_status(ClusterAccess cluster, rpc::Peer peer) {
  const replication::Empty request;
  co_return co_await cluster.client.call(replication::get_status_method, peer, request,
                                         cluster.runtime.get_deadline_after(status_timeout));
}

// True if the member runs and is undamaged, but has no snapshot of `time`. It refuses the hold
// while it starts or rebuilds.
Task<bool> is_catching_up(ClusterAccess cluster, rpc::Peer peer, HybridTime time) {
  const Result<replication::MemberStatus> status = co_await request_status(cluster, peer);
  if (!status.ok() || !status->damage().empty()) co_return false;
  replication::ScanSnapshotRequest no_keys;
  no_keys.set_time(to_underlying(time));
  no_keys.set_end(std::string(1, '\0'));
  const auto reply =
      co_await cluster.client.call(replication::scan_snapshot_method, peer, no_keys,
                                   cluster.runtime.get_deadline_after(catch_up_timeout));
  co_return !reply.ok() && (reply.error().code == ErrorCode::recovering ||
                            reply.error().code == ErrorCode::follower_lagging);
}

// Chooses later cuts until every running member has one of them, or catch_up_timeout has passed.
Task<Status> acquire_on_all_members(ClusterAccess cluster, ClusterSnapshot& snapshot) {
  const MonotonicTime deadline = cluster.runtime.get_deadline_after(catch_up_timeout);
  while (true) {
    CO_RETURN_IF_ERROR(co_await snapshot.acquire());
    std::vector<Task<bool>> checks;
    for (const replication::ReplicaSetClient* set : snapshot.list_sets()) {
      for (const rpc::Peer& peer : list_peers(set->get_replica_set())) {
        checks.push_back(is_catching_up(cluster, peer, snapshot.get_time()));
      }
    }
    const std::vector<bool> results = co_await when_all(cluster.runtime, std::move(checks));
    if (std::ranges::count(results, true) == 0 ||
        cluster.runtime.get_monotonic_time() >= deadline) {
      co_return Status();
    }
    co_await snapshot.release();
  }
}

Task<> store_digest(ClusterAccess cluster, rpc::Peer peer, HybridTime time,
                    std::optional<Result<replication::DigestReply>>& reply, Condition& finished) {
  replication::DigestRequest request;
  request.set_time(to_underlying(time));
  reply = co_await cluster.client.call(replication::compute_digest_method, peer, request,
                                       cluster.runtime.get_deadline_after(digest_timeout));
  finished.notify_all();
}

// Fails once the member has been unreachable or stalled for stall_timeout.
Task<MemberDigest> request_digest(ClusterAccess cluster, std::string set_name, rpc::Peer peer,
                                  HybridTime time) {
  Runtime& runtime = cluster.runtime;
  Result<replication::MemberStatus> status = co_await request_status(cluster, peer);
  if (!status.ok()) co_return MemberDigest{std::move(set_name), peer.name, status.error()};
  std::optional<Result<replication::DigestReply>> reply;
  Condition finished(runtime);
  TaskGroup call(runtime);
  call.spawn(store_digest(cluster, peer, time, reply, finished));
  MonotonicTime deadline = runtime.get_deadline_after(stall_timeout);
  while (!reply && !co_await finished.wait(runtime.get_deadline_after(status_interval))) {
    status = co_await request_status(cluster, peer);
    if (status.ok() && !status->is_late()) deadline = runtime.get_deadline_after(stall_timeout);
    if (!reply && runtime.get_monotonic_time() >= deadline) {
      reply = make_error(ErrorCode::timeout, "the member or its disk has not answered for {} s",
                         to_seconds(stall_timeout));
    }
  }
  co_return MemberDigest{std::move(set_name), peer.name, *std::move(reply)};
}

}  // namespace

Task<Result<std::vector<MemberDigest>>> compute_member_digests(ClusterAccess cluster) {
  ClusterSnapshot snapshot(cluster);
  CO_RETURN_IF_ERROR(co_await acquire_on_all_members(cluster, snapshot));
  std::vector<Task<MemberDigest>> requests;
  for (const replication::ReplicaSetClient* set : snapshot.list_sets()) {
    const replication::ReplicaSet& replica_set = set->get_replica_set();
    for (const rpc::Peer& peer : list_peers(replica_set)) {
      requests.push_back(request_digest(cluster, replica_set.name(), peer, snapshot.get_time()));
    }
  }
  std::vector<MemberDigest> digests = co_await when_all(cluster.runtime, std::move(requests));
  co_await snapshot.release();
  co_return digests;
}

Status check_member_digests(const std::vector<MemberDigest>& digests) {
  Status status;
  const MemberDigest* previous = nullptr;
  for (const MemberDigest& member : digests) {
    if (!member.reply.ok()) {
      const bool is_damaged = member.reply.error().code == ErrorCode::corruption;
      // Damage matters more than a member that has just restarted.
      if (!status.ok() && !is_damaged) continue;
      status = make_error(ErrorCode::unavailable, "{} could not be compared{}", member.member_name,
                          is_damaged ? ", because its data is damaged" : "");
      continue;
    }
    if (previous != nullptr && previous->set_name == member.set_name &&
        (previous->reply->digest() != member.reply->digest() ||
         previous->reply->applied_index() != member.reply->applied_index())) {
      return make_error(ErrorCode::corruption, "{} and {} hold different data",
                        previous->member_name, member.member_name);
    }
    previous = &member;
  }
  return status;
}

}  // namespace waybill::backup
