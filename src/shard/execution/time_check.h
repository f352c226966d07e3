#pragma once

// A node cannot notice by itself that its clocks are wrong or have stopped. So a request uses the
// router's time ($$NOW) or this member's ($currentDate) only if another host has confirmed
// it since the command began.

#include "base/result.h"
#include "messages/shard.pb.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace waybill::shard {

// A superset of a request's uses of time, from a search of its text.
struct TimeUses {
  bool has_now = false;
  bool has_current_date = false;
};

TimeUses find_time_uses(const messages::GetRequest& request);
TimeUses find_time_uses(const messages::ScanRequest& request);
TimeUses find_time_uses(const messages::LocateRequest& request);
TimeUses find_time_uses(const messages::WriteRequest& request);

// False if the request certainly uses no time. For a point request, that is cheaper to tell than
// find_time_uses.
inline bool may_use_time(const messages::GetRequest& request) {
  return !request.filter().empty() || !request.projection().empty() ||
         !request.let_variables().empty();
}
bool may_use_time(const messages::WriteRequest& request);
inline bool may_use_time(const auto& /*request*/) { return true; }

// For a request that has just arrived with `header`. Fails, usually with clock_unconfirmed, unless
// the times in `uses` are confirmed.
Task<Status> confirm_time(Runtime& runtime, const messages::RequestHeader& header, TimeUses uses);

}  // namespace waybill::shard
