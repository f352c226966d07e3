#pragma once

#include <vector>

#include "replication/replica_set.pb.h"
#include "rpc/client.h"

namespace waybill::replication {

// Asks all members of `replica_sets` for their status at once. Returns true at the first answer,
// whatever the member's state, and false once all calls have failed or at `deadline`, unless a
// member has meanwhile been reading a large request of `client`.
Task<bool> reaches_any_member(Runtime& runtime, rpc::Client& client,
                              std::vector<ReplicaSet> replica_sets, MonotonicTime deadline);

}  // namespace waybill::replication
