#pragma once

#include "rpc/server.h"

namespace waybill::node {

// Permits what `backup`, `archive`, `cluster status` and `cluster can-stop` need.
void permit_read_only_methods(rpc::Server& server);

}  // namespace waybill::node
