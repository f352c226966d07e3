#include "replication/reachability.h"

#include "replication/methods.h"
#include "runtime/task_group.h"

namespace waybill::replication {
namespace {

struct Poll {
  Condition changed;
  std::size_t pending_count = 0;
  bool is_answered = false;
};

Task<> poll_member(rpc::Client& client, rpc::Peer peer, MonotonicTime deadline, Poll& poll) {
  poll.is_answered |= (co_await client.call(get_status_method, peer, Empty(), deadline)).ok();
  --poll.pending_count;
  poll.changed.notify_all();
}

}  // namespace

Task<bool> reaches_any_member(Runtime& runtime, rpc::Client& client,
                              std::vector<ReplicaSet> replica_sets, MonotonicTime deadline) {
  const MonotonicTime start_time = runtime.get_monotonic_time();
  Poll poll{Condition(runtime)};
  TaskGroup calls(runtime);
  for (const ReplicaSet& replica_set : replica_sets) {
    for (const Member& member : replica_set.members()) {
      ++poll.pending_count;
      calls.spawn(poll_member(client, {member.name(), member.address()}, deadline, poll));
    }
  }
  while (!poll.is_answered && poll.pending_count > 0) co_await poll.changed.wait();
  if (poll.is_answered) co_return true;
  // On a slow link, the calls may have waited behind a large request.
  for (const ReplicaSet& replica_set : replica_sets) {
    for (const Member& member : replica_set.members()) {
      const rpc::Peer peer{member.name(), member.address(), replica_set.id()};
      if (client.get_credit_time(peer) > start_time) co_return true;
    }
  }
  co_return false;
}

}  // namespace waybill::replication
