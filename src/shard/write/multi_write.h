#pragma once

#include <memory>

#include "shard/write/compiled_statement.h"
#include "shard/write/write_command.h"

namespace waybill::shard {

// Executes one batch of a multi-document statement, and adds its profile to `reply`.
//
// Its retry records cover intervals of keys, not single documents, and a repeat skips the covered
// intervals. So a delayed duplicate also spares documents that began to match later. A record's
// counts belong to the reply that covers the record's first key, so they are counted once even if
// a migration divides the interval.
Task<Result<messages::StatementResult>> execute_multi_write(
    WriteCommand& command, std::shared_ptr<CompiledStatement> statement,
    messages::WriteReply& reply);

}  // namespace waybill::shard
