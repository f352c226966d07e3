#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace waybill::rpc {

// Decides how many I/O threads serve the routers' connections. A thread adds two hand-overs to each
// request, which cost CPU time and latency, so the count is zero while the state loop keeps up by
// itself. It does no I/O. See journal/io_threads.md.
class ThreadCountController {
 public:
  // The measurements of one window.
  struct Load {
    Duration elapsed;
    std::uint64_t request_count;
    // The reads of sockets that delivered them.
    std::uint64_t input_count;
    // The state loop's CPU time, without its bulk and maintenance work, which only fills the rest.
    Duration loop_time;
    // The CPU time of all I/O threads together.
    Duration thread_time;
  };

  // Threads are used once the loop is busy for `busy_percent` of the time. Zero always uses all.
  ThreadCountController(std::size_t max_count, std::uint32_t busy_percent)
      : max_count_(max_count),
        busy_share_(busy_percent / 100.0),
        count_(busy_percent == 0 ? max_count : 0),
        should_move_jobs_(busy_percent == 0) {}

  void observe_load(const Load& load);
  std::size_t get_count() const { return count_; }
  // Whether the threads take jobs too. A job's hand-overs cost about as much CPU time as a simple
  // projection, so they do only if the loop is busy even without its sockets.
  bool should_move_jobs() const { return should_move_jobs_; }

 private:
  void set_count(std::size_t count);

  std::size_t max_count_;
  double busy_share_;
  std::size_t count_;
  bool should_move_jobs_;
  // Consecutive windows in which the loop needed threads, no thread was needed, and one thread
  // fewer would have sufficed.
  int busy_window_count_ = 0;
  int idle_window_count_ = 0;
  int surplus_window_count_ = 0;
  // Requests per second that made the loop busy without threads.
  double busy_rate_ = 0;
};

}  // namespace waybill::rpc
