#pragma once

#include "config/context.h"

namespace waybill::config {

// The primary's task that drops the entry collections of dropped indexes, rebuilds an index after a
// loss, and lets an entry collection be read once it is complete. It never returns.
Task<> run_global_index_coordinator(const Context& context);

}  // namespace waybill::config
