#pragma once

#include <cstdint>
#include <optional>

#include "messages/shard_administration.pb.h"
#include "runtime/task_group.h"
#include "shard/state/contexts.h"
#include "shard/state/write_batch.h"

namespace waybill::shard {

// Runs one long operation at a time on the primary, and answers the config service's polls.
class OperationRunner {
 public:
  explicit OperationRunner(LogContext& context)
      : context_(context), finished_(context.runtime), tasks_(context.runtime) {}

  // Identifies the running or last operation of this term; zero if there is none.
  std::uint64_t get_id() const { return id_; }
  bool has_outcome() const { return outcome_.has_value(); }
  // Cancels the current operation and starts `operation`.
  void start_operation(std::uint64_t id, Task<Status> operation);
  void stop_operation();

  // Waits up to `wait_ms` for operation `id`. An operation that ends with an internal code, such
  // as not_primary, has no outcome: it is forgotten, so that the next poll starts it again.
  Task<Result<messages::OperationProgress>> poll_operation(std::uint64_t id, std::uint32_t wait_ms);

 private:
  Task<Status> confirm_failure(Error failure);
  Task<> run_operation(Task<Status> operation);

  LogContext& context_;
  std::uint64_t id_ = 0;
  std::optional<Status> outcome_;
  Condition finished_;
  TaskGroup tasks_;
};

// Commits a step that records an operation's start or outcome. Without that record no failure is
// final, so out_of_disk_space becomes an internal code, and the next poll repeats the operation.
Task<Status> commit_required_step(WriteBatch& write_batch, const WriteBatch::Step& step);

messages::OperationProgress describe_outcome(const Status& outcome);

}  // namespace waybill::shard
