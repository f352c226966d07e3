#include "replication/control/registry_watcher.h"

namespace waybill::replication {
namespace {

// In election timeouts. After a power cut, the config service needs about two for its own election.
constexpr int read_timeout_factor = 5;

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
      context.awaits_registry = false;
      consensus.run_step([&](Core& core) {
        core.observe_commit_evidence(registration->commit_evidence);
        core.learn_members(registration->members);
      });
    }
    co_await sleep_for(
        runtime, context.awaits_registry ? context.options.get_heartbeat_interval() : read_timeout);
  }
  context.awaits_registry = false;
}

// The first announcement does not end the wait, because its client may have an outdated list.
Task<> wait_for_announcements(MemberContext& context) {
  co_await sleep_for(context.runtime, context.options.announcement_wait);
  context.awaits_registry = false;
}

}  // namespace waybill::replication
