#include "rpc/io/io_thread_pool.h"

#include <algorithm>
#include <numeric>

#include "rpc/io/io_thread.h"

namespace waybill::rpc {
namespace {

constexpr Duration window_duration = 100ms;
// Routers' ticks already batch each connection's requests, so a thread's ticks only save wake-ups.
// A busy member needs the rest of the latency budget for its queues.
constexpr Duration max_pacing_period = 1ms;
// While the member is not paced, but its loop is busy even without sockets. Requests then queue for
// the loop about this long in any case, and without ticks the threads wake for almost each of them.
constexpr Duration min_pacing_period = 300us;
// Consecutive jobs go to one thread, so that they share a wake-up.
constexpr std::uint64_t consecutive_job_count = 16;
constexpr std::size_t max_thread_job_count = 64;
constexpr Duration start_retry_delay = 10s;

Duration select_thread_period(const Pacer& pacer, bool is_loop_busy) {
  if (pacer.is_paced()) return std::min(pacer.get_period(), max_pacing_period);
  const bool is_pacing_enabled = pacer.get_window_end() != no_deadline;
  return is_pacing_enabled && is_loop_busy ? min_pacing_period : Duration();
}

}  // namespace

IoThreadPool::IoThreadPool(Runtime& runtime, const IoOptions& options)
    : runtime_(runtime),
      options_(options),
      controller_(options.thread_count, options.busy_percent),
      used_thread_gauge_(runtime.get_metrics().get_gauge(
          "waybill_io_threads", "I/O threads that serve routers' connections.")),
      stream_gauge_(runtime.get_metrics().get_gauge("waybill_io_thread_connections",
                                                    "Routers' connections on I/O threads.")),
      cpu_time_counter_(runtime.get_metrics().get_counter(
          "waybill_io_thread_cpu_microseconds_total", "CPU time of all I/O threads.")),
      request_arrived_(runtime),
      tasks_(runtime, WorkClass::control) {
  tasks_.spawn(control_threads());
}

IoThreadPool::~IoThreadPool() = default;

Executor* IoThreadPool::find_executor() {
  if (used_thread_count_ == 0 || !(controller_.should_move_jobs() || options_.shuffles_connections))
    return nullptr;
  IoThread& thread = *threads_[job_count_++ / consecutive_job_count % used_thread_count_];
  return thread.get_job_count() < max_thread_job_count ? &thread : nullptr;
}

Task<> IoThreadPool::control_threads() {
  for (bool is_idle = true;;) {
    if (is_idle) {
      if (request_count_ == 0) co_await request_arrived_.wait();
      measure_load();
    }
    co_await sleep_for(runtime_, window_duration);
    const ThreadCountController::Load load = measure_load();
    controller_.observe_load(load);
    used_thread_count_ = start_threads(options_.shuffles_connections ? options_.thread_count
                                                                     : controller_.get_count());
    options_.shuffles_connections ? shuffle_streams(used_thread_count_)
                                  : balance_streams(used_thread_count_);

    const std::vector<std::size_t> counts = count_streams();
    const Duration period =
        select_thread_period(runtime_.get_pacer(), controller_.should_move_jobs());
    for (std::size_t index = 0; index < threads_.size(); ++index) {
      threads_[index]->set_pacing_period(counts[index] > 0 ? period : Duration());
    }
    used_thread_gauge_.set_value(double(counts.size() - std::ranges::count(counts, 0)));
    const std::size_t stream_count = std::reduce(counts.begin(), counts.end());
    stream_gauge_.set_value(double(stream_count));
    is_idle = load.request_count == 0 && stream_count == 0;
  }
}

ThreadCountController::Load IoThreadPool::measure_load() {
  const MonotonicTime now = runtime_.get_monotonic_time();
  const Duration loop_time =
      runtime_.get_cpu_time() - runtime_.get_scheduler().get_long_task_time();
  Duration thread_time{};
  for (const auto& thread : threads_) thread_time += thread->get_cpu_time();
  cpu_time_counter_.increment(thread_time / 1us - thread_time_ / 1us);
  return {now - std::exchange(measurement_time_, now), std::exchange(request_count_, 0),
          std::exchange(input_count_, 0), loop_time - std::exchange(loop_time_, loop_time),
          thread_time - std::exchange(thread_time_, thread_time)};
}

std::size_t IoThreadPool::start_threads(std::size_t count) {
  while (threads_.size() < count && measurement_time_ >= start_retry_time_) {
    Result<std::unique_ptr<Reactor>> reactor = runtime_.start_reactor();
    if (reactor.ok()) {
      threads_.push_back(std::make_unique<IoThread>(runtime_, *std::move(reactor)));
    } else {
      WAYBILL_LOG(runtime_, warning, "io_thread_not_started", "running_count={} cause={}",
                  threads_.size(), reactor.error().message);
      start_retry_time_ = measurement_time_ + start_retry_delay;
    }
  }
  return std::min(count, threads_.size());
}

std::size_t IoThreadPool::find_thread_index(const MovableStream& stream) const {
  return std::ranges::find(threads_, stream.get_thread(), &std::unique_ptr<IoThread>::get) -
         threads_.begin();
}

std::vector<std::size_t> IoThreadPool::count_streams() const {
  std::vector<std::size_t> counts(threads_.size());
  for (const MovableStream& stream : streams_) {
    if (stream.get_thread() != nullptr) ++counts[find_thread_index(stream)];
  }
  return counts;
}

// Moves only the streams that must move for the threads' counts to differ by one at most.
void IoThreadPool::balance_streams(std::size_t thread_count) {
  if (thread_count == 0) {
    if (threads_.empty()) return;
    for (MovableStream& stream : streams_) stream.move_to(nullptr);
    return;
  }
  std::vector<std::size_t> counts = count_streams();
  counts.resize(thread_count);
  for (MovableStream& stream : streams_) {
    const auto least_count = std::ranges::min_element(counts);
    const std::size_t index = find_thread_index(stream);
    if (index < thread_count) {
      if (counts[index] <= *least_count + 1) continue;
      --counts[index];
    }
    ++*least_count;
    stream.move_to(threads_[least_count - counts.begin()].get());
  }
}

void IoThreadPool::shuffle_streams(std::size_t thread_count) {
  for (MovableStream& stream : streams_) {
    const std::size_t index = runtime_.generate_random_below(thread_count + 1);
    stream.move_to(index < thread_count ? threads_[index].get() : nullptr);
  }
}

}  // namespace waybill::rpc
