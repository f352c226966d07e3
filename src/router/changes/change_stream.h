#pragma once

#include <memory>

#include "router/context.h"
#include "router/read/document_source.h"

namespace waybill::router {

// Opens the change stream of the current aggregate command. `options` is the argument of its
// $changeStream stage, and `stages` are the stages after that one.
Task<Result<std::unique_ptr<DocumentSource>>> open_change_stream(Context& context,
                                                                 ValueView options,
                                                                 DocumentView stages,
                                                                 bool has_collection);

}  // namespace waybill::router
