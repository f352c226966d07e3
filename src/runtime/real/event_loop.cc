#include "runtime/real/event_loop.h"

#include <sys/timerfd.h>

#include <algorithm>
#include <ctime>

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

EventLoop::EventLoop(Scheduler& scheduler, Duration poll_interval)
    : scheduler_(scheduler),
      pacer_(poll_interval),
      epoll_(::epoll_create1(EPOLL_CLOEXEC)),
      timer_(::timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK)) {
  CHECK(io_uring_queue_init(256, &ring_, IORING_SETUP_COOP_TASKRUN) == 0);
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
  const MonotonicTime now = read_boot_clock();
  const MonotonicTime poll_time = pacer_.get_next_poll_time();
  const bool is_paced = now < poll_time && now < deadline;
  const bool should_block = !is_paced && now < deadline;
  if (is_paced) {
    const timespec wake_time = to_timespec(std::min(poll_time, deadline));
    ::clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &wake_time, nullptr);
  }
  if (should_block) arm_timer(deadline, now);
  const int event_count =
      std::max(::epoll_wait(epoll_.get(), events_.data(), static_cast<int>(events_.size()),
                            should_block ? -1 : 0),
               0);
  pending_events_ = std::span(events_).first(event_count);
  pacer_.record_poll(read_boot_clock(), event_count, is_paced && poll_time <= deadline);
}

void EventLoop::submit_sends() {
  const unsigned count = io_uring_sq_ready(&ring_);
  if (count == 0) return;
  io_uring_submit_and_wait(&ring_, count);
  for (unsigned index = 0; index < count; ++index) {
    io_uring_cqe* completion = nullptr;
    CHECK(io_uring_wait_cqe(&ring_, &completion) == 0);
    static_cast<Pollable*>(io_uring_cqe_get_data(completion))->handle_send_result(completion->res);
    io_uring_cqe_seen(&ring_, completion);
  }
}

void EventLoop::run_turn() {
  poll_events();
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
  for (Pollable& owner : owners) {
    if (io_uring_sq_space_left(&ring_) == 0) submit_sends();
    owner.queue_send(ring_);
  }
  submit_sends();
  while (!owners.empty()) {
    Pollable& owner = owners.front();
    owners.pop_front();
    owner.handle_end_of_turn();
  }
}

}  // namespace waybill
