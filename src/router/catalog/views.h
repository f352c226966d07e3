#pragma once

// A view is a collection that never holds a document. Its routing table has is_view, and its
// options are {viewOn: <name in the same database>, pipeline: <stages>}. So drops, backups and the
// recovery of the config service need no code for views, and a shard refuses a stale table as it
// always does.

#include <string>

#include "router/context.h"
#include "router/dispatch/collection_view.h"

namespace waybill::router {

inline constexpr int max_view_depth = 20;
inline constexpr ErrorCode view_depth_exceeded{165};
inline constexpr ErrorCode option_not_supported_on_view{167};

// Reads the arguments viewOn and pipeline, and returns those that are given as BSON.
std::string read_view_options(Arguments& arguments);

// Checks the complete options of the request's view.
Task<Status> check_view_options(Context& context, DocumentView options,
                                document::Collation collation);

// Fails if the request's collection is a view, as of a linearizable read.
Task<Status> refuse_current_view(Context& context);

}  // namespace waybill::router
