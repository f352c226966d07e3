#pragma once

#include "config/context.h"

namespace waybill::config {

// Copies the shards' membership changes into the catalog, so that a new router finds a shard whose
// members have all been replaced. Runs on the primary and never returns.
Task<> run_membership_monitor(const Context& context);

}  // namespace waybill::config
