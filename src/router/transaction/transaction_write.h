#pragma once

#include "router/write/write_command.h"

namespace waybill::router {

// Takes the place of a WriteExecutor for a command in a transaction. It ends at the first statement
// that fails, also in an unordered command, and that aborts the transaction.
Task<Status> execute_transaction_write(Context& context, WriteCommand& command);

}  // namespace waybill::router
