#pragma once

#include "router/write/write_command.h"

namespace waybill::router {

// Applies each statement of `command` exactly once to the collection that the request names,
// creating it if a statement inserts, and sets the statements' results. An ordered command stops at
// its first failed statement and leaves the later results unset.
//
// Fails if the outcome of the command as a whole cannot be reported. The error has outcome_unknown
// set unless no statement was applied.
// `last_permit`, unless null, receives the permit of a last statement that is large.
Task<Status> execute_write(Context& context, WriteCommand& command,
                           LargeStatementQueues::Permit* last_permit = nullptr);

}  // namespace waybill::router
