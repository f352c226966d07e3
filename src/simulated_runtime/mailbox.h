#pragma once

#include <vector>

#include "simulated_runtime/event_queue.h"

namespace waybill::simulated_runtime {

// Callbacks that a process runs at the start of its next turn. Events hold it by shared pointer,
// so they may post to a process that no longer exists.
struct Mailbox {
  void post(EventQueue::Callback callback) {
    if (is_open) callbacks.push_back(std::move(callback));
  }

  std::vector<EventQueue::Callback> callbacks;
  bool is_open = true;
};

}  // namespace waybill::simulated_runtime
