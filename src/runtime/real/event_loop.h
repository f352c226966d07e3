#pragma once

#include <sys/epoll.h>

#include <array>
#include <cstdint>
#include <memory>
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

 protected:
  ~Pollable() = default;
};

// Drives a Scheduler from a Boost.Asio io_context.
class EventLoop {
 public:
  EventLoop(Scheduler& scheduler, Duration poll_interval);
  ~EventLoop();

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
  struct Registration;
  struct Reactor;

  void arm_waits(const std::shared_ptr<Registration>& registration);

  Scheduler& scheduler_;
  std::unique_ptr<Reactor> reactor_;
  MonotonicTime timer_deadline_ = no_deadline;
  IntrusiveList<Pollable> end_of_turn_;
};

}  // namespace waybill
