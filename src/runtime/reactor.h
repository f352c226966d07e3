#pragma once

#include <absl/functional/any_invocable.h>

#include "runtime/runtime.h"

namespace waybill {

// Another event loop of this process, on a thread of its own. It and the loop that started it, its
// parent, share only immutable values, and otherwise communicate by messages. Each direction
// delivers its messages in order, as input callbacks of the receiver's turn. A mailbox has no size
// limit, so its users bound what they post.
class Reactor {
 public:
  using Message = absl::AnyInvocable<void()>;

  Reactor() = default;
  Reactor(const Reactor&) = delete;
  Reactor& operator=(const Reactor&) = delete;
  // Calls stop().
  virtual ~Reactor() = default;

  // Only the reactor's thread may use the result, until stop() has returned. It has no file system
  // and no executor, opens no connections, and neither logs nor exports metrics.
  virtual Runtime& get_runtime() = 0;
  // For the reactor's thread. All other methods are for the parent's.
  virtual void post_to_parent(Message message) = 0;

  virtual void post_to_reactor(Message message) = 0;
  // The reactor's Runtime::get_cpu_time. Not after stop().
  virtual Duration get_cpu_time() = 0;
  // Waits for the reactor's turn to end. No message is delivered afterwards, in either direction,
  // and the parent destroys the objects that were built on get_runtime().
  virtual void stop() = 0;
};

}  // namespace waybill
