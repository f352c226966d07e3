#pragma once

#include <string>
#include <vector>

#include "messages/router_relay.pb.h"
#include "router/context.h"

namespace waybill::router {

// Executes `instruction` on this router, and returns the documents of a list_operations. `caller`
// is the command that sent it, which it never interrupts, or null if another router did.
std::vector<std::string> execute_instruction(Services& services,
                                             const messages::RouterInstruction& instruction,
                                             const Context* caller);

// Returns the start of each opid of this router's process.
std::string get_operation_id_prefix(const Services& services);

}  // namespace waybill::router
