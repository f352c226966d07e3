#pragma once

#include <map>
#include <memory>

#include "config/context.h"

namespace waybill::config {

// Drives every migration of the catalog: polls the recipient until the migration is decided, then
// delivers the decision to both shards. Exists only on the primary; a new one resumes them all.
class MigrationCoordinator {
 public:
  explicit MigrationCoordinator(const Context& context);

 private:
  // The tasks of one migration. Its decision replaces them.
  struct Driver {
    Driver(Runtime& runtime, bool is_migration_decided)
        : is_decided(is_migration_decided), tasks(runtime) {}

    bool is_decided;
    TaskGroup tasks;
  };

  Task<> run_dispatch();
  void start_deliveries(const MigrationRecord& migration, TaskGroup& tasks);
  Task<> decide_migration(messages::MigrationDescription description);
  // Succeeds once the recipient has prepared the range.
  Task<Status> wait_until_prepared(const messages::MigrationDescription& description);
  Task<> deliver_decision(ShardId shard, messages::MigrationDecision decision);

  const Context& context_;
  Counter& committed_count_;
  Counter& aborted_count_;
  std::map<MigrationId, std::unique_ptr<Driver>> drivers_;
  TaskGroup tasks_;
};

}  // namespace waybill::config
