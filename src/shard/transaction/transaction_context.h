#pragma once

#include <deque>

#include "query/work_budget.h"
#include "runtime/executor.h"
#include "shard/read/reads.h"
#include "shard/transaction/transaction_table.h"
#include "shard/transaction/version_history.h"

namespace waybill::shard {

class DocumentWriter;

// What the statements and commits of transactions use.
struct TransactionContext : LogContext {
  ReadContext& read_context;
  DocumentWriter& document_writer;
  VersionHistory& history;
  TransactionTable& transactions;
  // Each of OpenSnapshotReply.retry_hashes, and its expiry time.
  std::deque<std::pair<std::uint64_t, MonotonicTime>> retry_hashes;
  // Of reserved_decision_bytes, since the log last had capacity.
  std::size_t used_decision_bytes = 0;
};

// Returns the result of `job`, or nullopt if its input of `byte_count` bytes is large or its
// expressions exceed a quantum.
template <typename Job>
std::optional<std::invoke_result_t<Job&>> try_evaluate_on_loop(StoreContext& context,
                                                               std::size_t byte_count, Job& job) {
  if (byte_count >= context.options.large_document_bytes) return std::nullopt;
  const query::WorkBudget budget(Scheduler::get_quantum());
  std::invoke_result_t<Job&> result = job();
  if (query::WorkBudget::is_exhausted()) return std::nullopt;
  return result;
}

// Returns the result of `job`, which owns its input and may run twice: on the loop, and else in the
// background.
template <typename Job>
Task<std::invoke_result_t<Job&>> run_evaluation(StoreContext& context, std::size_t byte_count,
                                                Job job) {
  if (auto result = try_evaluate_on_loop(context, byte_count, job)) co_return *std::move(result);
  co_return co_await run_in_background(context.runtime, ThreadPool::compute, std::move(job));
}

}  // namespace waybill::shard
