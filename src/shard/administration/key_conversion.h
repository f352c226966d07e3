#pragma once

#include "shard/state/contexts.h"

namespace waybill::shard {

class DocumentWriter;

// Fails with `unavailable` while a collection awaits convert_format_1_keys.
Status check_keys_converted(const Catalog& catalog);

// Gives the documents that hold rounded decimals (document/rounded_decimals.h) their current keys
// and index entries, in each collection without has_current_keys. Such a collection is fenced, and
// no other work of the primary may change documents meanwhile. A successor starts it again.
Task<> convert_format_1_keys(LogContext& context, DocumentWriter& document_writer);

}  // namespace waybill::shard
