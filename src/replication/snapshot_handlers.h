#pragma once

#include "replication/local_member.h"
#include "rpc/server.h"

namespace waybill::replication {

// Serves the methods with which backups and compare-members hold, scan and hash a member's state as
// of one hybrid time. `member` must outlive the server's handlers.
void register_snapshot_handlers(rpc::Server& server, LocalMember& member);

}  // namespace waybill::replication
