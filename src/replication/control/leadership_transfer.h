#pragma once

#include <memory>
#include <string>

#include "replication/leadership.h"

namespace waybill::replication {

// Stops serving, lets pending writes commit, steps down and asks a current follower to campaign:
// `preferred_name` if it is one. Then waits, until `deadline`, for a successor to be known.
// Requires leadership->is_settled().
Task<Status> transfer_leadership(std::shared_ptr<Leadership> leadership, MonotonicTime deadline,
                                 std::string preferred_name = {});

// Transfers the leadership only if the named follower first syncs several entries promptly. Fails
// with operation_failed if it does not, or if it is not the primary afterwards.
Task<Status> transfer_to_follower(std::shared_ptr<Leadership> leadership,
                                  std::string successor_name);

// As transfer_to_follower, for the progress rule. Does nothing if the stall has ended by the time
// the follower has synced those entries.
Task<Status> hand_over(std::shared_ptr<Leadership> leadership, std::string successor_name);

}  // namespace waybill::replication
