#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>

#include "runtime/network.h"
#include "runtime/real/tls.h"
#include "runtime/task_group.h"

namespace waybill {

struct RealRuntimeOptions {
  // The "node" field of log records, which go to standard error as JSON lines.
  std::string node_name;
  LogLevel log_level = LogLevel::info;
  std::size_t read_thread_count = 32;
  // Enables wait_for_termination_signal. It blocks SIGINT and SIGTERM in the calling thread, so
  // construct the runtime before any other thread starts.
  bool handles_termination_signals = false;
  // With handles_termination_signals: SIGHUP is logged and has no other effect.
  bool ignores_hangup = false;
};

// The runtime on real clocks, sockets, files and threads. Each instance is used by one thread.
class RealRuntime final : public Runtime {
 public:
  explicit RealRuntime(const RealRuntimeOptions& options = {});
  ~RealRuntime() override;

  // Applies to later listeners and connections of `channel`.
  Status enable_tls(Channel channel, const TlsFiles& files);

  // Runs the event loop until `task` completes, and returns its result.
  void run_task(Task<> task);
  template <typename T>
  T run_task(Task<T> task) {
    std::optional<T> result;
    run_task(task_internal::store_result(std::move(task), result, nullptr));
    return std::move(*result);
  }

  // Suspends until the process receives SIGINT or SIGTERM; each signal completes one call.
  Task<> wait_for_termination_signal();

  MonotonicTime get_monotonic_time() override;
  MonotonicTime measure_work(std::uint64_t resumed_task_count,
                             std::uint64_t work_unit_count) override;
  Duration get_cpu_time() override;
  Duration get_run_queue_time() override;
  WallTime read_host_clock() override;
  std::uint64_t generate_random() override;
  Network& get_network() override;
  FileSystem& get_file_system() override;
  Executor& get_executor() override;
  Result<std::unique_ptr<Reactor>> start_reactor() override;
  void stop_on_fatal_error(std::string_view reason) override;

 private:
  struct Components;

  std::unique_ptr<Components> components_;
  std::array<std::uint64_t, 32> random_values_{};
  std::size_t random_value_count_ = 0;
};

}  // namespace waybill
