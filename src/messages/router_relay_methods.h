#pragma once

#include "base/time.h"
#include "messages/router_relay.pb.h"
#include "rpc/method.h"

// Every config member serves these methods. Their contracts are in router_relay.proto.
namespace waybill::messages::router_relay {

inline constexpr rpc::Method<RouterPollRequest, RouterInstruction> poll{390};
inline constexpr rpc::Method<BroadcastRequest, BroadcastReply> broadcast{391};

// How long a member holds a poll for which it has no instruction.
inline constexpr Duration poll_duration = 10s;
// How long a member waits for the routers' answers.
inline constexpr Duration answer_timeout = 2s;

}  // namespace waybill::messages::router_relay
