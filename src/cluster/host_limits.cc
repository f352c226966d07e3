#include "cluster/host_limits.h"

#include <sys/resource.h>
#include <sys/sysinfo.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <limits>
#include <optional>

namespace waybill::cluster {
namespace {

constexpr std::uint64_t unlimited = std::numeric_limits<std::uint64_t>::max();

// What one nearly empty node may use under light load.
constexpr std::uint64_t node_memory_bytes = 8 * mebibyte;
constexpr std::uint64_t node_disk_bytes = 2 * mebibyte;
constexpr std::uint64_t node_thread_count = 10;
constexpr std::uint64_t node_file_count = 64;

constexpr std::uint64_t min_cache_bytes = 4 * mebibyte;

// Returns the number after the word `label`, or the first number if `label` is empty.
std::optional<std::uint64_t> read_number(const std::string& path, std::string_view label = {}) {
  std::ifstream file(path);
  for (std::string word; word != label && file >> word;) {
  }
  std::uint64_t number = 0;
  return file >> number ? std::optional(number) : std::nullopt;
}

// Returns the least value of `evaluate` over this process's control group (v2) and its ancestors.
std::uint64_t minimize_over_control_groups(const auto& evaluate) {
  std::ifstream file("/proc/self/cgroup");
  std::string line;
  while (std::getline(file, line) && !line.starts_with("0::/")) {
  }
  if (!line.starts_with("0::/")) return unlimited;
  std::uint64_t minimum = unlimited;
  for (std::filesystem::path group = line.substr(3);; group = group.parent_path()) {
    minimum = std::min(minimum, evaluate("/sys/fs/cgroup" + group.string()));
    if (!group.has_relative_path()) return minimum;
  }
}

std::uint64_t subtract_usage(std::optional<std::uint64_t> limit,
                             std::optional<std::uint64_t> usage) {
  return limit ? *limit - std::min(*limit, usage.value_or(0)) : unlimited;
}

std::uint64_t get_memory_bytes() {
  const std::uint64_t host_bytes = std::uint64_t(get_phys_pages()) * getpagesize();
  return std::min(host_bytes, minimize_over_control_groups([](const std::string& group) {
                    return read_number(group + "/memory.max").value_or(unlimited);
                  }));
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
  // A shard member has its machine or container to itself. The catalog is small.
  settings.storage.cache_bytes = choose_cache_bytes(role == node::Role::shard ? 1 : 16);
  return settings;
}

std::uint64_t choose_cache_bytes(std::size_t member_count) {
  static const std::uint64_t memory_bytes = get_memory_bytes();
  const std::uint64_t share_bytes = memory_bytes / 4 / std::max<std::size_t>(member_count, 1);
  return std::max(share_bytes / mebibyte * mebibyte, min_cache_bytes);
}

std::vector<ResourceDemand> measure_demands(const std::string& directory,
                                            std::size_t starting_node_count,
                                            std::size_t cluster_node_count) {
  const std::uint64_t memory = starting_node_count * node_memory_bytes / mebibyte;
  const std::uint64_t threads = starting_node_count * node_thread_count;
  const std::uint64_t system_threads = get_system_thread_count();
  const std::uint64_t group_memory_bytes = minimize_over_control_groups([](const auto& group) {
    return subtract_usage(read_number(group + "/memory.max"),
                          read_number(group + "/memory.stat", "anon"));
  });
  const std::uint64_t group_threads = minimize_over_control_groups([](const auto& group) {
    return subtract_usage(read_number(group + "/pids.max"), read_number(group + "/pids.current"));
  });
  std::error_code ignored;
  return {
      {"available memory (MemAvailable)", "MiB", memory,
       read_number("/proc/meminfo", "MemAvailable:").value_or(unlimited) / kibibyte},
      {"the control group's memory.max", "MiB", memory, group_memory_bytes / mebibyte},
      {"the control group's pids.max", "threads", threads, group_threads},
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
