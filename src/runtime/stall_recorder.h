#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <optional>
#include <string>

#include "runtime/task_group.h"

namespace waybill {

// Keeps the last five minutes of the node's delays: the loop's lag, each class's queue delay, and
// every DelayGauge. Publishes their maxima as metrics, and logs them as `stall` after a stall.
// A runtime has at most one, because it takes the scheduler's statistics.
class StallRecorder {
 public:
  explicit StallRecorder(Runtime& runtime);

 private:
  struct Source {
    // Returns the maximum of `count` seconds, the latest of which was `age` seconds ago.
    Duration get_maximum(std::size_t age, std::size_t count) const;

    // One per second, the current second first.
    std::deque<Duration> maxima{Duration()};
  };
  struct Stall {
    MonotonicTime start_time;
    MonotonicTime end_time;
    MonotonicTime report_time;
  };

  Task<> run_sampling();
  void take_sample(Duration timer_lateness);
  void record_delay(const std::string& name, Duration delay, bool can_stall = true);
  void finish_second();
  void publish_metrics();
  void report_stall(bool has_ended);

  Runtime& runtime_;
  std::map<std::string, Source> sources_;
  std::optional<Stall> stall_;
  Counter& stall_total_;
  Counter& demotion_total_;
  PerWorkClass<Counter*> cpu_totals_{};
  TaskGroup tasks_;
};

}  // namespace waybill
