#pragma once

#include "messages/node.pb.h"
#include "rpc/method.h"

namespace waybill::messages {

// Every member serves these, in every state.

// The reply also advances the caller's hybrid clock to the member's agreed time, if it has one.
inline constexpr rpc::Method<ClockRequest, ClockReply> read_clock_method{190, WorkClass::control};
inline constexpr rpc::Method<NodeStatusRequest, NodeStatus> get_node_status_method{191};

}  // namespace waybill::messages
