#pragma once

#include "replication/local_member.h"
#include "replication/replica.h"

namespace waybill::replication {

// Serves the methods of methods.h and protocol.h.
void register_handlers(rpc::Server& server, Replica& replica, LocalMember& member);

}  // namespace waybill::replication
