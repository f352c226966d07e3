#pragma once

#include "messages/clock.pb.h"
#include "rpc/method.h"

namespace waybill::messages {

// Served by every member, in every state. The reply also advances the caller's hybrid clock to the
// member's agreed time, if the member has one.
inline constexpr rpc::Method<ClockRequest, ClockReply> read_clock_method{190};

}  // namespace waybill::messages
