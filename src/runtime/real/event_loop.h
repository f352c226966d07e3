#pragma once

#include <liburing.h>
#include <sys/epoll.h>

#include <array>
#include <cstdint>
#include <span>

#include "runtime/real/poll_pacer.h"
#include "runtime/real/posix.h"
#include "runtime/scheduler.h"

namespace waybill {

MonotonicTime read_boot_clock();

// A file descriptor's owner.
class Pollable : public ListHook<> {
 public:
  // `events` is a mask of EPOLL flags.
  virtual void handle_events(std::uint32_t events) = 0;
  // Called once for any number of EventLoop::request_end_of_turn calls in a turn.
  virtual void handle_end_of_turn() {}
  // May queue one send, whose result goes to handle_send_result before handle_end_of_turn.
  virtual void queue_send(io_uring& /*ring*/) {}
  virtual void handle_send_result(int /*result*/) {}

 protected:
  ~Pollable() = default;
};

// Drives a Scheduler from epoll.
class EventLoop {
 public:
  EventLoop(Scheduler& scheduler, Duration poll_interval);

  void add_descriptor(int descriptor, std::uint32_t events, Pollable& owner);
  void modify_descriptor(int descriptor, std::uint32_t events, Pollable& owner);
  // Also discards the owner's events that were polled but not yet dispatched.
  void remove_descriptor(int descriptor, Pollable& owner);
  void request_end_of_turn(Pollable& owner) {
    if (!owner.is_linked()) end_of_turn_.push_back(owner);
  }

  // Waits for I/O or a timer, dispatches events, runs ready coroutines, then sends output.
  void run_turn();

 private:
  void control_descriptor(int operation, int descriptor, std::uint32_t events, Pollable* owner);
  void arm_timer(MonotonicTime deadline, MonotonicTime now);
  // Waits for events or for the scheduler's next deadline, and fills pending_events_.
  void poll_events();
  void submit_sends();

  Scheduler& scheduler_;
  PollPacer pacer_;
  io_uring ring_{};
  FileDescriptor epoll_;
  FileDescriptor timer_;
  MonotonicTime timer_deadline_ = no_deadline;
  std::array<epoll_event, 256> events_{};
  std::span<epoll_event> pending_events_;
  IntrusiveList<Pollable> end_of_turn_;
};

}  // namespace waybill
