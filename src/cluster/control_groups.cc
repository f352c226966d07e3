#include "cluster/control_groups.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <vector>

namespace waybill::cluster {
namespace {

// Version 2 has both numbers in one file. Without a quota, it holds "max", and version 1's holds
// -1.
std::uint64_t read_cpu_count(const std::string& directory) {
  std::int64_t quota = 0;
  std::int64_t period = 0;
  if (!(std::ifstream(directory + "/cpu.max") >> quota >> period)) {
    std::ifstream(directory + "/cpu.cfs_quota_us") >> quota;
    std::ifstream(directory + "/cpu.cfs_period_us") >> period;
  }
  return quota > 0 && period > 0 ? quota / period : UINT64_MAX;
}

// A file that the group's version or controller lacks, or that holds "max", sets no limit.
void apply_group(const std::string& directory, GroupLimits& limits) {
  const std::string statistics = directory + "/memory.stat";
  const std::uint64_t used_bytes =
      read_number(statistics, "anon").value_or(read_number(statistics, "total_rss").value_or(0));
  // Above memory.high the kernel throttles the process, so it is as binding as memory.max.
  for (const char* name : {"/memory.max", "/memory.high", "/memory.limit_in_bytes"}) {
    const std::optional<std::uint64_t> bytes = read_number(directory + name);
    if (!bytes) continue;
    limits.memory_bytes = std::min(limits.memory_bytes, *bytes);
    limits.free_memory_bytes =
        std::min(limits.free_memory_bytes, *bytes - std::min(*bytes, used_bytes));
  }
  limits.cpu_count = std::min(limits.cpu_count, read_cpu_count(directory));
  if (const std::optional<std::uint64_t> count = read_number(directory + "/pids.max")) {
    const std::uint64_t used_count = read_number(directory + "/pids.current").value_or(0);
    limits.free_thread_count =
        std::min(limits.free_thread_count, *count - std::min(*count, used_count));
  }
}

}  // namespace

std::optional<std::uint64_t> read_number(const std::string& path, std::string_view label) {
  std::ifstream file(path);
  for (std::string word; word != label && file >> word;) {
  }
  std::uint64_t number = 0;
  return file >> number ? std::optional(number) : std::nullopt;
}

GroupLimits read_group_limits(const std::string& root) {
  GroupLimits limits;
  std::ifstream file(root + "/proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    // "ID:CONTROLLERS:PATH". Version 1 mounts each line under its controllers; version 2 has none.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    // A container may mount its own group as the root, and still see the host's path here.
    for (std::filesystem::path group = fields[2];; group = group.parent_path()) {
      apply_group(root + "/sys/fs/cgroup/" + fields[1] + group.string(), limits);
      if (!group.has_relative_path()) break;
    }
  }
  return limits;
}

}  // namespace waybill::cluster
