#pragma once

#include <string>

#include "messages/config_records.pb.h"
#include "replication/replica_set_client.h"
#include "shard/state/write_batch.h"

namespace waybill::shard {

class OwnershipCheck;

// Ends this shard's part in a migration, always by the decision in the config log.
class MigrationResolver {
 public:
  MigrationResolver(LogContext& context, OwnershipCheck& ownership_check, rpc::Client& client);

  // Logs `decision`, also for a migration that the shard never joined, so that it never will.
  Task<Status> finish_migration(const messages::MigrationDecision& decision);

  // While the shard has joined migration `id` and has no decision, ask the config service to decide
  // it as proposed unless it is decided, and follow the answer.
  void propose_commit(std::uint64_t id);
  void propose_abort(std::uint64_t id, std::string reason, Duration delay = {});
  // The fenced transfer has advanced: restarts the `delay` of propose_abort.
  void record_progress() { progress_time_ = context_.runtime.get_monotonic_time(); }

  // Proposes to abort a migration that an earlier primary left undecided.
  void start_tasks();
  void stop_tasks() { tasks_.cancel_all(); }

 private:
  Task<> resolve_migration(std::uint64_t id, bool should_commit, std::string reason,
                           Duration delay);
  Status stage_decision(WriteBatch& write_batch, const messages::MigrationDecision& decision) const;

  LogContext& context_;
  OwnershipCheck& ownership_check_;
  replication::ReplicaSetClient config_;
  MonotonicTime progress_time_;
  TaskGroup tasks_;
};

// Waits, up to Options::migration_call_timeout, for the decision of a migration before `id`.
Task<> wait_for_previous_migration(LogContext& context, std::uint64_t id);
// Fails with migration_finished unless the shard may join migration `id` of `incarnation` now.
Status check_joinable(const Catalog& catalog, std::uint64_t id, IncarnationId incarnation);

}  // namespace waybill::shard
