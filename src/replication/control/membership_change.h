#pragma once

#include <memory>

#include "replication/leadership.h"

namespace waybill::replication {

// Changes the membership one committed entry at a time: adds a learner, promotes it once it has
// caught up, then removes a member. Each step is derived from the log, so a repeat continues.
// It first removes another request's learner that no longer answers.
Task<Status> change_members(std::shared_ptr<Leadership> leadership,
                            const ChangeMembersRequest& request, MonotonicTime deadline);

}  // namespace waybill::replication
