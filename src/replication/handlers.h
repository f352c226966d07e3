#pragma once

#include "replication/consensus.h"
#include "replication/replica.h"

namespace waybill::replication {

// Serves the methods of methods.h and protocol.h.
void register_handlers(rpc::Server& server, Replica& replica, Consensus& consensus);

}  // namespace waybill::replication
