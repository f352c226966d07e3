#pragma once

#include <cstdint>

#include "runtime/condition.h"
#include "runtime/real/event_loop.h"

namespace waybill {

// Lets a coroutine wait for a socket that no other Pollable owns.
class SocketReadiness final : Pollable {
 public:
  // Resumes when `socket` has one of the EPOLL flags in `events`, or an error.
  static Task<> wait_until_ready(Runtime& runtime, EventLoop& loop, int socket,
                                 std::uint32_t events) {
    SocketReadiness readiness(runtime, loop, socket, events);
    co_await readiness.ready_.wait();
  }

  SocketReadiness(const SocketReadiness&) = delete;
  SocketReadiness& operator=(const SocketReadiness&) = delete;
  ~SocketReadiness() { loop_.remove_descriptor(socket_, *this); }

 private:
  SocketReadiness(Runtime& runtime, EventLoop& loop, int socket, std::uint32_t events)
      : loop_(loop), socket_(socket), ready_(runtime) {
    loop_.add_descriptor(socket_, events | EPOLLONESHOT, *this);
  }

  void handle_events(std::uint32_t /*events*/) override { ready_.notify_all(); }

  EventLoop& loop_;
  int socket_;
  Condition ready_;
};

}  // namespace waybill
