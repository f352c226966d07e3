#pragma once

// Runs the commands that have transaction fields or read a snapshot. See journal/transactions.md.

#include <memory>
#include <string_view>

#include "base/result.h"
#include "runtime/task.h"

namespace waybill::router {

struct Context;
struct Request;
struct Transaction;

// These two take the place of the usual checks of shared options, and of the command's handler, if
// Request::uses_snapshot().
Status check_transaction_options(const Context& context);
Task<Status> run_in_snapshot(Context& context);

inline bool ends_transaction(std::string_view command_name) {
  return command_name == "commitTransaction" || command_name == "abortTransaction";
}

Task<Status> run_commit_transaction(Context& context);
Task<Status> run_abort_transaction(Context& context);
// For operators.
Task<Status> run_list_transactions(Context& context);
Task<Status> run_resolve_transaction(Context& context);

// For a getMore: fails unless it is in the transaction that opened its cursor, which may be null.
// A snapshot read continues in its snapshot.
Status continue_snapshot(Context& context, const std::shared_ptr<Transaction>& origin);

// For a command with `autocommit` that has failed, at whatever stage, and ends no transaction.
void abort_after_statement(Context& context, ErrorCode code);

}  // namespace waybill::router
