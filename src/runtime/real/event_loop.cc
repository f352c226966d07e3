#include "runtime/real/event_loop.h"

#include <poll.h>
#include <sys/eventfd.h>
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
// With many shards, one such turn has about one request for each. See journal/router_steps.md.
constexpr int saturated_turns_per_flush = 8;
// Slow turns must not make a shard seem slow.
constexpr Duration max_flush_delay = 10ms;
// Events of bulk descriptors per turn. Their requests and replies take about a quantum together.
constexpr int bulk_event_count = 4;

timespec to_timespec(MonotonicTime time) {
  const Duration since_boot = time.time_since_epoch();
  return {since_boot / 1s, (since_boot % 1s).count()};
}

void control_descriptor(const FileDescriptor& epoll, int operation, int descriptor,
                        std::uint32_t events, Pollable* owner) {
  epoll_event event{.events = events, .data = {.ptr = owner}};
  const int result = ::epoll_ctl(epoll.get(), operation, descriptor, &event);
  CHECK(result == 0, "{}", make_system_error("epoll_ctl", std::to_string(descriptor)).message);
}

}  // namespace

Duration read_clock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

MonotonicTime read_boot_clock() { return MonotonicTime(read_clock(CLOCK_BOOTTIME)); }

EventLoop::RotationTimer::RotationTimer(const FileDescriptor& epoll, FileDescriptor event)
    : event_(std::move(event)) {
  control_descriptor(epoll, EPOLL_CTL_ADD, event_.get(), EPOLLIN | EPOLLET, this);
}

void EventLoop::RotationTimer::observe_poll(bool is_saturated, MonotonicTime now) {
  if (std::exchange(has_ended_, false)) {
    duration_ = now - std::exchange(start_time_, std::nullopt).value_or(now);
  }
  if (!is_saturated) return duration_.reset();
  duration_ = duration_.value_or(Duration());
  if (start_time_) return;
  start_time_ = now;
  ::eventfd_write(event_.get(), 1);
}

Duration EventLoop::RotationTimer::get_delay(MonotonicTime now) const {
  return duration_ ? std::max(*duration_, now - start_time_.value_or(now)) : Duration();
}

Result<EventLoop::Descriptors> EventLoop::Descriptors::open() {
  bool are_open = true;
  const auto own_descriptor = [&](int descriptor) {
    are_open = are_open && descriptor >= 0;
    return FileDescriptor(descriptor);
  };
  Descriptors descriptors{
      own_descriptor(::epoll_create1(EPOLL_CLOEXEC)),
      own_descriptor(::epoll_create1(EPOLL_CLOEXEC)),
      own_descriptor(::epoll_create1(EPOLL_CLOEXEC)),
      own_descriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      own_descriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      own_descriptor(::timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK))};
  if (!are_open) return make_system_error("create", "an event loop");
  return descriptors;
}

EventLoop::EventLoop(Scheduler& scheduler, Pacer& pacer, Descriptors descriptors)
    : scheduler_(scheduler),
      pacer_(pacer),
      epoll_(std::move(descriptors.epoll)),
      urgent_epoll_(std::move(descriptors.urgent_epoll)),
      bulk_epoll_(std::move(descriptors.bulk_epoll)),
      rotation_(epoll_, std::move(descriptors.rotation_event)),
      bulk_rotation_(bulk_epoll_, std::move(descriptors.bulk_rotation_event)),
      timer_(std::move(descriptors.timer)) {
  // Edge-triggered, so the expiration count never has to be read.
  control_descriptor(epoll_, EPOLL_CTL_ADD, timer_.get(), EPOLLIN | EPOLLET, nullptr);
  control_descriptor(urgent_epoll_, EPOLL_CTL_ADD, timer_.get(), EPOLLIN | EPOLLET, nullptr);
  add_descriptor(bulk_epoll_.get(), EPOLLIN, bulk_ready_);
}

void EventLoop::add_urgent_descriptor(int descriptor, std::uint32_t events, Pollable& owner) {
  control_descriptor(urgent_epoll_, EPOLL_CTL_ADD, descriptor, events, &owner);
}

void EventLoop::remove_urgent_descriptor(int descriptor) {
  control_descriptor(urgent_epoll_, EPOLL_CTL_DEL, descriptor, 0, nullptr);
}

void EventLoop::add_descriptor(int descriptor, std::uint32_t events, Pollable& owner,
                               bool is_bulk) {
  control_descriptor(is_bulk ? bulk_epoll_ : epoll_, EPOLL_CTL_ADD, descriptor, events, &owner);
}

void EventLoop::modify_descriptor(int descriptor, std::uint32_t events, Pollable& owner,
                                  bool is_bulk) {
  control_descriptor(is_bulk ? bulk_epoll_ : epoll_, EPOLL_CTL_MOD, descriptor, events, &owner);
}

void EventLoop::remove_descriptor(int descriptor, Pollable& owner, bool is_bulk) {
  control_descriptor(is_bulk ? bulk_epoll_ : epoll_, EPOLL_CTL_DEL, descriptor, 0, nullptr);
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

void EventLoop::wait_for_events(const FileDescriptor& epoll, MonotonicTime deadline,
                                MonotonicTime now) {
  const bool should_block = now < deadline;
  if (should_block) arm_timer(deadline, now);
  const auto max_count = static_cast<int>(is_saturated_ ? saturated_event_count : events_.size());
  const int event_count =
      std::max(::epoll_wait(epoll.get(), events_.data(), max_count, should_block ? -1 : 0), 0);
  is_saturated_ = event_count == max_count;
  pending_events_ = std::span(events_).first(event_count);
}

bool EventLoop::poll_before_tick(MonotonicTime deadline) {
  const MonotonicTime tick = full_poll_time_ + pacer_.get_period();
  const MonotonicTime now = scheduler_.get_recent_time();
  if (now >= tick) return false;
  const bool has_work = deadline <= now;
  if (!std::exchange(expects_input_, false) && !has_work && pacer_.should_poll_replies()) {
    // An early return after a signal only makes this tick early.
    const timespec wake_time = to_timespec(tick);
    ::clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &wake_time, nullptr);
    return false;
  }
  // Timers that are not yet due wait for the tick too.
  wait_for_events(urgent_epoll_, has_work ? now : tick, now);
  return read_boot_clock() < tick;
}

void EventLoop::poll_events() {
  const MonotonicTime deadline = end_of_turn_.empty() && priority_end_of_turn_.empty()
                                     ? scheduler_.get_next_deadline()
                                     : MonotonicTime::min();
  const MonotonicTime now = scheduler_.get_recent_time();
  const bool is_paced =
      !is_saturated_ && pacer_.get_period() > Duration() && pacer_.should_wait_for_tick(now);
  const bool is_full_poll = !is_paced || !poll_before_tick(deadline);
  // This also reports the urgent events that have just been polled.
  if (is_full_poll) wait_for_events(epoll_, is_paced ? now : deadline, now);
  scheduler_.begin_turn();
  if (is_full_poll) full_poll_time_ = scheduler_.get_recent_time();
}

void EventLoop::update_pacer() {
  const MonotonicTime now = scheduler_.get_recent_time();
  if (transfer_time_ > Duration() || scheduler_.has_ready_task(WorkClass::bulk)) {
    pacer_.record_bulk_turn(now);
  } else if (scheduler_.has_ready_task(WorkClass::maintenance)) {
    pacer_.suspend_ticks(now);
  }
  if (now >= pacer_.get_window_end()) pacer_.evaluate_window(now);
}

void EventLoop::update_deferral() {
  const MonotonicTime now = scheduler_.get_recent_time();
  if (deferred_turn_count_++ == 0) deferral_start_time_ = now;
  if (!is_saturated_ || !pacer_.has_clients() ||
      deferred_turn_count_ == saturated_turns_per_flush ||
      now - deferral_start_time_ >= max_flush_delay) {
    deferred_turn_count_ = 0;
  }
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

void EventLoop::dispatch_pending_events() {
  const auto find_owner = [this](std::size_t index) {
    return index < pending_events_.size() ? static_cast<Pollable*>(pending_events_[index].data.ptr)
                                          : nullptr;
  };
  for (const std::size_t index : {0, 1}) {
    if (const Pollable* owner = find_owner(index)) prefetch_bytes(owner, prefetched_owner_bytes);
  }
  while (!pending_events_.empty()) {
    if (const Pollable* owner = find_owner(2)) prefetch_bytes(owner, prefetched_owner_bytes);
    if (const Pollable* owner = find_owner(1)) owner->prefetch_handler();
    const epoll_event event = pending_events_.front();
    pending_events_ = pending_events_.subspan(1);
    if (event.data.ptr != nullptr) {
      static_cast<Pollable*>(event.data.ptr)->handle_events(event.events);
    }
  }
}

void EventLoop::dispatch_bulk_events() {
  const int event_count =
      std::max(::epoll_wait(bulk_epoll_.get(), events_.data(), bulk_event_count, 0), 0);
  // The remaining descriptors must not wait for one tick each.
  if (event_count == bulk_event_count) pacer_.suspend_ticks(scheduler_.get_recent_time());
  pending_events_ = std::span(events_).first(event_count);
  dispatch_pending_events();
  bulk_rotation_.observe_poll(event_count == bulk_event_count, scheduler_.get_recent_time());
}

void EventLoop::run_turn() {
  poll_events();
  dispatch_pending_events();
  rotation_.observe_poll(is_saturated_, scheduler_.get_recent_time());
  if (is_saturated_) read_priority_descriptors();
  // A saturated poll reports bulk_epoll_ only once per rotation.
  if (std::exchange(bulk_ready_.is_set, false) || is_saturated_) {
    dispatch_bulk_events();
  } else {
    bulk_rotation_.observe_poll(false, scheduler_.get_recent_time());
  }
  update_deferral();
  scheduler_.run_urgent_tasks(scheduler_.get_recent_time());
  send_output();
  scheduler_.run_long_tasks();
  run_deferred_call();
  is_transfer_phase_ = true;
  transfer_time_ = {};
  send_output();
  is_transfer_phase_ = false;
  scheduler_.end_turn();
  update_pacer();
}

void EventLoop::send_output() {
  IntrusiveList<Pollable> owners;
  if (deferred_turn_count_ == 0) owners.swap(priority_end_of_turn_);
  owners.splice(owners.end(), end_of_turn_);
  while (!owners.empty()) {
    Pollable& owner = owners.front();
    owners.pop_front();
    if (!owners.empty()) prefetch_bytes(&owners.front(), prefetched_owner_bytes);
    owner.handle_end_of_turn();
  }
}

}  // namespace waybill
