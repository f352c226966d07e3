#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "config/catalog/group_commit.h"
#include "config/context.h"
#include "config/operations/session_marks.h"
#include "messages/shard_administration.pb.h"

namespace waybill::config {

// Brings every collection that is not active to its next state, with one task per operation. Each
// step is idempotent and follows only from the catalog, so a new primary simply starts again.
// Exists only on the primary.
class CollectionCoordinator {
 public:
  explicit CollectionCoordinator(const Context& context);

 private:
  // Identifies one step. A collection that leaves it, for example to be dropped, cancels its task.
  struct Step {
    std::string collection;
    IncarnationId incarnation{};
    CollectionRecord::State state{};
    std::uint64_t operation_id = 0;
    std::uint64_t index_version = 0;

    auto operator<=>(const Step&) const = default;
  };

  struct RunningStep {
    RunningStep(Runtime& runtime, Step started) : step(std::move(started)), task(runtime) {}

    Step step;
    TaskGroup task;
  };

  static Step get_step(const Collection& collection);
  // Returns the collection if it is still at `step`.
  const Collection* find_collection_at(const Step& step) const;

  // Cancels the step that the collection `name` has left. Returns true if it starts another.
  bool update_step(const std::string& name);
  Task<> run_dispatch();
  Task<> run_step(Step step);
  // These require find_collection_at(step) when they start.
  Task<Status> attempt_step(const Step& step);
  Task<Status> create_incarnation(const Step& step);
  Task<Status> rekey_collection(const Step& step);
  Task<Status> rename_collection(const Step& step);
  Task<Status> rename_on_owners(const Step& step);
  Task<Status> abandon_rename(const Step& step);
  Task<Status> change_indexes(const Step& step);
  Task<Status> start_index_resumption(const Step& step);
  Task<Status> drop_incarnation(const Step& step);

  void log_finished_step(const Step& step) const;
  // Commits `finish(const Collection&)` unless the collection has left `step`.
  template <typename Finisher>
  Task<> finish_step(const Step& step, Finisher finish);
  // Polls `shards` until all have succeeded, or returns the first failure.
  template <typename Request>
  Task<std::optional<messages::WriteError>> poll_shards(
      const std::vector<ShardId>& shards, rpc::Method<Request, messages::OperationProgress> method,
      Request request);
  Task<Status> prepare_inheritance(const Step& step);
  Task<> run_mark_collection(UncollectedMarks source);
  bool has_owner_in_migration(const Collection& collection) const;

  const Context& context_;
  SessionMarks marks_;
  // Change streams take an entry with both a record and a removal for a rename.
  GroupCommit tombstone_commits_;
  GroupCommit removal_commits_;
  // By collection.
  std::map<std::string, RunningStep> steps_;
  // The incarnations whose marks a task is collecting.
  std::set<std::pair<std::uint64_t, std::string>> collected_sources_;
  TaskGroup tasks_;
};

}  // namespace waybill::config
