#pragma once

#include "router/commands/command_table.h"
#include "router/protocol/request.h"

namespace waybill::router {

// Refuses what version 1 of MongoDB's Stable API does not include. For requests with apiStrict.
Status check_stable_api(const Command& command, const Request& request);

}  // namespace waybill::router
