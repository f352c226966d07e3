#include "backup/member_comparison.h"

#include "backup/cluster_snapshot.h"

namespace waybill::backup {
namespace {

// A member reads all of its data before it answers.
constexpr Duration digest_timeout = 6h;
constexpr Duration status_timeout = 2s;

Task<MemberDigest> request_digest(ClusterAccess cluster, std::string set_name, rpc::Peer peer,
                                  HybridTime time) {
  // A paused member would otherwise be awaited for digest_timeout.
  const replication::Empty status_request;
  const auto status =
      co_await cluster.client.call(replication::get_status_method, peer, status_request,
                                   cluster.runtime.get_deadline_after(status_timeout));
  if (!status.ok()) co_return MemberDigest{std::move(set_name), peer.name, status.error()};
  replication::DigestRequest request;
  request.set_time(to_underlying(time));
  auto reply = co_await cluster.client.call(replication::compute_digest_method, peer, request,
                                            cluster.runtime.get_deadline_after(digest_timeout));
  co_return MemberDigest{std::move(set_name), peer.name, std::move(reply)};
}

}  // namespace

Task<Result<std::vector<MemberDigest>>> compute_member_digests(ClusterAccess cluster) {
  ClusterSnapshot snapshot(cluster);
  CO_RETURN_IF_ERROR(co_await snapshot.acquire());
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
