#include "runtime/real/event_loop.h"

#include <poll.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <ctime>
#include <vector>

#include "base/prefetch.h"
#include "runtime/real/deferred_call.h"

namespace waybill {
namespace {

// About the size of a SocketStream, whose first base class is Pollable.
constexpr std::size_t prefetched_owner_bytes = 384;
// Events per turn while more are ready than a turn takes. The commands of a larger turn do not fit
// in the CPU's cache. See journal/router_overload.md.
constexpr std::size_t saturated_event_count = 64;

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
  priority_owners_.erase(descriptor);
  for (epoll_event& event : pending_events_) {
    if (event.data.ptr == &owner) event.data.ptr = nullptr;
  }
}

void EventLoop::arm_timer(MonotonicTime deadline, MonotonicTime now) {
  // The timer is only ever moved earlier. A timeout on each epoll_wait would reprogram the
  // hardware timer twice per sleep, while a stale timer costs one empty turn.
  if (timer_deadline_ <= now) timer_deadline_ = no_deadline;
  if (deadline >= timer_deadline_) return;
  const itimerspec setting{.it_value = to_timespec(deadline)};
  const int result = ::timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
  CHECK(result == 0, "{}", make_system_error("set", "timer").message);
  timer_deadline_ = deadline;
}

void EventLoop::poll_events() {
  const MonotonicTime deadline =
      end_of_turn_.empty() ? scheduler_.get_next_deadline() : MonotonicTime::min();
  const MonotonicTime now = scheduler_.get_recent_time();
  const bool should_block = now < deadline;
  if (should_block) arm_timer(deadline, now);
  const auto max_count = static_cast<int>(is_saturated_ ? saturated_event_count : events_.size());
  const int event_count =
      std::max(::epoll_wait(epoll_.get(), events_.data(), max_count, should_block ? -1 : 0), 0);
  is_saturated_ = event_count == max_count;
  pending_events_ = std::span(events_).first(event_count);
}

void EventLoop::read_priority_descriptors() {
  // One read takes at most the shared buffer, which is less than the replies to a full turn.
  constexpr int max_round_count = 8;
  std::vector<pollfd> descriptors;
  descriptors.reserve(priority_owners_.size());
  for (const auto& [descriptor, owner] : priority_owners_)
    descriptors.push_back({descriptor, POLLIN});
  for (int round = 0; round < max_round_count && !descriptors.empty(); ++round) {
    if (::poll(descriptors.data(), descriptors.size(), 0) <= 0) return;
    std::erase_if(descriptors, [](const pollfd& entry) { return entry.revents != POLLIN; });
    for (const pollfd& entry : descriptors) {
      // An earlier handler may have closed it.
      const auto owner = priority_owners_.find(entry.fd);
      if (owner != priority_owners_.end()) owner->second->handle_events(EPOLLIN);
    }
  }
}

void EventLoop::run_turn() {
  poll_events();
  scheduler_.begin_turn();
  while (!pending_events_.empty()) {
    const epoll_event event = pending_events_.front();
    pending_events_ = pending_events_.subspan(1);
    if (!pending_events_.empty() && pending_events_.front().data.ptr != nullptr) {
      prefetch_bytes(pending_events_.front().data.ptr, prefetched_owner_bytes);
    }
    if (event.data.ptr != nullptr) {
      static_cast<Pollable*>(event.data.ptr)->handle_events(event.events);
    }
  }
  if (is_saturated_) read_priority_descriptors();
  scheduler_.run_urgent_tasks(scheduler_.get_recent_time());
  send_output();
  scheduler_.run_long_tasks();
  run_deferred_call();
  is_transfer_phase_ = true;
  transfer_time_ = {};
  send_output();
  is_transfer_phase_ = false;
  scheduler_.end_turn();
}

void EventLoop::send_output() {
  IntrusiveList<Pollable> owners;
  owners.swap(end_of_turn_);
  while (!owners.empty()) {
    Pollable& owner = owners.front();
    owners.pop_front();
    if (!owners.empty()) prefetch_bytes(&owners.front(), prefetched_owner_bytes);
    owner.handle_end_of_turn();
  }
}

}  // namespace waybill
