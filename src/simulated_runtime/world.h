#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/logger.h"
#include "base/probe.h"
#include "simulated_runtime/fabric.h"

namespace waybill::simulated_runtime {

class SimulatedRuntime;

// Hosts, their network and their processes, run in one thread from one seed. It outlives every
// SimulatedRuntime. Without further configuration it injects small latencies and no fault.
class World {
 public:
  explicit World(std::uint64_t seed = 1);
  World(const World&) = delete;
  World& operator=(const World&) = delete;

  void run_for(Duration duration);
  // Evaluates `predicate` after every turn and event. Returns false on timeout.
  [[nodiscard]] bool run_until(const std::function<bool()>& predicate, Duration timeout = 60s);

  SimulatedTime get_time() const { return events_.get_time(); }
  // Its callbacks run between turns, so they may create and destroy processes.
  EventQueue& get_events() { return events_; }
  Random& get_random() { return random_; }
  Fabric& get_fabric() { return fabric_; }
  // Creates the host on first use.
  Host& get_host(const std::string& name);

  ProbeCounts& get_probe_counts() { return probe_counts_; }
  // Requires the name of a probe that is linked into the program.
  std::uint64_t get_probe_count(std::string_view name) const;

  // Prints the log of processes that start later to standard error. The default is the value of
  // the environment variable WAYBILL_SIMULATION_LOG (debug, info, warning or error), or off.
  void set_log_level(LogLevel level) { log_level_ = level; }
  LogLevel get_log_level() const { return log_level_; }
  void print_log_record(std::string_view source, std::string_view event,
                        std::string_view message) const;

 private:
  friend class SimulatedRuntime;

  // Runs the earliest event or turn. Returns false if there is none by `deadline`.
  bool run_step(SimulatedTime deadline);

  EventQueue events_;
  Random random_;
  std::map<std::string, Host> hosts_;
  Fabric fabric_;
  std::vector<SimulatedRuntime*> processes_;
  ProbeCounts probe_counts_;
  LogLevel log_level_;
};

// Returns LogLevel::off for an unknown name.
LogLevel parse_log_level(std::string_view name);

}  // namespace waybill::simulated_runtime
