#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <tuple>
#include <vector>

#include "base/time.h"

namespace waybill::simulated_runtime {

// True time since the start of the simulation. No node can observe it.
using SimulatedTime = Duration;

// Requires bytes_per_second > 0.
constexpr Duration get_transfer_time(std::uint64_t byte_count, std::uint64_t bytes_per_second) {
  return Duration(1s) * static_cast<std::int64_t>(byte_count) /
         static_cast<std::int64_t>(bytes_per_second);
}

// Callbacks ordered by time, then by insertion.
class EventQueue {
 public:
  using Callback = std::function<void()>;

  SimulatedTime get_time() const { return time_; }
  void advance_time(SimulatedTime time) { time_ = std::max(time_, time); }

  void schedule_at(SimulatedTime time, Callback callback) {
    events_.push_back({std::max(time, time_), next_sequence_++, std::move(callback)});
    std::ranges::push_heap(events_, is_later);
  }
  void schedule_after(Duration delay, Callback callback) {
    schedule_at(time_ + delay, std::move(callback));
  }

  SimulatedTime get_next_event_time() const {
    return events_.empty() ? SimulatedTime::max() : events_.front().time;
  }

  // Requires a scheduled event.
  void run_next_event() {
    std::ranges::pop_heap(events_, is_later);
    const Event event = std::move(events_.back());
    events_.pop_back();
    advance_time(event.time);
    event.callback();
  }

 private:
  struct Event {
    SimulatedTime time;
    std::uint64_t sequence;
    Callback callback;
  };

  static constexpr auto is_later = [](const Event& left, const Event& right) {
    return std::tie(left.time, left.sequence) > std::tie(right.time, right.sequence);
  };

  SimulatedTime time_{};
  std::uint64_t next_sequence_ = 0;
  std::vector<Event> events_;
};

}  // namespace waybill::simulated_runtime
