// The methods of ReplicaSetClient that find a set whose known members have all been replaced.

#include <algorithm>

#include "replication/methods.h"
#include "replication/replica_set_client.h"
#include "runtime/backoff.h"

namespace waybill::replication {
namespace {

constexpr Duration max_seed_interval = 2s;

}  // namespace

std::optional<ReplicaSet> ReplicaSetClient::find_live_members() const {
  const auto is_answering = [](const MemberPointer& member) { return !member->has_failed_poll; };
  return std::ranges::any_of(members_, is_answering) ? known_members_ : std::nullopt;
}

Task<> ReplicaSetClient::ask_seed(rpc::Peer seed, MonotonicTime deadline) {
  const Empty request;
  const Result<ReplicaSet> members =
      co_await client_.call(locate_config_method, seed, request, deadline);
  // Empty members form a set too, but it joins no cluster.
  if (!members.ok() || members->cluster_uuid().empty()) co_return;
  if (replica_set_.id() != 0 && members->id() != replica_set_.id()) co_return;
  update_replica_set(*members);
  has_seed_answer_ = true;
}

Task<> ReplicaSetClient::ask_seeds() {
  const MonotonicTime deadline = runtime_.get_deadline_after(options_.probe_timeout);
  TaskGroup calls(runtime_);
  // Any node of the cluster may have the address, so the peer has no name.
  for (const std::string& address : replica_set_.seed_addresses())
    calls.spawn(ask_seed({"", address}, deadline));
  co_await calls.wait_until_empty();
}

// The first question is needed even if the members answer: they may have been replaced long ago.
Task<> ReplicaSetClient::follow_seeds() {
  const auto is_failing = [](const MemberPointer& member) {
    return member->has_failed_poll || member->unreachable_time;
  };
  Backoff backoff(options_.discovery_delay, max_seed_interval);
  while (true) {
    if (!has_seed_answer_ || 2 * std::ranges::count_if(members_, is_failing) > std::ssize(members_))
      co_await ask_seeds();
    co_await backoff.wait(runtime_);
  }
}

}  // namespace waybill::replication
