#pragma once

#include <memory>

#include "replication/primary.h"

// What an operator can ask of a serving primary.
namespace waybill::replication {

// Stops serving, lets pending writes commit, steps down and asks the most current follower to
// campaign. Then waits, until `deadline`, for a successor to be known. It prefers `preferred`
// among equally current followers.
Task<Status> transfer_leadership(ReplicaState& state, std::shared_ptr<Primary> primary,
                                 MonotonicTime deadline, FollowerPointer preferred = nullptr);

// Transfers the leadership only if the named follower first syncs several entries promptly. Fails
// with operation_failed if it does not, or if it is not the primary afterwards.
Task<Status> transfer_to_follower(ReplicaState& state, std::shared_ptr<Primary> primary,
                                  std::string successor_name);

// Changes the membership one committed entry at a time: adds a learner, promotes it once it has
// caught up, then removes a member. Each step is derived from the log, so a repeat continues.
Task<Status> change_members(ReplicaState& state, std::shared_ptr<Primary> primary,
                            const ChangeMembersRequest& request, MonotonicTime deadline);

}  // namespace waybill::replication
