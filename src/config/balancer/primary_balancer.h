#pragma once

#include "config/context.h"

namespace waybill::config {

// Spreads the shards' primaries evenly over their members' hosts by leadership transfers, while the
// balancer is enabled. Runs on the primary. See journal/primary_placement.md.
Task<> run_primary_balancer(const Context& context);

}  // namespace waybill::config
