#pragma once

#include <map>

#include "config/commands/router_relay.h"
#include "config/context.h"
#include "messages/cluster_methods.h"
#include "runtime/coalesced_load.h"

namespace waybill::config {

// Knows how far each shard has committed, so that one whose majority returns on old or damaged
// disks does not resume without its acknowledged writes. The catalog has bounds that survive a
// power cut of the whole cluster. The running routers add every write that they have acknowledged.
class CommitWitness {
 public:
  CommitWitness(const Context& context, rpc::Server& server, RouterRelay& relay);

  // Polls the shards and logs their bounds. Runs on the primary and never returns.
  Task<> run_recording();
  // True if a running router has acknowledged a catalog command that a recovery after
  // `verified_term` has lost without an operator's consent.
  Task<bool> has_lost_command(std::uint64_t verified_term);

 private:
  Task<Result<replication::CommitEvidence>> read_evidence(
      const messages::ReadCommitEvidenceRequest& request);
  Task<Status> poll_routers();
  Task<> poll_shard(ShardId shard);
  // Ignores a set that is not registered.
  void observe_evidence(const replication::CommitEvidence& evidence);
  // Adds the logged evidence, and removes that of the sets which are no longer registered.
  void merge_catalog();
  Plan plan_recording();

  const Context& context_;
  RouterRelay& relay_;
  MonotonicTime start_time_;
  // By set_id.
  std::map<std::uint64_t, replication::CommitEvidence> evidence_;
  // Of the config service itself, by term. A router's later term must not hide another's loss.
  std::map<std::uint64_t, replication::LogIndex> own_indexes_;
  CoalescedLoad router_poll_;
};

}  // namespace waybill::config
