#include "simulation/command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <thread>

#include "simulated_runtime/world.h"
#include "simulation/seed_runner.h"

namespace waybill::simulation {
namespace {

struct Arguments {
  SeedRunnerOptions runner;
  std::string log_level = "off";
  std::string history_path;
  bool prints_probes = false;
  bool requires_probes = false;
};

// Returns the names of the probes with a count of zero.
std::vector<std::string_view> report_probes(const ProbeCounts& counts, bool prints_counts) {
  std::map<std::string_view, std::uint64_t> counts_by_name;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    counts_by_name[get_probe_names()[index]] += counts[index];
  }
  std::vector<std::string_view> unreached_names;
  for (const auto& [name, count] : counts_by_name) {
    if (prints_counts) fmt::print("probe {} {}\n", name, count);
    if (count == 0) unreached_names.push_back(name);
  }
  fmt::print("{} of {} probes reached\n", counts_by_name.size() - unreached_names.size(),
             counts_by_name.size());
  return unreached_names;
}

// Runs in this process, so that a debugger and the log work directly.
int simulate_one_seed(const Arguments& arguments) {
  const SimulationOptions& options = arguments.runner.simulation;
  const SimulationReport report =
      run_and_print_seed(arguments.runner.first_seed, options, options.log_level == LogLevel::off);
  if (!arguments.history_path.empty()) {
    std::ofstream file(arguments.history_path);
    for (const checker::Operation& operation : report.history) {
      file << checker::format_operation(operation) << '\n';
    }
    if (!file.flush()) {
      fmt::print(stderr, "cannot write {}\n", arguments.history_path);
      return 2;
    }
  }
  const bool has_unreached = !report_probes(report.probe_counts, arguments.prints_probes).empty();
  fmt::print("seed {}: {} violations, {} operations, {:.1f} simulated seconds, trace {:016x}\n",
             arguments.runner.first_seed, report.violations.size(), report.history.size(),
             to_seconds(report.simulated_time), report.trace_hash);
  return !report.violations.empty() || (arguments.requires_probes && has_unreached) ? 1 : 0;
}

// Returns the flags that change what a seed does, each with a leading space.
std::string format_behavior_flags(const BehaviorSelection& behaviors) {
  std::string flags;
  for (const auto& [flag, names] : {std::pair("emphasize", behaviors.emphasized_names),
                                    std::pair("disable", behaviors.disabled_names)}) {
    if (!names.empty()) flags += fmt::format(" --{} {}", flag, fmt::join(names, ","));
  }
  return flags;
}

int simulate_many_seeds(const Arguments& arguments) {
  const Result<SeedTotals> totals = run_seeds(arguments.runner);
  if (!totals.ok()) {
    fmt::print(stderr, "{}\n", totals.error().message);
    return 2;
  }
  const auto unreached_names = report_probes(totals->probe_seed_counts, arguments.prints_probes);
  if (!unreached_names.empty()) fmt::print("not reached: {}\n", fmt::join(unreached_names, " "));
  fmt::print(
      "{} operations completed, {} with unknown outcome; {:.0f} simulated seconds; "
      "longest recovery {:.1f} s\n",
      totals->completed_operation_count, totals->unknown_operation_count,
      to_seconds(totals->simulated_time), to_seconds(totals->max_recovery_time));
  fmt::print("{} seeds, {} failed\n", totals->seed_count, totals->failed_seeds.size());
  if (!totals->failed_seeds.empty()) {
    fmt::print("failed seeds: {}\nreplay one with: waybill simulate --seed {}{} --log info\n",
               fmt::join(totals->failed_seeds, " "), totals->failed_seeds.front(),
               format_behavior_flags(arguments.runner.simulation.behaviors));
    return 1;
  }
  return arguments.requires_probes && !unreached_names.empty() ? 1 : 0;
}

int run_command(Arguments& arguments) {
  SimulationOptions& options = arguments.runner.simulation;
  options.log_level = simulated_runtime::parse_log_level(arguments.log_level);
  for (const auto& names : {options.behaviors.disabled_names, options.behaviors.emphasized_names}) {
    for (const std::string& name : names) {
      const std::set<std::string> known_names = list_behavior_names();
      if (known_names.contains(name)) continue;
      fmt::print(stderr, "{} is not one of {}\n", name, fmt::join(known_names, ", "));
      return 2;
    }
  }
  if (arguments.runner.seed_count == 1) return simulate_one_seed(arguments);
  if (options.log_level != LogLevel::off || !arguments.history_path.empty()) {
    fmt::print(stderr, "--log and --history require --seed-count 1\n");
    return 2;
  }
  return simulate_many_seeds(arguments);
}

}  // namespace

void register_command(CLI::App& parent, int& exit_code) {
  const auto arguments = std::make_shared<Arguments>();
  SeedRunnerOptions& runner = arguments->runner;
  runner.job_count = std::max(std::thread::hardware_concurrency(), 1U);
  CLI::App& command = *parent.add_subcommand(
      "simulate", "Run whole clusters under faults in a deterministic simulator and check them");
  command.add_option("--seed", runner.first_seed, "The first seed")->required();
  command.add_option("--seed-count", runner.seed_count, "How many consecutive seeds to run")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  command.add_option("--jobs", runner.job_count, "Seeds to run at once; default: one per core")
      ->check(CLI::Range(1, 400));
  command
      .add_option("--max-failures", runner.max_failure_count, "Stop after this many failed seeds")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  command
      .add_option("--log", arguments->log_level,
                  "Print the parameters and logs of one seed: warning shows faults, info "
                  "administration commands, debug every command and internal message")
      ->check(CLI::IsMember({"debug", "info", "warning", "error", "off"}));
  command.add_option("--history", arguments->history_path, "Write one seed's history to this file")
      ->type_name("FILE");
  BehaviorSelection& behaviors = runner.simulation.behaviors;
  command.add_option("--disable", behaviors.disabled_names, "Commands and faults to omit")
      ->delimiter(',');
  command
      .add_option("--emphasize", behaviors.emphasized_names,
                  "Commands and faults to make frequent in every seed")
      ->delimiter(',');
  command.add_flag("--probes", arguments->prints_probes,
                   "Print each probe's count: of hits for one seed, otherwise of seeds");
  command.add_flag("--require-probes", arguments->requires_probes,
                   "Fail unless every probe is reached");
  command.callback([arguments, &exit_code] { exit_code = run_command(*arguments); });
}

}  // namespace waybill::simulation
