#include "simulated_runtime/world.h"

#include <cstdlib>

#include "simulated_runtime/simulated_runtime.h"

namespace waybill::simulated_runtime {
namespace {

LogLevel get_default_log_level() {
  const char* name = std::getenv("WAYBILL_SIMULATION_LOG");
  return name == nullptr ? LogLevel::off : parse_log_level(name);
}

}  // namespace

LogLevel parse_log_level(std::string_view name) {
  LogLevel level = LogLevel::debug;
  while (level != LogLevel::off && get_level_name(level) != name) level = get_successor(level);
  return level;
}

World::World(std::uint64_t seed)
    : random_(seed),
      fabric_(events_, random_.fork()),
      probe_counts_(get_probe_names().size()),
      log_level_(get_default_log_level()) {}

void World::run_for(Duration duration) {
  const SimulatedTime deadline = get_time() + duration;
  while (run_step(deadline)) {
  }
}

bool World::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const SimulatedTime deadline = get_time() + timeout;
  while (!predicate()) {
    if (!run_step(deadline)) return predicate();
  }
  return true;
}

Host& World::get_host(const std::string& name) {
  auto entry = hosts_.find(name);
  if (entry == hosts_.end()) {
    const HostClock clock(events_, random_.draw_duration(10s, 1000s));
    entry = hosts_.emplace(name, Host{name, clock, Disk(random_.fork())}).first;
  }
  return entry->second;
}

std::uint64_t World::get_probe_count(std::string_view name) const {
  const std::vector<std::string_view>& names = get_probe_names();
  const auto position = std::ranges::find(names, name);
  CHECK(position != names.end(), "no probe is named {}", name);
  return probe_counts_[position - names.begin()];
}

void World::print_log_record(std::string_view source, std::string_view event,
                             std::string_view message) const {
  fmt::print(stderr, "{:11.6f} {:<10} {} {}\n", to_seconds(get_time()), source, event, message);
}

bool World::run_step(SimulatedTime deadline) {
  // Polling every process lets tests call into a node between steps without notifying the world.
  SimulatedTime time = events_.get_next_event_time();
  SimulatedRuntime* next_process = nullptr;
  for (SimulatedRuntime* process : processes_) {
    const SimulatedTime turn_time = std::max(process->get_next_turn_time(), get_time());
    if (turn_time < time) {
      time = turn_time;
      next_process = process;
    }
  }
  events_.advance_time(std::min(time, deadline));
  if (time > deadline) return false;
  if (next_process != nullptr) {
    next_process->run_turn();
  } else {
    events_.run_next_event();
  }
  return true;
}

}  // namespace waybill::simulated_runtime
