#pragma once

#include <functional>

#include "base/result.h"
#include "runtime/task.h"

namespace waybill::router {

struct Context;

// Evaluates a client's query on one document. Returns false if the step must end after it. It owns
// all that it uses, because a background job can outlive the caller.
using DocumentEvaluator = std::function<Result<bool>()>;

// Calls `evaluate_document` in the background at least once, and then until it returns false or
// other jobs are due a turn. Fails at maxTimeMS, which also stops the job, as cancellation does.
Task<Status> run_evaluation_step(Context& context, DocumentEvaluator evaluate_document);

}  // namespace waybill::router
