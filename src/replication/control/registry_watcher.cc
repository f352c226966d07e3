#include "replication/control/registry_watcher.h"

#include "replication/methods.h"

namespace waybill::replication {
namespace {

// In election timeouts. After a power cut, the config service needs about two for its own election.
constexpr int read_timeout_factor = 5;
// In election timeouts. A learner reads up to Options::verified_log_bytes at its start.
constexpr int learner_start_timeout_factor = 100;

// A learner has no vote in which it could state that it holds commits that the voters lack.
Task<> ask_learner(MemberContext& context, Consensus& consensus, rpc::Peer learner) {
  const Empty request;
  Runtime& runtime = context.runtime;
  const Duration timeout = context.options.election_timeout;
  const MonotonicTime start_deadline =
      runtime.get_deadline_after(learner_start_timeout_factor * timeout);
  while (true) {
    const Result<MemberStatus> status = co_await consensus.get_control_client().call(
        get_status_method, learner, request,
        runtime.get_deadline_after(read_timeout_factor * timeout));
    if (!status.ok()) co_return;
    if (status->is_starting() && status->damage().empty() &&
        runtime.get_monotonic_time() < start_deadline) {
      co_await sleep_for(runtime, context.options.get_heartbeat_interval());
      continue;
    }
    if (status->replica_set().id() != consensus.get_set_id()) co_return;
    CommitEvidence evidence = status->commit_evidence();
    evidence.set_set_id(status->replica_set().id());
    evidence.set_time(std::max(evidence.time(), status->applied_time()));
    co_return consensus.run_step([&](Core& core) { core.observe_commit_evidence(evidence); });
  }
}

Task<> ask_learners(MemberContext& context, Consensus& consensus) {
  if (!consensus.get_core().is_recovering()) co_return;
  TaskGroup calls(context.runtime);
  for (const Member& member : consensus.get_core().get_members().members()) {
    if (member.is_learner() && member.name() != context.name)
      calls.spawn(ask_learner(context, consensus, {member.name(), member.address()}));
  }
  co_await calls.wait_until_empty();
}

}  // namespace

Task<> watch_registry(MemberContext& context, Consensus& consensus, RegistryReader read_registry) {
  Runtime& runtime = context.runtime;
  const Duration read_timeout = read_timeout_factor * context.options.election_timeout;
  while (consensus.get_core().is_recovering()) {
    if (!consensus.get_primary_name().empty()) {
      co_await consensus.get_role_condition().wait(runtime.get_deadline_after(read_timeout));
      continue;
    }
    const Result<Registration> registration = co_await read_registry(read_timeout);
    if (registration.ok()) {
      consensus.run_step([&](Core& core) {
        core.observe_commit_evidence(registration->commit_evidence);
        core.learn_members(registration->members);
      });
      co_await ask_learners(context, consensus);
      context.awaits_registry = false;
    }
    co_await sleep_for(
        runtime, context.awaits_registry ? context.options.get_heartbeat_interval() : read_timeout);
  }
  context.awaits_registry = false;
}

// The first announcement does not end the wait, because its client may have an outdated list.
Task<> wait_for_announcements(MemberContext& context, Consensus& consensus) {
  co_await sleep_for(context.runtime, context.options.announcement_wait);
  co_await ask_learners(context, consensus);
  context.awaits_registry = false;
}

}  // namespace waybill::replication
