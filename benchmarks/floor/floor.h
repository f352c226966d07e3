#pragma once

#include <cstdint>
#include <ctime>
#include <string>
#include <vector>

// The least CPU time that the main job's parts take on this host, with none of Waybill's logic.
namespace waybill::floor {

struct Options {
  std::string directory;
  std::uint64_t document_count = 500'000;
  double duration_seconds = 3;
  // The CPUs of the simulated clients. Everything else keeps the process's affinity.
  std::vector<int> client_cpus;
  std::size_t router_count = 2;
  std::size_t shard_count = 3;
  std::size_t connection_count = 256;
  // Requests per second of an open loop, whose reads a follower confirms. Zero is a closed loop.
  double rate = 0;
  // Proxies and servers poll only this often. Zero is at once.
  double period_ms = 0;
};

struct Usage {
  double cpu_us = 0;
  double system_call_count = 0;
  double wake_up_count = 0;
  double switch_count = 0;
};

struct NetworkFloor {
  Usage proxies;
  Usage servers;
};

struct StorageFloor {
  // Per operation of the 80/20 mix behind a write-back cache.
  double mix_us = 0;
  // Per read-modify-write without that cache.
  double update_us = 0;
};

// Per request, from clients through epoll proxies to epoll servers.
NetworkFloor measure_network(const Options& options);
// Per write of 16 KiB and fdatasync in a prewritten file.
double measure_sync_us(const Options& options);
// RocksDB without its WAL, including its background threads.
StorageFloor measure_storage(const Options& options);

inline double read_clock_us(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

// Calls `run_step` for `duration_seconds` and returns the process's CPU time per call.
template <typename Step>
double measure_step_us(double duration_seconds, Step run_step) {
  const double end_us = read_clock_us(CLOCK_MONOTONIC) + duration_seconds * 1e6;
  const double start_cpu_us = read_clock_us(CLOCK_PROCESS_CPUTIME_ID);
  double step_count = 0;
  for (; read_clock_us(CLOCK_MONOTONIC) < end_us; ++step_count) run_step();
  return (read_clock_us(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_us) / step_count;
}

}  // namespace waybill::floor
