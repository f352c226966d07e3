#pragma once

#include <memory>
#include <vector>

#include "rpc/io/io_options.h"
#include "rpc/io/movable_stream.h"
#include "rpc/io/thread_count_controller.h"
#include "runtime/executor.h"
#include "runtime/task_group.h"

namespace waybill::rpc {

// Spreads the connections of routers over as many I/O threads as the load requires. A thread starts
// when it is first needed, and a pool without requests has no timer. It outlives the streams.
class IoThreadPool {
 public:
  // Requires options.thread_count > 0.
  IoThreadPool(Runtime& runtime, const IoOptions& options);
  ~IoThreadPool();

  // Call it for each point request of a router. From the first, the pool moves `stream`.
  void record_request(MovableStream& stream) {
    if (!stream.is_linked()) streams_.push_back(stream);
    if (request_count_++ == 0) request_arrived_.notify_all();
  }
  // Call it after the requests of each read of a socket.
  void record_input(const MovableStream& stream) { input_count_ += stream.is_linked() ? 1 : 0; }

  // Returns a thread in use that can take a job of a quantum at most, or null. A caller that gets
  // null does the work on the state loop, where admission control sees its cost.
  Executor* find_executor();

 private:
  Task<> control_threads();
  ThreadCountController::Load measure_load();
  // Returns how many of `count` threads are running.
  std::size_t start_threads(std::size_t count);
  void balance_streams(std::size_t thread_count);
  void shuffle_streams(std::size_t thread_count);
  // Returns the number of streams on each thread.
  std::vector<std::size_t> count_streams() const;
  // That of the state loop is threads_.size().
  std::size_t find_thread_index(const MovableStream& stream) const;

  Runtime& runtime_;
  IoOptions options_;
  ThreadCountController controller_;
  std::vector<std::unique_ptr<IoThread>> threads_;
  // The first so many of threads_ are in use.
  std::size_t used_thread_count_ = 0;
  // Of find_executor.
  std::uint64_t job_count_ = 0;
  IntrusiveList<MovableStream> streams_;
  // Since the last measure_load.
  std::uint64_t request_count_ = 0;
  std::uint64_t input_count_ = 0;
  // The totals at the last measure_load.
  MonotonicTime measurement_time_;
  Duration loop_time_{};
  Duration thread_time_{};
  MonotonicTime start_retry_time_ = MonotonicTime::min();
  Gauge& used_thread_gauge_;
  Gauge& stream_gauge_;
  Counter& cpu_time_counter_;
  Condition request_arrived_;
  TaskGroup tasks_;
};

}  // namespace waybill::rpc
