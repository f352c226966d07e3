#include "runtime/real/event_loop.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <ctime>
#include <unordered_map>

namespace waybill {
namespace {

timespec to_timespec(MonotonicTime time) {
  const Duration since_boot = time.time_since_epoch();
  return {since_boot / 1s, (since_boot % 1s).count()};
}

}  // namespace

MonotonicTime read_boot_clock() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return MonotonicTime(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

namespace asio = boost::asio;

struct EventLoop::Registration {
  Registration(asio::io_context& context, int number) : descriptor(context, number) {}
  ~Registration() { descriptor.release(); }

  asio::posix::basic_stream_descriptor<asio::io_context::executor_type> descriptor;
  Pollable* owner = nullptr;
  std::uint32_t interest = 0;
  std::uint32_t armed = 0;
};

struct EventLoop::Reactor {
  asio::io_context context{BOOST_ASIO_CONCURRENCY_HINT_UNSAFE};
  asio::steady_timer timer{context};
  std::unordered_map<int, std::shared_ptr<Registration>> registrations;
};

EventLoop::EventLoop(Scheduler& scheduler, Duration /*poll_interval*/)
    : scheduler_(scheduler), reactor_(std::make_unique<Reactor>()) {}

EventLoop::~EventLoop() = default;

void EventLoop::arm_waits(const std::shared_ptr<Registration>& registration) {
  for (const std::uint32_t event : {EPOLLIN, EPOLLOUT}) {
    if ((registration->interest & ~registration->armed & event) == 0) continue;
    registration->armed |= event;
    registration->descriptor.async_wait(
        event == EPOLLIN ? asio::posix::descriptor_base::wait_read
                         : asio::posix::descriptor_base::wait_write,
        [this, registration, event](const boost::system::error_code& error) {
          registration->armed &= ~event;
          if (error || (registration->interest & event) == 0) return;
          if ((registration->interest & EPOLLET) != 0) {
            eventfd_t count = 0;
            ::eventfd_read(registration->descriptor.native_handle(), &count);
          }
          registration->owner->handle_events(event);
          arm_waits(registration);
        });
  }
}

void EventLoop::add_descriptor(int descriptor, std::uint32_t events, Pollable& owner) {
  reactor_->registrations[descriptor] =
      std::make_shared<Registration>(reactor_->context, descriptor);
  modify_descriptor(descriptor, events, owner);
}

void EventLoop::modify_descriptor(int descriptor, std::uint32_t events, Pollable& owner) {
  const auto& registration = reactor_->registrations.at(descriptor);
  registration->owner = &owner;
  registration->interest = events;
  arm_waits(registration);
}

void EventLoop::remove_descriptor(int descriptor, Pollable& /*owner*/) {
  const auto registration = reactor_->registrations.extract(descriptor).mapped();
  registration->interest = 0;
  registration->descriptor.release();
}

void EventLoop::run_turn() {
  const MonotonicTime deadline = scheduler_.get_next_deadline();
  const MonotonicTime now = read_boot_clock();
  if (deadline > now && end_of_turn_.empty()) {
    if (deadline < timer_deadline_) {
      timer_deadline_ = deadline;
      reactor_->timer.expires_after(deadline - now);
      reactor_->timer.async_wait([this](const boost::system::error_code& error) {
        if (!error) timer_deadline_ = no_deadline;
      });
    }
    reactor_->context.run_one();
  }
  // Bounded, so that continuous input does not delay the output of the turn.
  for (int count = 0; count < 256 && reactor_->context.poll_one() > 0; ++count) {
  }
  scheduler_.run_turn(read_boot_clock());

  IntrusiveList<Pollable> owners;
  owners.swap(end_of_turn_);
  while (!owners.empty()) {
    Pollable& owner = owners.front();
    owners.pop_front();
    owner.handle_end_of_turn();
  }
}

}  // namespace waybill
