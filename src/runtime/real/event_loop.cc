#include "runtime/real/event_loop.h"

#include <sys/timerfd.h>

#include <algorithm>
#include <ctime>

namespace waybill {

MonotonicTime read_boot_clock() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return MonotonicTime(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

EventLoop::EventLoop(Scheduler& scheduler)
    : scheduler_(scheduler),
      epoll_(::epoll_create1(EPOLL_CLOEXEC)),
      timer_(::timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK)) {
  // Edge-triggered, so the expiration count never has to be read.
  control_descriptor(EPOLL_CTL_ADD, timer_.get(), EPOLLIN | EPOLLET, nullptr);
}

void EventLoop::control_descriptor(int operation, int descriptor, std::uint32_t events,
                                   Pollable* owner) {
  epoll_event event{.events = events, .data = {.ptr = owner}};
  const int result = ::epoll_ctl(epoll_.get(), operation, descriptor, &event);
  CHECK(result == 0, "{}", make_system_error("epoll_ctl", std::to_string(descriptor)).message);
}

void EventLoop::add_descriptor(int descriptor, std::uint32_t events, Pollable& owner) {
  control_descriptor(EPOLL_CTL_ADD, descriptor, events, &owner);
}

void EventLoop::modify_descriptor(int descriptor, std::uint32_t events, Pollable& owner) {
  control_descriptor(EPOLL_CTL_MOD, descriptor, events, &owner);
}

void EventLoop::remove_descriptor(int descriptor, Pollable& owner) {
  control_descriptor(EPOLL_CTL_DEL, descriptor, 0, nullptr);
  for (epoll_event& event : pending_events_) {
    if (event.data.ptr == &owner) event.data.ptr = nullptr;
  }
}

int EventLoop::prepare_wait() {
  const MonotonicTime deadline = scheduler_.get_next_deadline();
  const MonotonicTime now = read_boot_clock();
  if (deadline <= now || !end_of_turn_.empty()) return 0;
  // The timer is only ever moved earlier. A timeout on each epoll_wait would reprogram the
  // hardware timer twice per sleep, while a stale timer costs one empty turn.
  if (timer_deadline_ <= now) timer_deadline_ = no_deadline;
  if (deadline < timer_deadline_) {
    const Duration since_boot = deadline.time_since_epoch();
    const itimerspec setting{.it_value = {since_boot / 1s, (since_boot % 1s).count()}};
    const int result = ::timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
    CHECK(result == 0, "{}", make_system_error("set", "timer").message);
    timer_deadline_ = deadline;
  }
  return -1;
}

void EventLoop::run_turn() {
  const int event_count =
      ::epoll_wait(epoll_.get(), events_.data(), static_cast<int>(events_.size()), prepare_wait());
  pending_events_ = std::span(events_).first(std::max(event_count, 0));
  while (!pending_events_.empty()) {
    const epoll_event event = pending_events_.front();
    pending_events_ = pending_events_.subspan(1);
    if (event.data.ptr != nullptr) {
      static_cast<Pollable*>(event.data.ptr)->handle_events(event.events);
    }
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
