#pragma once

#include <memory>

#include "runtime/reactor.h"
#include "runtime/real/event_loop.h"

namespace waybill {

// Implements Runtime::start_reactor for the runtime that runs `parent_loop`.
Result<std::unique_ptr<Reactor>> start_thread_reactor(EventLoop& parent_loop);

}  // namespace waybill
