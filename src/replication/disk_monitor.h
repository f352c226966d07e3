#pragma once

#include <memory>

#include "replication/primary.h"

namespace waybill::replication {

// Transfers the leadership when the primary's disk has not synced an entry within slow_disk_timeout
// after its followers committed it. Commits do not need that disk, but cache misses and write-back
// do. Returns after the role has ended, so it must not run in a task of `primary`.
Task<> run_disk_monitor(ReplicaState& state, std::shared_ptr<Primary> primary);

}  // namespace waybill::replication
