#pragma once

#include "config/context.h"
#include "rpc/server.h"

namespace waybill::config {

// Serves messages::cluster_methods. `context` outlives the server's handlers.
void register_lifecycle_handlers(const Context& context, rpc::Server& server);

}  // namespace waybill::config
