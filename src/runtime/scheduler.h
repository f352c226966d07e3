#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <coroutine>
#include <cstdint>

#include "base/time.h"

namespace waybill {

using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
// Base class for elements of an IntrusiveList. An element leaves its list when destroyed.
template <typename Tag = void>
using ListHook = boost::intrusive::list_base_hook<AutoUnlink, boost::intrusive::tag<Tag>>;
template <typename Element, typename Tag = void>
using IntrusiveList = boost::intrusive::list<Element, boost::intrusive::base_hook<ListHook<Tag>>,
                                             boost::intrusive::constant_time_size<false>>;

// A suspended coroutine. It is in at most one list (a wait list or the ready queue), and may also
// have a timer. It lives in the coroutine's frame, so cancellation withdraws both.
struct Waiter : ListHook<> {
  bool operator<(const Waiter& other) const { return deadline < other.deadline; }

  std::coroutine_handle<> handle;
  boost::intrusive::set_member_hook<AutoUnlink> timer_hook;
  MonotonicTime deadline = no_deadline;
  bool timed_out = false;
};
using WaiterList = IntrusiveList<Waiter>;

// One node's ready queue and timers, shared by the real and the simulated runtime. Coroutines
// resume in first-in, first-out order, so a run is deterministic.
class Scheduler {
 public:
  // Removes `waiter` from its wait list, cancels its timer and appends it to the ready queue.
  void wake(Waiter& waiter);
  // Wakes `waiter`, with timed_out set, at waiter.deadline.
  void add_timer(Waiter& waiter) { timers_.insert(waiter); }
  void wake_at_end_of_turn(Waiter& waiter) { end_of_turn_.push_back(waiter); }
  void wake_in_next_turn(Waiter& waiter) { next_turn_.push_back(waiter); }

  // Runs one turn of the event loop: fires the timers due at `now`, then resumes coroutines until
  // none is ready.
  void run_turn(MonotonicTime now);

  std::uint64_t get_turn_count() const { return turn_count_; }

  // Returns when run_turn is next required: MonotonicTime::min() for at once, or no_deadline.
  MonotonicTime get_next_deadline() const;

 private:
  using TimerHook =
      boost::intrusive::member_hook<Waiter, decltype(Waiter::timer_hook), &Waiter::timer_hook>;

  std::uint64_t turn_count_ = 0;
  WaiterList ready_;
  WaiterList end_of_turn_;
  WaiterList next_turn_;
  boost::intrusive::multiset<Waiter, TimerHook, boost::intrusive::constant_time_size<false>>
      timers_;
};

}  // namespace waybill
