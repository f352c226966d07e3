#pragma once

#include "config/context.h"

namespace waybill::config {

// Removes the range bounds that are a shard key followed by zero bytes, which no client can name
// and config.chunks cannot list. The balancers of earlier releases created them. It never returns.
Task<> run_bound_repairs(const Context& context);

}  // namespace waybill::config
