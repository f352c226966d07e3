#include "bench/cpu_meter.h"

#include <unistd.h>

#include <array>
#include <ctime>
#include <optional>

namespace waybill::bench {
namespace {

std::optional<std::int64_t> read_cpu_us(int pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) {
    return std::nullopt;
  }
  return time.tv_sec * 1'000'000 + time.tv_nsec / 1000;
}

}  // namespace

Status CpuMeter::check_processes(const std::vector<int>& pids) {
  for (const int pid : pids) {
    if (!read_cpu_us(pid))
      return make_error(ErrorCode::bad_value, "--server-pids: no process has pid {}", pid);
  }
  return {};
}

CpuMeter::CpuMeter(const std::vector<int>& pids) : intervals_by_pid_{{0, {}}} {
  for (const int pid : pids) intervals_by_pid_[pid] = {};
  take_sample();
  for (auto& [pid, interval] : intervals_by_pid_) interval.start_us = interval.end_us;
}

void CpuMeter::take_sample() {
  for (auto& [pid, interval] : intervals_by_pid_) {
    interval.end_us = std::max(interval.end_us, read_cpu_us(pid).value_or(0));
  }
}

void CpuMeter::write_report(Report& report) const {
  std::array<char, 256> host{};
  gethostname(host.data(), host.size() - 1);
  for (const auto& [pid, interval] : intervals_by_pid_) {
    std::int64_t& target =
        pid == 0 ? report.totals["generator_cpu_us"]
                 : report.server_cpu_us_by_process[fmt::format("{}:{}", host.data(), pid)];
    target = interval.end_us - interval.start_us;
  }
}

}  // namespace waybill::bench
