#include "replication/control/registry_watcher.h"

namespace waybill::replication {
namespace {

// In election timeouts. After a power cut, the config service needs about two for its own election.
constexpr int read_timeout_factor = 5;
constexpr int wait_timeout_factor = 15;

}  // namespace

Task<> watch_registry(MemberContext& context, Consensus& consensus, const LogSet& logs,
                      RegistryReader read_registry) {
  Runtime& runtime = context.runtime;
  const Duration read_timeout = read_timeout_factor * context.options.election_timeout;
  const MonotonicTime wait_deadline =
      runtime.get_deadline_after(wait_timeout_factor * context.options.election_timeout);
  while (consensus.get_core().is_recovering()) {
    if (!consensus.get_primary_name().empty()) {
      co_await consensus.get_role_condition().wait(runtime.get_deadline_after(read_timeout));
      continue;
    }
    const Result<ReplicaSet> members =
        co_await read_registry(runtime.get_deadline_after(read_timeout));
    // A set whose disks are intact must be able to start while the config service is down.
    if (members.ok() || (runtime.get_monotonic_time() >= wait_deadline &&
                         logs.get_active_log()->get_last_index() > 0)) {
      context.awaits_registry = false;
    }
    if (members.ok()) consensus.run_step([&](Core& core) { core.learn_members(*members); });
    co_await sleep_for(
        runtime, context.awaits_registry ? context.options.get_heartbeat_interval() : read_timeout);
  }
  context.awaits_registry = false;
}

}  // namespace waybill::replication
