#pragma once

#include <cstdint>
#include <string>

#include "router/context.h"
#include "wire/message.h"

namespace waybill::router {

struct CommandOutcome {
  // The whole reply. Empty if the client expects none.
  std::string frame;
  // The reply has moreToCome set: run the command again.
  bool should_repeat = false;
  bool should_close = false;
  // The router has refused the command for an overloaded shard.
  bool is_shed = false;
};

// Parses, admits and executes one request, and encodes its reply or error.
Task<CommandOutcome> run_command(Services& services, ConnectionState& connection,
                                 const wire::Message& message, std::int32_t reply_id);

// Returns the start of a reply to `message`, up to its body.
std::string begin_reply_frame(const wire::Message& message, std::int32_t reply_id);

}  // namespace waybill::router
