#pragma once

#include <sys/socket.h>

#include "base/time.h"

namespace waybill {

// Keeps a listener's queue in the kernel shorter than its clients' timeouts. Otherwise, under
// overload, every connection would be closed by its client before it is accepted, and the server
// would spend all its time on those. The kernel refuses the excess at no cost to the server.
class AcceptQueue {
 public:
  explicit AcceptQueue(int listener) : listener_(listener) {}

  // Call it for each accepted socket. Returns false if its client has given up while it was queued.
  bool observe_socket(int socket, MonotonicTime now);
  int get_max_length() const { return max_length_; }

 private:
  int listener_;
  int max_length_ = SOMAXCONN;
  MonotonicTime limit_end_time_ = MonotonicTime::min();
};

}  // namespace waybill
