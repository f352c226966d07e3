#include "simulation/load_simulation.h"

#include "simulation/cluster_parameters.h"
#include "simulation/recovery_check.h"

namespace waybill::simulation {
namespace {

constexpr Duration warm_up_duration = 1s;
// The recovery may take this long beyond 1.5 times the drain time.
constexpr Duration recovery_allowance = 1s;
constexpr Duration observation_duration = 1500ms;
constexpr Duration goodput_duration = 2s;
constexpr simulated_runtime::CpuCosts cpu_costs = {
    .per_resumption = 1us, .per_clock_reading = 30ns, .per_kibibyte = 500ns};

ClusterOptions draw_load_options(ParameterSource& source) {
  ClusterOptions options = {.shard_count = LoadGenerator::shard_count,
                            .router_count = 2,
                            .settings = make_base_settings()};
  options.settings.config.balancer.is_initially_enabled = false;
  options.settings.replication.max_segment_bytes = 256 * kibibyte;
  // The store then writes about once a second.
  options.settings.storage.max_replay_bytes = 2 * mebibyte;
  // With the small cache, a store that cannot write soon stops accepting entries.
  DRAW_PARAMETER(source, options.settings, storage.cache_bytes, mebibyte, gibibyte);
  // The payloads compress so well that a slow link would never build a backlog.
  DRAW_PARAMETER(source, options.settings, replication.compression_round_trip, 50ms, 1min, 1min);
  return options;
}

std::size_t draw_pool_size(ParameterSource& source) {
  std::size_t pool_size = 0;
  source.draw_value("pool_size", pool_size, {100, 10000});
  return pool_size;
}

}  // namespace

LoadSimulation::LoadSimulation(simulated_runtime::World& world, ParameterSource& source)
    : world_(world),
      recorder_(world),
      cluster_(world, draw_load_options(source)),
      monitor_(cluster_, recorder_),
      generator_(cluster_, recorder_, draw_pool_size(source)),
      faults_(cluster_, recorder_, generator_, source) {
  for (Process& process : cluster_.get_processes()) {
    process.get_host().cpu_costs = cpu_costs;
    // As Process::start does from now on.
    if (process.is_running()) process.get_runtime().set_slow_path_percent(0);
  }
}

SimulationReport LoadSimulation::run() {
  const Duration recovery_time = run_load();
  return {.violations = recorder_.find_violations(0s), .recovery_time = recovery_time};
}

Duration LoadSimulation::run_load() {
  simulated_runtime::SimulatedRuntime& runtime = cluster_.get_client_runtime();
  Status started =
      runtime.run_task(cluster_.register_shards(runtime.get_deadline_after(recovery_timeout)));
  if (started.ok()) started = runtime.run_task(generator_.create_collection());
  if (!started.ok()) {
    recorder_.add_violation("startup", started.error().to_string() + describe_members(cluster_));
    return {};
  }
  generator_.start(faults_.get_request_interval());
  world_.run_for(warm_up_duration + world_.get_random().draw_duration(0s, 500ms));
  const std::uint64_t initial_term_sum = sum_terms();
  const StallLimits limits = runtime.run_task(faults_.inject_fault());
  const Duration fault_end_time = world_.get_time();
  world_.run_for(recovery_allowance);
  if (!limits.allows_election) check_no_election(initial_term_sum, "during");
  const std::uint64_t final_term_sum = sum_terms();
  world_.run_for(limits.drain_time * 3 / 2);
  const Duration recovery_time = world_.get_time();
  world_.run_for(observation_duration);
  generator_.stop();
  if (world_.get_log_level() != LogLevel::off) print_timeline();

  std::pair fault_interval(faults_.get_start_time(), recovery_time);
  if (limits.min_served_share > 0) {
    fault_interval.first = fault_end_time - goodput_duration;
    check_goodput(limits, {fault_interval.first, fault_end_time});
  }
  // The last requests had no time to finish.
  const std::pair final_interval(recovery_time, world_.get_time() - limits.normal_latency);
  for (std::size_t index = 0; index < LoadGenerator::shard_count; ++index) {
    check_stall("recovery_under_load", index, limits.normal_latency, final_interval, 0s);
    check_stall("bounded_stall", index, limits.normal_latency, fault_interval,
                index == 0 ? limits.max_stall : limits.max_other_shard_stall);
  }
  check_no_election(final_term_sum, "after");
  if (!limits.allows_failure && !generator_.get_last_failure().empty()) {
    recorder_.add_violation("needless_failure", fmt::format("{}: {}", faults_.get_fault_name(),
                                                            generator_.get_last_failure()));
  }
  runtime.run_task(generator_.check_counters());
  const Duration stall = checker::measure_stall(generator_.get_timings(0), limits.normal_latency,
                                                fault_end_time, final_interval.second);
  WAYBILL_LOG(runtime, warning, "recovery_measured", "stall_ms={} limit_ms={}",
              to_milliseconds(stall), to_milliseconds(recovery_time - fault_end_time));
  return stall;
}

void LoadSimulation::check_stall(const char* checker, std::size_t shard_index,
                                 Duration normal_latency, std::pair<Duration, Duration> interval,
                                 std::optional<Duration> max_stall) {
  const auto [start_time, end_time] = interval;
  const Duration stall = checker::measure_stall(generator_.get_timings(shard_index), normal_latency,
                                                start_time, end_time);
  if (!max_stall || stall <= *max_stall) return;
  recorder_.add_violation(
      checker,
      fmt::format(
          "{}: requests to shard{} failed or took over {} ms for {} ms between {:.3f} s and "
          "{:.3f} s, expected at most {} ms; last failure: {}",
          faults_.get_fault_name(), shard_index, to_milliseconds(normal_latency),
          to_milliseconds(stall), to_seconds(start_time), to_seconds(end_time),
          to_milliseconds(*max_stall), generator_.get_last_failure()));
}

void LoadSimulation::check_goodput(const StallLimits& limits,
                                   std::pair<Duration, Duration> interval) {
  int request_count = 0;
  int served_count = 0;
  for (const checker::RequestTiming& timing : generator_.get_timings(0)) {
    if (timing.arrival_time < interval.first || timing.arrival_time >= interval.second) continue;
    ++request_count;
    if (timing.has_succeeded && timing.end_time - timing.arrival_time <= limits.normal_latency) {
      ++served_count;
    }
  }
  WAYBILL_LOG(cluster_.get_client_runtime(), warning, "goodput_measured",
              "served_count={} request_count={}", served_count, request_count);
  if (served_count >= limits.min_served_share * request_count) return;
  recorder_.add_violation(
      "goodput_under_overload",
      fmt::format("{}: shard0 served {} of {} requests within {} ms, expected a share of {:.2f}",
                  faults_.get_fault_name(), served_count, request_count,
                  to_milliseconds(limits.normal_latency), limits.min_served_share));
}

void LoadSimulation::check_no_election(std::uint64_t term_sum, const char* occasion) {
  if (sum_terms() == term_sum) return;
  recorder_.add_violation("needless_election",
                          fmt::format("{}: a term rose {} the fault{}", faults_.get_fault_name(),
                                      occasion, describe_members(cluster_)));
}

std::uint64_t LoadSimulation::sum_terms() {
  std::uint64_t term_sum = 0;
  for (const std::string& set_name : cluster_.get_set_names()) {
    std::uint64_t term = 0;
    for (const Process* member : cluster_.get_members(set_name)) {
      if (member->is_running()) term = std::max(term, member->get_status().term());
    }
    term_sum += term;
  }
  return term_sum;
}

void LoadSimulation::print_timeline() const {
  constexpr Duration interval = 250ms;
  for (std::size_t index = 0; index < LoadGenerator::shard_count; ++index) {
    std::map<std::int64_t, std::pair<Duration, int>> rows;
    for (const checker::RequestTiming& timing : generator_.get_timings(index)) {
      auto& [max_latency, failure_count] = rows[timing.arrival_time / interval];
      max_latency = std::max(max_latency, timing.end_time - timing.arrival_time);
      failure_count += timing.has_succeeded ? 0 : 1;
    }
    for (const auto& [step, row] : rows) {
      world_.print_log_record(
          client_host_name, "latency",
          fmt::format("shard{} arrival_s={:.2f} max_ms={} failure_count={}", index,
                      to_seconds(step * interval), to_milliseconds(row.first), row.second));
    }
  }
}

}  // namespace waybill::simulation
