#pragma once

#include <string>

#include "router/protocol/request.h"

namespace waybill::router {

// Returns the filter, sort, projection, pipeline or first statement of `request`, with names and
// operators but no values, such as {filter: {hub: {$in: [?]}}, sort: {at: -1}}. The text is
// valid UTF-8, and its length and the time to compute it are bounded.
std::string format_query_shape(const Request& request);

}  // namespace waybill::router
