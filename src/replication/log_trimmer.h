#pragma once

#include "replication/checkpoint_server.h"
#include "replication/log/log_set.h"

namespace waybill::replication {

// Keeps the log within Options::log_retention, Options::log_window_bytes and the disk's spare space
// for as long as it runs. Entries are trimmed only once the Store has made them durable, so it also
// flushes the Store.
Task<> run_log_trimmer(MemberContext& context, LogSet& logs, const CheckpointServer& checkpoints);

}  // namespace waybill::replication
