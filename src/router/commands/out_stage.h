#pragma once

#include "router/protocol/request.h"
#include "router/read/document_source.h"

namespace waybill::router {

// Replaces the collection that `operand` of $out names with the documents of `source`, atomically.
Task<Status> run_out_stage(Context& context, DocumentSource& source, ValueView operand);

}  // namespace waybill::router
