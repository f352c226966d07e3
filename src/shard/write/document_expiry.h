#pragma once

#include "shard/state/contexts.h"

namespace waybill::shard {

class DocumentWriter;

// The primary's task that deletes the documents whose TTL has passed. It never returns.
Task<> run_document_expiry(LogContext& context, DocumentWriter& document_writer);

}  // namespace waybill::shard
