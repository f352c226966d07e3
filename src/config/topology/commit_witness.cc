#include "config/topology/commit_witness.h"

#include <algorithm>

#include "replication/core/commit_evidence.h"
#include "replication/methods.h"

namespace waybill::config {
namespace {

using replication::CommitEvidence;

// A running router repeats a failed poll of the relay within half of answer_timeout.
constexpr Duration subscription_timeout = messages::router_relay::answer_timeout * 3 / 4;

// A request may wait for the end of one poll, and then for its own.
static_assert(subscription_timeout + 2 * messages::router_relay::answer_timeout <
              messages::cluster_methods::max_evidence_delay);

}  // namespace

CommitWitness::CommitWitness(const Context& context, rpc::Server& server, RouterRelay& relay)
    : context_(context),
      relay_(relay),
      start_time_(context.runtime.get_monotonic_time()),
      router_poll_(context.runtime,
                   Backoff(context.options.retry_delay, context.options.request_wait),
                   [this] { return poll_routers(); }) {
  server.register_handler(messages::cluster_methods::read_commit_evidence,
                          [this](auto&& request) { return read_evidence(request); });
}

Task<Result<CommitEvidence>> CommitWitness::read_evidence(
    const messages::ReadCommitEvidenceRequest& request) {
  Runtime& runtime = context_.runtime;
  CO_RETURN_IF_ERROR(co_await context_.log.prepare_linearizable_read(
      runtime.get_deadline_after(context_.options.request_wait)));
  co_await router_poll_.wait_for_load(no_deadline);
  merge_catalog();
  const auto found = evidence_.find(request.set_id());
  co_return found == evidence_.end() ? CommitEvidence() : found->second;
}

Task<bool> CommitWitness::has_lost_command(std::uint64_t verified_term) {
  const replication::ReplicaSet members = context_.log.get_replica().get_replica_set();
  const std::uint64_t accepted_term = std::max(verified_term, members.lossy_term());
  if (members.recoveries().empty() || members.recoveries().rbegin()->term() <= accepted_term)
    co_return false;
  co_await router_poll_.wait_for_load(no_deadline);
  for (const auto& [term, index] : own_indexes_) {
    const auto recovery =
        std::ranges::upper_bound(members.recoveries(), term, {}, &replication::Recovery::term);
    if (recovery != members.recoveries().end() && recovery->term() > accepted_term &&
        std::pair(recovery->last_term(), recovery->last_index()) < std::pair(term, index)) {
      co_return true;
    }
  }
  co_return false;
}

Task<Status> CommitWitness::poll_routers() {
  co_await sleep_until(context_.runtime, start_time_ + subscription_timeout);
  messages::BroadcastRequest request;
  request.mutable_instruction()->set_id(context_.runtime.generate_random() | 1);
  request.mutable_instruction()->set_list_commit_evidence(true);
  CO_ASSIGN_OR_RETURN(const messages::BroadcastReply reply, co_await relay_.broadcast(request));
  merge_catalog();
  for (const messages::RouterAnswer& answer : reply.answers()) {
    for (const std::string& bytes : answer.documents()) {
      CommitEvidence evidence;
      if (!evidence.ParseFromString(bytes)) continue;
      observe_evidence(evidence);
      if (evidence.set_id() != context_.log.get_replica().get_replica_set().id()) continue;
      own_indexes_[evidence.term()] = std::max(own_indexes_[evidence.term()], evidence.index());
    }
    co_await yield_if_needed(context_.runtime);
  }
  co_return Status();
}

// A status request does not end the shard's idle state, as a question for its primary would.
Task<> CommitWitness::poll_shard(ShardId shard) {
  const Result<replication::MemberStatus> status =
      co_await context_.shards.send_request(shard, replication::get_status_method, {});
  // In another state, the member's entries may be of a history that was given up.
  if (!status.ok() || (status->state() != "primary" && status->state() != "follower")) co_return;
  CommitEvidence evidence;
  evidence.set_set_id(status->replica_set().id());
  evidence.set_time(status->applied_time());
  // A member has this state once it has applied the first entry of its term.
  if (status->state() == "primary") evidence.set_term(status->term());
  observe_evidence(evidence);
}

void CommitWitness::observe_evidence(const CommitEvidence& evidence) {
  const auto found = evidence_.find(evidence.set_id());
  if (found != evidence_.end()) replication::merge_evidence(found->second, evidence);
}

void CommitWitness::merge_catalog() {
  std::map<std::uint64_t, CommitEvidence> registered;
  for (const auto& [id, shard] : context_.catalog.shards) {
    if (shard.set_id() != 0) registered[shard.set_id()] = std::move(evidence_[shard.set_id()]);
  }
  evidence_ = std::move(registered);
  for (const CommitEvidence& logged : context_.catalog.cluster.commit_evidence())
    observe_evidence(logged);
}

Plan CommitWitness::plan_recording() {
  merge_catalog();
  google::protobuf::RepeatedPtrField<CommitEvidence> current;
  for (const auto& [set_id, evidence] : evidence_) {
    if (evidence.set_id() != 0) *current.Add() = evidence;
  }
  CatalogChange change;
  constexpr auto serialize = &CommitEvidence::SerializeAsString;
  if (!std::ranges::equal(current, context_.catalog.cluster.commit_evidence(), {}, serialize,
                          serialize)) {
    *edit_cluster(context_.catalog, change).mutable_commit_evidence() = std::move(current);
  }
  return change;
}

Task<> CommitWitness::run_recording() {
  Runtime& runtime = context_.runtime;
  const Duration interval = context_.options.commit_evidence_interval;
  while (true) {
    co_await sleep_for(runtime, interval);
    merge_catalog();
    TaskGroup polls(runtime);
    for (const auto& [id, shard] : context_.catalog.shards) polls.spawn(poll_shard(id));
    co_await polls.wait_until_empty();
    if (is_goal_reached(plan_recording())) continue;
    // The next round logs the same bounds or higher ones.
    std::ignore = co_await context_.log.commit_plan(runtime.get_deadline_after(interval),
                                                    [this] { return plan_recording(); });
  }
}

}  // namespace waybill::config
