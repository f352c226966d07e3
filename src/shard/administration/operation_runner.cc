#include "shard/administration/operation_runner.h"

#include "messages/write_error.h"
#include "shard/conversions.h"

namespace waybill::shard {

using messages::OperationProgress;

Task<Status> commit_required_step(WriteBatch& write_batch, const WriteBatch::Step& step) {
  Status status = co_await write_batch.commit_step(step);
  if (!status.ok() && status.error().code == ErrorCode::out_of_disk_space) {
    status.error().code = ErrorCode::cancelled;
  }
  co_return status;
}

OperationProgress describe_outcome(const Status& outcome) {
  OperationProgress progress;
  progress.set_state(outcome.ok() ? OperationProgress::STATE_SUCCEEDED
                                  : OperationProgress::STATE_FAILED);
  if (!outcome.ok()) {
    // The repair of a shard needs an index's whole name, which can have almost 64 KiB.
    constexpr std::size_t max_message_bytes = 72 * kibibyte;
    *progress.mutable_error() = messages::encode_write_error(outcome.error());
    progress.mutable_error()->set_message(outcome.error().message.substr(0, max_message_bytes));
  }
  return progress;
}

void OperationRunner::start_operation(std::uint64_t id, Task<Status> operation) {
  stop_operation();
  id_ = id;
  tasks_.spawn(run_operation(std::move(operation)), WorkClass::maintenance);
}

void OperationRunner::stop_operation() {
  tasks_.cancel_all();
  id_ = 0;
  outcome_.reset();
  finished_.notify_all();
}

// The config service acts on a failure for good, so it must not come from a deposed primary: its
// successor may have completed the operation.
Task<Status> OperationRunner::confirm_failure(Error failure) {
  CO_ASSIGN_OR_RETURN(const replication::Term term, context_.replica.check_primary());
  const MonotonicTime deadline =
      context_.runtime.get_deadline_after(context_.options.request_timeout);
  CO_RETURN_IF_ERROR(co_await context_.replica.wait_for_barrier(term, deadline));
  co_return failure;
}

Task<> OperationRunner::run_operation(Task<Status> operation) {
  Status outcome = co_await operation;
  if (!outcome.ok() && !is_internal_code(outcome.error().code)) {
    outcome = co_await confirm_failure(outcome.error());
  }
  if (!outcome.ok() && is_internal_code(outcome.error().code)) {
    id_ = 0;
  } else {
    outcome_ = std::move(outcome);
  }
  finished_.notify_all();
}

Task<Result<OperationProgress>> OperationRunner::poll_operation(std::uint64_t id,
                                                                std::uint32_t wait_ms) {
  const MonotonicTime deadline = context_.runtime.get_deadline_after(
      std::min<Duration>(std::chrono::milliseconds(wait_ms), context_.options.request_timeout));
  bool is_notified = true;
  while (is_notified && id_ == id && !outcome_) is_notified = co_await finished_.wait(deadline);
  if (id_ != id) {
    co_return make_error(ErrorCode::cancelled, "operation {} is not running on this member", id);
  }
  OperationProgress progress = outcome_ ? describe_outcome(*outcome_) : OperationProgress();
  co_return progress;
}

}  // namespace waybill::shard
