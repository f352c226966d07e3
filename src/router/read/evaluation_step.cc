#include "router/read/evaluation_step.h"

#include "query/cancellation_scope.h"
#include "router/context.h"
#include "runtime/executor.h"
#include "runtime/interruptible.h"

namespace waybill::router {
namespace {

constexpr Duration step_duration = 10ms;

// Not in the compute pool: one document can take seconds, and TLS handshakes must not wait for it.
Task<Status> run_job(Runtime& runtime, DocumentEvaluator evaluate_document) {
  auto job = [&runtime, evaluate = std::move(evaluate_document)](
                 const CancellationFlag& is_cancelled) -> Status {
    const query::CancellationScope scope(is_cancelled);
    const MonotonicTime end_time = runtime.get_deadline_after(step_duration);
    while (true) {
      ASSIGN_OR_RETURN(const bool should_continue, evaluate());
      if (!should_continue || runtime.get_monotonic_time() >= end_time) return {};
    }
  };
  co_return co_await run_in_background(runtime, ThreadPool::scan, std::move(job));
}

}  // namespace

Task<Status> run_evaluation_step(Context& context, DocumentEvaluator evaluate_document) {
  Runtime& runtime = context.services.runtime;
  Task<Status> job = run_job(runtime, std::move(evaluate_document));
  if (!context.request.max_time) co_return co_await job;
  const MonotonicTime deadline = context.get_deadline();
  std::optional<Status> status;
  if (runtime.get_monotonic_time() < deadline)
    status = co_await Interruptible(std::move(job), sleep_until(runtime, deadline));
  if (status) co_return *std::move(status);
  co_return make_error(ErrorCode::max_time_ms_expired, "operation exceeded time limit");
}

}  // namespace waybill::router
