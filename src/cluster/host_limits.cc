#include "cluster/host_limits.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <limits>
#include <optional>

#include "cluster/control_groups.h"

namespace waybill::cluster {
namespace {

constexpr std::uint64_t unlimited = std::numeric_limits<std::uint64_t>::max();

// What one nearly empty node may use under light load.
constexpr std::uint64_t node_memory_bytes = 8 * mebibyte;
constexpr std::uint64_t node_disk_bytes = 2 * mebibyte;
constexpr std::uint64_t node_thread_count = 10;
constexpr std::uint64_t node_file_count = 64;

constexpr std::uint64_t min_cache_bytes = 4 * mebibyte;
// Beside the caches, for large documents and index builds.
constexpr std::uint64_t transient_memory_bytes = 512 * mebibyte;

// The state loop needs one CPU, and the log and compactions another.
constexpr std::uint64_t min_io_cpu_count = 3;
// They serve more requests than a state loop can. See journal/io_threads.md.
constexpr std::uint64_t max_io_thread_count = 6;

std::uint64_t subtract_usage(std::optional<std::uint64_t> limit,
                             std::optional<std::uint64_t> usage) {
  return limit ? *limit - std::min(*limit, usage.value_or(0)) : unlimited;
}

std::uint64_t get_memory_bytes() {
  static const std::uint64_t memory_bytes =
      std::min(std::uint64_t(get_phys_pages()) * getpagesize(), read_group_limits().memory_bytes);
  return memory_bytes;
}

std::uint64_t count_usable_cpus() {
  cpu_set_t cpus;
  // The call fails only on a host with more CPUs than the set holds.
  const int cpu_count =
      sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : CPU_SETSIZE;
  return std::min<std::uint64_t>(cpu_count, read_group_limits().cpu_count);
}

std::uint64_t get_system_thread_count() {
  struct sysinfo system{};
  sysinfo(&system);
  return system.procs;
}

rlimit get_resource_limit(int resource) {
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  getrlimit(resource, &limit);
  return limit;
}

}  // namespace

node::Settings make_default_settings(node::Role role) {
  node::Settings settings{.role = role};
  settings.marker_directory = fmt::format("/dev/shm/waybill-{}", geteuid());
  settings.storage.memory_bytes = get_memory_bytes();
  // A shard member has its machine or container to itself. The catalog is small.
  settings.storage.cache_bytes = role == node::Role::shard || role == node::Role::spare
                                     ? choose_dedicated_cache_bytes(get_memory_bytes())
                                     : choose_cache_bytes(16);
  settings.replication.log_window_bytes = 0;
  settings.io.thread_count = choose_io_thread_count(1);
  return settings;
}

std::uint64_t choose_dedicated_cache_bytes(std::uint64_t memory_bytes) {
  const std::uint64_t spare_bytes = memory_bytes - std::min(memory_bytes, transient_memory_bytes);
  const std::uint64_t cache_bytes = std::max(spare_bytes / 4 * 3, memory_bytes / 4);
  return std::max(cache_bytes / mebibyte * mebibyte, min_cache_bytes);
}

std::uint32_t choose_io_thread_count(std::size_t node_count) {
  static const std::uint64_t usable_cpu_count = count_usable_cpus();
  const std::uint64_t cpu_count = usable_cpu_count / node_count;
  return cpu_count < min_io_cpu_count ? 0 : std::min(cpu_count / 2, max_io_thread_count);
}

Result<std::uint64_t> choose_log_window_bytes(const std::string& data_directory) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::absolute(data_directory, error);
  while (!std::filesystem::exists(path, error) && path.has_relative_path())
    path = path.parent_path();
  const std::filesystem::space_info space = std::filesystem::space(path, error);
  if (error) {
    return make_error(ErrorCode::io_error,
                      "cannot measure the file system of {}; set log_window_bytes: {}",
                      data_directory, error.message());
  }
  // A file system without a limit, such as ramfs, reports no capacity.
  if (space.capacity == 0) return replication::Options().log_window_bytes;
  return std::max<std::uint64_t>(space.capacity / 10 / mebibyte, 1) * mebibyte;
}

std::uint64_t choose_cache_bytes(std::size_t member_count) {
  const std::uint64_t share_bytes = get_memory_bytes() / 4 / std::max<std::size_t>(member_count, 1);
  return std::max(share_bytes / mebibyte * mebibyte, min_cache_bytes);
}

std::vector<ResourceDemand> measure_demands(const std::string& directory,
                                            std::size_t starting_node_count,
                                            std::size_t cluster_node_count) {
  const std::uint64_t memory = starting_node_count * node_memory_bytes / mebibyte;
  const std::uint64_t threads = starting_node_count * node_thread_count;
  const std::uint64_t system_threads = get_system_thread_count();
  const GroupLimits group = read_group_limits();
  std::error_code ignored;
  return {
      {"available memory (MemAvailable)", "MiB", memory,
       read_number("/proc/meminfo", "MemAvailable:").value_or(unlimited) / kibibyte},
      {"the control group's memory.max", "MiB", memory, group.free_memory_bytes / mebibyte},
      {"the control group's pids.max", "threads", threads, group.free_thread_count},
      {"the process limit (ulimit -u)", "threads", threads,
       geteuid() == 0 ? unlimited : get_resource_limit(RLIMIT_NPROC).rlim_cur},
      {"sysctl kernel.threads-max", "threads", threads,
       subtract_usage(read_number("/proc/sys/kernel/threads-max"), system_threads)},
      {"sysctl kernel.pid_max", "threads", threads,
       subtract_usage(read_number("/proc/sys/kernel/pid_max"), system_threads)},
      // A config member holds a connection to and from every other node.
      {"the open file limit (ulimit -Hn)", "files per process",
       2 * cluster_node_count + node_file_count, get_resource_limit(RLIMIT_NOFILE).rlim_max},
      {"sysctl fs.file-max", "open files", starting_node_count * node_file_count,
       subtract_usage(read_number("/proc/sys/fs/file-max"), read_number("/proc/sys/fs/file-nr"))},
      {"free disk space in " + directory, "MiB", starting_node_count * node_disk_bytes / mebibyte,
       std::filesystem::space(directory, ignored).available / mebibyte},
  };
}

Status check_demands(const std::vector<ResourceDemand>& demands) {
  std::string shortages;
  for (const ResourceDemand& demand : demands) {
    if (demand.required <= demand.available) continue;
    shortages += fmt::format("\n  it needs {} {}, but {} allows {}", demand.required, demand.unit,
                             demand.limit_name, demand.available);
  }
  if (shortages.empty()) return {};
  return make_error(ErrorCode::overloaded, "the cluster is too large for this host:{}", shortages);
}

std::uint64_t raise_open_file_limit() {
  rlimit limit = get_resource_limit(RLIMIT_NOFILE);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  return get_resource_limit(RLIMIT_NOFILE).rlim_cur;
}

}  // namespace waybill::cluster
