#include "simulation/seed_runner.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <map>
#include <memory>
#include <span>

#include "base/bytes.h"

namespace waybill::simulation {
namespace {

constexpr std::uint64_t determinism_check_interval = 50;
constexpr rlim_t max_seed_cpu_seconds = 120;
constexpr std::size_t max_output_bytes = 8 * kibibyte;
constexpr std::size_t max_printed_violations = 2;

// What a child writes to its result file, followed by its probe counts.
struct SeedSummary {
  std::uint64_t completed_operation_count = 0;
  std::uint64_t unknown_operation_count = 0;
  Duration simulated_time{};
  Duration recovery_time{};
};

// An anonymous in-memory file that a child inherits.
class MemoryFile {
 public:
  MemoryFile() : descriptor_(memfd_create("waybill-simulate", 0)) {}
  MemoryFile(const MemoryFile&) = delete;
  MemoryFile& operator=(const MemoryFile&) = delete;
  ~MemoryFile() { close(descriptor_); }

  int get_descriptor() const { return descriptor_; }
  std::string read_prefix(std::size_t max_bytes) const {
    std::string bytes(max_bytes, '\0');
    bytes.resize(std::max<ssize_t>(pread(descriptor_, bytes.data(), bytes.size(), 0), 0));
    return bytes;
  }

 private:
  int descriptor_;
};

struct Child {
  std::uint64_t seed = 0;
  MemoryFile output;
  MemoryFile result;
};

std::string encode_result(const SimulationReport& report) {
  const auto count_outcome = [&](checker::Outcome outcome) -> std::uint64_t {
    return std::ranges::count(report.history, outcome, &checker::Operation::outcome);
  };
  std::string bytes;
  append_little_endian(bytes, SeedSummary{count_outcome(checker::Outcome::completed),
                                          count_outcome(checker::Outcome::unknown),
                                          report.simulated_time, report.recovery_time});
  for (const std::uint64_t count : report.probe_counts) append_little_endian(bytes, count);
  return bytes;
}

void add_result(const MemoryFile& file, SeedTotals& totals) {
  const std::size_t size =
      sizeof(SeedSummary) + totals.probe_seed_counts.size() * sizeof(std::uint64_t);
  const std::string bytes = file.read_prefix(size);
  if (bytes.size() != size) return;
  const auto summary = std::bit_cast<SeedSummary>(
      load_little_endian<std::array<char, sizeof(SeedSummary)>>(bytes.data()));
  totals.completed_operation_count += summary.completed_operation_count;
  totals.unknown_operation_count += summary.unknown_operation_count;
  totals.simulated_time += summary.simulated_time;
  totals.max_recovery_time = std::max(totals.max_recovery_time, summary.recovery_time);
  const char* position = bytes.data() + sizeof(SeedSummary);
  for (std::uint64_t& seed_count : totals.probe_seed_counts) {
    if (load_little_endian<std::uint64_t>(position) > 0) ++seed_count;
    position += sizeof(std::uint64_t);
  }
}

[[noreturn]] void run_child(const Child& child, const SimulationOptions& options) {
  dup2(child.output.get_descriptor(), STDOUT_FILENO);
  dup2(child.output.get_descriptor(), STDERR_FILENO);
  const rlimit cpu_limit = {max_seed_cpu_seconds, max_seed_cpu_seconds + 1};
  const rlimit core_limit = {0, 0};
  setrlimit(RLIMIT_CPU, &cpu_limit);
  setrlimit(RLIMIT_CORE, &core_limit);
  const SimulationReport report =
      run_and_print_seed(child.seed, options, child.seed % determinism_check_interval == 0);
  const std::string result = encode_result(report);
  const bool is_written =
      write(child.result.get_descriptor(), result.data(), result.size()) == std::ssize(result);
  std::fflush(stdout);
  _exit(is_written && report.violations.empty() ? 0 : 1);
}

void collect_child(const Child& child, int wait_status, SeedTotals& totals) {
  ++totals.seed_count;
  add_result(child.result, totals);
  if (wait_status == 0) return;
  totals.failed_seeds.push_back(child.seed);
  if (WIFSIGNALED(wait_status)) {
    fmt::print("seed {} failed: {}: ", child.seed, strsignal(WTERMSIG(wait_status)));
  }
  fmt::print("{}\n", child.output.read_prefix(max_output_bytes));
}

Error make_system_error(std::string_view call) {
  return make_error(ErrorCode::io_error, "{} failed: {}", call, std::strerror(errno));
}

}  // namespace

SimulationReport run_and_print_seed(std::uint64_t seed, const SimulationOptions& options,
                                    bool checks_determinism) {
  SimulationReport report = run_simulation(seed, options);
  if (checks_determinism && run_simulation(seed, options).trace_hash != report.trace_hash) {
    report.violations.push_back({"determinism", "two runs of the seed have different traces"});
  }
  const std::size_t printed_count = std::min(report.violations.size(), max_printed_violations);
  for (const checker::Violation& violation : std::span(report.violations).first(printed_count)) {
    fmt::print("seed {} failed: {}: {}\n", seed, violation.checker, violation.description);
  }
  return report;
}

Result<SeedTotals> run_seeds(const SeedRunnerOptions& options) {
  SeedTotals totals;
  std::map<pid_t, std::unique_ptr<Child>> children;
  for (std::uint64_t started_count = 0;;) {
    while (children.size() < options.job_count && started_count < options.seed_count &&
           totals.failed_seeds.size() < options.max_failure_count) {
      auto child = std::make_unique<Child>();
      child->seed = options.first_seed + started_count++;
      if (child->result.get_descriptor() < 0) return make_system_error("memfd_create");
      std::fflush(stdout);
      const pid_t process_id = fork();
      if (process_id < 0) return make_system_error("fork");
      if (process_id == 0) run_child(*child, options.simulation);
      children[process_id] = std::move(child);
    }
    if (children.empty()) break;
    int wait_status = 0;
    const pid_t process_id = wait(&wait_status);
    if (process_id < 0) return make_system_error("wait");
    const auto entry = children.extract(process_id);
    if (!entry.empty()) collect_child(*entry.mapped(), wait_status, totals);
  }
  std::ranges::sort(totals.failed_seeds);
  return totals;
}

}  // namespace waybill::simulation
