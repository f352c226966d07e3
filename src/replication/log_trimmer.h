#pragma once

#include "replication/checkpoint_server.h"

namespace waybill::replication {

// Keeps the log within log_window_bytes for as long as it runs. Entries are trimmed only once the
// Store has made them durable, so it also flushes the Store.
Task<> run_log_trimmer(ReplicaState& state, const CheckpointServer& checkpoints);

}  // namespace waybill::replication
