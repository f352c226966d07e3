#pragma once

#include <sys/epoll.h>

#include <array>
#include <cstdint>
#include <ctime>
#include <map>
#include <optional>
#include <span>

#include "runtime/pacer.h"
#include "runtime/real/posix.h"
#include "runtime/scheduler.h"

namespace waybill {

Duration read_clock(clockid_t clock);
MonotonicTime read_boot_clock();

// A file descriptor's owner.
class Pollable : public ListHook<> {
 public:
  // `events` is a mask of EPOLL flags.
  virtual void handle_events(std::uint32_t events) = 0;
  // Called once for any number of EventLoop::request_end_of_turn calls in a turn.
  virtual void handle_end_of_turn() {}
  // The next event is for this owner.
  virtual void prefetch_handler() const {}

 protected:
  ~Pollable() = default;
};

// Drives a Scheduler from epoll.
class EventLoop {
 public:
  // Those that a loop needs for itself.
  struct Descriptors {
    static Result<Descriptors> open();

    FileDescriptor epoll;
    FileDescriptor urgent_epoll;
    FileDescriptor bulk_epoll;
    FileDescriptor rotation_event;
    FileDescriptor bulk_rotation_event;
    FileDescriptor timer;
  };

  EventLoop(Scheduler& scheduler, Pacer& pacer,
            Descriptors descriptors = Descriptors::open().value());

  // A turn dispatches the events of only a few descriptors with `is_bulk`, in rotation. Pass the
  // same value in every call for a descriptor.
  void add_descriptor(int descriptor, std::uint32_t events, Pollable& owner, bool is_bulk = false);
  void modify_descriptor(int descriptor, std::uint32_t events, Pollable& owner, bool is_bulk);
  // Epoll serves ready descriptors in rotation. While more are ready than one turn takes, this
  // added descriptor is still read in every turn, so that replies keep up with the requests that
  // cause them.
  void prioritize_descriptor(int descriptor, Pollable& owner) {
    priority_owners_[descriptor] = &owner;
  }
  // Between the ticks of a paced loop, only the input of urgent descriptors starts a turn. A
  // descriptor must have been added, and must no longer be urgent when it is removed.
  void add_urgent_descriptor(int descriptor, std::uint32_t events, Pollable& owner);
  void remove_urgent_descriptor(int descriptor);
  // More of a large message is about to arrive on an urgent descriptor, so the next wait ends as
  // soon as it does, even if the loop polls its replies.
  void expect_input() { expects_input_ = true; }
  // Also discards the owner's events that were polled but not yet dispatched.
  void remove_descriptor(int descriptor, Pollable& owner, bool is_bulk = false);
  // Owners with priority go first, so that other nodes work while this one sends its replies. A
  // saturated router serves them only once in a few turns, so that its requests share messages.
  void request_end_of_turn(Pollable& owner, bool has_priority) {
    if (owner.is_linked()) return;
    (has_priority ? priority_end_of_turn_ : end_of_turn_).push_back(owner);
  }

  // handle_end_of_turn is called after the urgent tasks, and after the long ones. Large messages
  // are transferred only in the second phase, and those of clients share one quantum per turn. An
  // owner that finds it used up does nothing, and epoll reports its descriptor again.
  bool is_transfer_phase() const { return is_transfer_phase_; }
  bool has_transfer_budget() const { return transfer_time_ < Scheduler::get_quantum(); }
  void charge_transfer(Duration duration) { transfer_time_ += duration; }

  // See Network::get_input_delay.
  Duration get_input_delay() const { return rotation_.get_delay(scheduler_.get_recent_time()); }
  // The same for the descriptors with `is_bulk`.
  Duration get_bulk_input_delay() const {
    return bulk_rotation_.get_delay(scheduler_.get_recent_time());
  }

  // Waits for I/O or a timer, dispatches events, runs ready coroutines, then sends output.
  void run_turn();

 private:
  struct ReadyFlag final : Pollable {
    void handle_events(std::uint32_t /*events*/) override { is_set = true; }

    bool is_set = false;
  };

  // Measures how long epoll takes to serve all ready descriptors once. It signals a descriptor of
  // its own, which epoll reports after those that were ready then.
  class RotationTimer final : Pollable {
   public:
    RotationTimer(const FileDescriptor& epoll, FileDescriptor event);

    // Call it after dispatching the events of each poll.
    void observe_poll(bool is_saturated, MonotonicTime now);
    Duration get_delay(MonotonicTime now) const;

   private:
    void handle_events(std::uint32_t /*events*/) override { has_ended_ = true; }

    FileDescriptor event_;
    std::optional<MonotonicTime> start_time_;
    bool has_ended_ = false;
    // Of the last rotation. Null unless the last poll was saturated.
    std::optional<Duration> duration_;
  };

  void arm_timer(MonotonicTime deadline, MonotonicTime now);
  // Waits for events or for the scheduler's next deadline, fills pending_events_ and begins a turn.
  void poll_events();
  // Returns false once the tick is due. Otherwise pending_events_ has urgent events, if any.
  bool poll_before_tick(MonotonicTime deadline);
  void wait_for_events(const FileDescriptor& epoll, MonotonicTime deadline, MonotonicTime now);
  void dispatch_pending_events();
  void dispatch_bulk_events();
  void update_pacer();
  // Decides whether this turn serves priority_end_of_turn_.
  void update_deferral();
  void read_priority_descriptors();
  void send_output();

  Scheduler& scheduler_;
  Pacer& pacer_;
  FileDescriptor epoll_;
  FileDescriptor urgent_epoll_;
  // Itself a descriptor of epoll_, whose owner is bulk_ready_.
  FileDescriptor bulk_epoll_;
  ReadyFlag bulk_ready_;
  RotationTimer rotation_;
  RotationTimer bulk_rotation_;
  FileDescriptor timer_;
  MonotonicTime timer_deadline_ = no_deadline;
  // When all descriptors were last polled.
  MonotonicTime full_poll_time_{};
  std::array<epoll_event, 256> events_{};
  std::span<epoll_event> pending_events_;
  // True if the last poll returned as many events as it asked for.
  bool is_saturated_ = false;
  bool expects_input_ = false;
  bool is_transfer_phase_ = false;
  Duration transfer_time_{};
  std::map<int, Pollable*> priority_owners_;
  IntrusiveList<Pollable> priority_end_of_turn_;
  IntrusiveList<Pollable> end_of_turn_;
  // The consecutive turns, including this one, that have not served priority_end_of_turn_.
  int deferred_turn_count_ = 0;
  MonotonicTime deferral_start_time_;
};

}  // namespace waybill
