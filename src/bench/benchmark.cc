#include "bench/benchmark.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <thread>

#include "bench/cpu_meter.h"
#include "bench/history_file.h"
#include "bench/range_mover.h"
#include "bench/worker.h"

namespace waybill::bench {
namespace {

constexpr Duration poll_interval = 20ms;
// Gives every worker thread time to start before the first scheduled request.
constexpr Duration start_delay = 20ms;

Duration to_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

// Overwrites the previous progress line on a terminal.
void print_progress(std::string_view line) {
  fmt::print(stderr, "{}{}", line, isatty(STDERR_FILENO) != 0 ? "\033[K\r" : "\n");
}

void print_message(std::string_view line) {
  fmt::print(stderr, "{}{}\n", line, isatty(STDERR_FILENO) != 0 ? "\033[K" : "");
}

Status raise_file_limit(std::size_t connection_count) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  if (setrlimit(RLIMIT_NOFILE, &limit) == 0 && limit.rlim_cur > connection_count + 100) return {};
  return make_error(ErrorCode::bad_value, "--connections {} exceeds the limit of {} open files",
                    connection_count, limit.rlim_max);
}

// Runs on the main thread and starts one thread per Worker for each phase.
class Benchmark {
 public:
  Benchmark(RealRuntime& runtime, const Options& options, const Uri& uri, const Mix& mix)
      : runtime_(runtime),
        options_(options),
        workload_(options, uri, mix),
        administrator_(runtime, options, workload_.uri),
        signal_task_(runtime) {}

  Task<Result<Report>> run_phases();

 private:
  Status create_workers();
  Task<> handle_signals();
  Task<Status> run_phase(Phase phase, std::string_view name);
  Status remove_history_file();
  Task<Status> prepare_collection();
  void synchronize_sessions();
  Task<Status> run_workload();
  Task<> monitor_workload();

  RealRuntime& runtime_;
  FileSystem& file_system_ = runtime_.get_file_system();
  const Options& options_;
  Workload workload_;
  Administrator administrator_;
  std::deque<Worker> workers_;
  Report report_;
  bool is_running_workload_ = false;
  TaskGroup signal_task_;
};

Status Benchmark::create_workers() {
  const std::size_t worker_count = std::min(options_.thread_count, options_.connection_count);
  std::vector<RealRuntime*> runtimes = {&runtime_};
  for (std::size_t index = 0; index < worker_count; ++index) {
    const std::size_t first = options_.connection_count * index / worker_count;
    const std::size_t end = options_.connection_count * (index + 1) / worker_count;
    runtimes.push_back(&workers_.emplace_back(workload_, first, end - first).get_runtime());
  }
  if (!workload_.uri.uses_tls) return {};
  TlsFiles files;
  files.authority_file = workload_.uri.tls_ca_file;
  for (RealRuntime* runtime : runtimes)
    RETURN_IF_ERROR(runtime->enable_tls(Channel::client, files));
  return {};
}

Task<> Benchmark::handle_signals() {
  while (true) {
    co_await runtime_.wait_for_termination_signal();
    const MonotonicTime now = runtime_.get_monotonic_time();
    if (!is_running_workload_ || workload_.end_time.load() <= now) {
      print_message("interrupted");
      std::_Exit(130);
    }
    workload_.end_time = now;
  }
}

Task<Status> Benchmark::run_phase(Phase phase, std::string_view name) {
  const MonotonicTime start_time = runtime_.get_monotonic_time();
  workload_.next_phase_index = 0;
  if (!name.empty()) workload_.processed_count = 0;
  std::atomic<std::size_t> running_count = workers_.size();
  std::vector<std::jthread> threads;
  threads.reserve(workers_.size());
  for (Worker& worker : workers_) {
    threads.emplace_back([&worker, &running_count, phase] {
      worker.run_phase(phase);
      --running_count;
    });
  }
  for (std::int64_t poll_count = 1; running_count > 0; ++poll_count) {
    co_await sleep_for(runtime_, poll_interval);
    if (!name.empty() && poll_count % (2s / poll_interval) == 0) {
      print_progress(fmt::format("{} {} of {} shipments", name, workload_.processed_count.load(),
                                 workload_.history.get_index_count()));
    }
  }
  if (workload_.phase_failure_count > 0) {
    co_return make_error(ErrorCode::operation_failed, "{} commands failed",
                         workload_.phase_failure_count.load());
  }
  const Duration elapsed = runtime_.get_monotonic_time() - start_time;
  if (phase == Phase::connect) report_.totals["connect_us"] = to_microseconds(elapsed);
  if (name.empty()) co_return Status();
  if (phase == Phase::load) report_.totals["load_us"] = to_microseconds(elapsed);
  print_message(fmt::format("{} {} shipments in {:.1f} s", name,
                            workload_.history.get_index_count(), to_seconds(elapsed)));
  co_return Status();
}

// Precedes the first write: if the run is interrupted, the file no longer describes the shipments.
Status Benchmark::remove_history_file() {
  if (options_.history_path.empty()) return {};
  return file_system_.remove_path(options_.history_path);
}

Task<Status> Benchmark::prepare_collection() {
  const bool creates_collection = !options_.skips_setup && !options_.skips_load;
  CO_ASSIGN_OR_RETURN(const bool exists, co_await administrator_.check_collection());
  if (!exists && !creates_collection) {
    co_return make_error(ErrorCode::namespace_not_found,
                         "{} does not exist; --skip-setup and --skip-load require an earlier setup",
                         options_.get_namespace());
  }
  CO_ASSIGN_OR_RETURN(const bool has_history, read_history_file(file_system_, workload_));
  if (!options_.skips_load) CO_RETURN_IF_ERROR(remove_history_file());
  const bool is_sharded = options_.range_count > 0;
  // The balancer would merge the empty ranges before the load fills them.
  bool restarts_balancer = false;
  if (is_sharded && (creates_collection || options_.stops_balancer)) {
    CO_ASSIGN_OR_RETURN(const bool was_on, co_await administrator_.stop_balancer());
    restarts_balancer = was_on && !options_.stops_balancer;
  }
  Status status;
  if (creates_collection) {
    print_message(
        fmt::format("creating {} with {} ranges", options_.get_namespace(), options_.range_count));
    status = co_await administrator_.create_collection();
  }
  if (status.ok() && options_.skips_load) {
    if (!has_history) status = co_await run_phase(Phase::import, "imported");
  } else if (status.ok() && !options_.is_setup_only) {
    status = co_await run_phase(Phase::load, "loaded");
  }
  if (restarts_balancer) CO_RETURN_IF_ERROR(co_await administrator_.start_balancer());
  CO_RETURN_IF_ERROR(status);
  if (options_.skips_load && workload_.imported_count == 0) {
    co_return make_error(ErrorCode::no_matching_document,
                         "--skip-load: {} has no shipment of these options",
                         options_.get_namespace());
  }
  if (is_sharded && options_.duration_seconds > 0) {
    CO_ASSIGN_OR_RETURN(Layout layout, co_await administrator_.read_layout());
    workload_.set_layout(std::move(layout));
  }
  co_return Status();
}

// Makes every session causally later than the load, so that followers owe it every shipment.
void Benchmark::synchronize_sessions() {
  Session& first_session = workers_.front().get_clients().front().get_session();
  for (Worker& worker : workers_) {
    for (ShipmentClient& client : worker.get_clients()) {
      first_session.advance_time(client.get_session());
    }
  }
  for (Worker& worker : workers_) {
    for (ShipmentClient& client : worker.get_clients()) {
      client.get_session().advance_time(first_session);
      client.get_session().take_retry_counts();
    }
  }
}

// Prints the progress once a second and measures CPU time from the end of the warm-up.
Task<> Benchmark::monitor_workload() {
  std::optional<CpuMeter> cpu_meter;
  MonotonicTime next_print_time = workload_.start_time + 1s;
  for (bool is_finished = false; !is_finished;) {
    const MonotonicTime next_event_time = std::min(
        {next_print_time, workload_.end_time.load(), runtime_.get_deadline_after(poll_interval),
         cpu_meter ? no_deadline : workload_.measurement_start_time});
    co_await sleep_until(runtime_, next_event_time);
    const MonotonicTime now = runtime_.get_monotonic_time();
    is_finished = now >= workload_.end_time.load();
    if (!cpu_meter && now >= workload_.measurement_start_time)
      cpu_meter.emplace(options_.server_pids);
    if (cpu_meter && (is_finished || now >= next_print_time)) cpu_meter->take_sample();
    if (now < next_print_time) continue;
    std::uint64_t completed_count = 0;
    std::uint64_t error_count = 0;
    std::uint64_t max_latency_us = 0;
    for (Worker& worker : workers_) {
      completed_count += worker.get_progress().operation_count.exchange(0);
      error_count += worker.get_progress().error_count;
      max_latency_us = std::max(max_latency_us, worker.get_progress().max_latency_us.exchange(0));
    }
    print_progress(
        fmt::format("{:4} s {:8} operations/s  max {:7.1f} ms  {} errors  {} violations  {} moves",
                    (next_print_time - workload_.start_time) / 1s, completed_count,
                    static_cast<double>(max_latency_us) / 1e3, error_count,
                    workload_.violation_count.load(), report_.totals["moves"]));
    next_print_time += 1s;
  }
  if (cpu_meter) cpu_meter->write_report(report_);
}

Task<Status> Benchmark::run_workload() {
  synchronize_sessions();
  Duration delay = start_delay;
  if (options_.start_unix_ms > 0) {
    delay = options_.start_unix_ms * Duration(1ms) - runtime_.get_wall_time().time_since_epoch();
    if (delay < 0ms) {
      co_return make_error(ErrorCode::bad_value, "--start-unix-ms {} passed {} ms ago",
                           options_.start_unix_ms, to_milliseconds(-delay));
    }
  }
  workload_.start_time = runtime_.get_deadline_after(delay);
  CO_RETURN_IF_ERROR(remove_history_file());
  workload_.measurement_start_time = workload_.start_time + to_duration(options_.warmup_seconds);
  workload_.end_time = workload_.measurement_start_time + to_duration(options_.duration_seconds);
  is_running_workload_ = true;
  print_message(fmt::format("running for {} s on {} connections",
                            options_.warmup_seconds + options_.duration_seconds,
                            options_.connection_count));
  TaskGroup tasks(runtime_);
  tasks.spawn(monitor_workload());
  if (options_.move_interval_ms > 0) {
    tasks.spawn(move_ranges(runtime_, workload_, administrator_, report_));
  }
  CO_RETURN_IF_ERROR(co_await run_phase(Phase::run, ""));
  co_await tasks.wait_until_empty();
  report_.duration_us = std::max<std::int64_t>(
      0, to_microseconds(workload_.end_time.load() - workload_.measurement_start_time));
  for (Worker& worker : workers_) report_.add_report(worker.make_report());
  co_return Status();
}

Task<Result<Report>> Benchmark::run_phases() {
  for (const char* name : {"operations", "errors", "retries", "moves", "verified_shipments"}) {
    report_.totals[name] = 0;
  }
  signal_task_.spawn(handle_signals());
  CO_RETURN_IF_ERROR(create_workers());
  CO_RETURN_IF_ERROR(co_await run_phase(Phase::connect, ""));
  CO_RETURN_IF_ERROR(co_await prepare_collection());
  if (options_.is_setup_only) co_return report_;
  if (options_.duration_seconds > 0) CO_RETURN_IF_ERROR(co_await run_workload());
  CO_RETURN_IF_ERROR(write_history_file(file_system_, workload_));
  if (!options_.skips_verification) {
    const Status status = co_await run_phase(Phase::verify, "verified");
    report_.totals["failed_verifications"] = status.ok() ? 0 : 1;
    report_.totals["verified_shipments"] = static_cast<std::int64_t>(workload_.processed_count);
  }
  report_.totals["violations"] = static_cast<std::int64_t>(workload_.violation_count);
  co_return report_;
}

}  // namespace

Result<Report> run_benchmark(const Options& options) {
  RETURN_IF_ERROR(validate_options(options));
  ASSIGN_OR_RETURN(const Uri uri, parse_uri(options.uri));
  ASSIGN_OR_RETURN(const Mix mix, parse_mix(options.mix));
  RETURN_IF_ERROR(CpuMeter::check_processes(options.server_pids));
  RETURN_IF_ERROR(raise_file_limit(options.connection_count));
  RealRuntimeOptions runtime_options;
  runtime_options.handles_termination_signals = true;
  RealRuntime runtime(runtime_options);
  Benchmark benchmark(runtime, options, uri, mix);
  return runtime.run_task(benchmark.run_phases());
}

}  // namespace waybill::bench
