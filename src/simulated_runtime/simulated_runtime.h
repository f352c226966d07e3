#pragma once

#include <functional>
#include <optional>
#include <string>
#include <type_traits>

#include "runtime/step.h"
#include "runtime/task_group.h"
#include "simulated_runtime/simulated_executor.h"
#include "simulated_runtime/simulated_file_system.h"
#include "simulated_runtime/simulated_network.h"
#include "simulated_runtime/world.h"

namespace waybill::simulated_runtime {

// One process on one host of a World:
//
//   World world(seed);
//   SimulatedRuntime runtime(world, "shard0-0");
//   Service service(runtime);  // May listen on "shard0-0:7000".
//   Status status = runtime.run_task(service.do_work());
//
// To restart it: call crash() or lose_power(), destroy the objects built on it and then the
// runtime, and construct a new runtime with the same host name. The host keeps its disk and clock.
class SimulatedRuntime final : public Runtime {
 public:
  SimulatedRuntime(World& world, const std::string& host_name)
      : SimulatedRuntime(world, world.get_host(host_name), nullptr) {}
  ~SimulatedRuntime() override;

  // Runs the world until `task` completes in this process. Aborts after `timeout`.
  template <typename T>
  T run_task(Task<T> task, Duration timeout = 600s);
  template <typename Awaiter>
    requires requires(Awaiter awaiter) { awaiter.await_resume(); }
  auto run_task(Awaiter step, Duration timeout = 600s) {
    return run_task(make_task(std::move(step)), timeout);
  }

  // Kills the process: connections close and no later call has an external effect. Unsynced
  // writes survive in the host's page cache.
  void crash() { halt(true); }
  // Crashes the host: also drops or tears unsynced writes, deletes memory-backed files, restarts
  // the monotonic clock and leaves peers' connections open. May follow crash().
  void lose_power();
  // As SIGSTOP and SIGCONT.
  void pause() { is_paused_ = true; }
  void resume() { is_paused_ = false; }

  bool is_paused() const { return is_paused_ || (parent_ != nullptr && parent_->is_paused_); }
  bool has_crashed() const { return !mailbox_->is_open; }
  // The argument of the first stop_on_fatal_error before a crash.
  const std::optional<std::string>& get_fatal_error() const { return fatal_error_; }
  Host& get_host() { return host_; }

  MonotonicTime get_monotonic_time() override;
  MonotonicTime measure_work(std::uint64_t resumed_task_count,
                             std::uint64_t work_unit_count) override;
  Duration get_cpu_time() override { return cpu_time_; }
  Duration get_run_queue_time() override { return run_queue_time_; }
  WallTime read_host_clock() override { return host_.clock.get_wall_time() + host_.turn_cpu_time; }
  std::uint64_t generate_random() override { return random_.generate(); }
  Network& get_network() override { return network_; }
  FileSystem& get_file_system() override { return file_system_; }
  Executor& get_executor() override { return executor_; }
  Result<std::unique_ptr<Reactor>> start_reactor() override;
  void stop_on_fatal_error(std::string_view reason) override;

 private:
  friend class SimulatedReactor;
  friend class World;

  // `parent` is null except for the runtime of a reactor.
  SimulatedRuntime(World& world, Host& host, SimulatedRuntime* parent);

  template <typename T>
  static Task<bool> run_void_task(Task<T> task) {
    co_await task;
    co_return true;
  }

  void halt(bool notifies_peers);
  SimulatedTime get_next_turn_time();
  void run_turn();

  World& world_;
  Host& host_;
  SimulatedRuntime* parent_;
  Random random_;
  std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
  SimulatedNetwork network_;
  SimulatedFileSystem file_system_;
  SimulatedExecutor executor_;
  SimulatedTime busy_until_{};
  // Of the finished turns.
  Duration cpu_time_{};
  Duration run_queue_time_{};
  // The cost of the work in this turn that the host does not charge for.
  Duration uncharged_time_{};
  bool is_paused_ = false;
  std::optional<std::string> fatal_error_;
};

template <typename T>
T SimulatedRuntime::run_task(Task<T> task, Duration timeout) {
  if constexpr (std::is_void_v<T>) {
    run_task(run_void_task(std::move(task)), timeout);
  } else {
    std::optional<T> result;
    TaskGroup group(*this);
    group.spawn(task_internal::store_result(std::move(task), result, nullptr));
    CHECK(world_.run_until([&] { return result.has_value(); }, timeout),
          "the task on host {} did not complete in {} s; fatal error: {}", host_.name,
          to_seconds(timeout), fatal_error_.value_or("none"));
    return std::move(*result);
  }
}

}  // namespace waybill::simulated_runtime
