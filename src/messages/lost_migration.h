#pragma once

#include <cstdint>
#include <vector>

#include "messages/change_reader.h"

namespace waybill::messages {

// Returns true if a shard's `recovery` has given up a migration from one of `donor_ids` that
// committed after `after_time`. The writes that preceded it are then live on the recipient, but in
// no log, so a reader that continued from `after_time` would omit them.
Task<Result<bool>> has_lost_migration(Runtime& runtime, rpc::Client& client,
                                      replication::ReplicaSetClient& config_set,
                                      std::vector<std::uint32_t> donor_ids, Recovery recovery,
                                      HybridTime after_time, MonotonicTime deadline);

}  // namespace waybill::messages
