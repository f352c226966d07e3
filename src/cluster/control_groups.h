#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace waybill::cluster {

// Returns the number after the word `label` in a file, or the first number if `label` is empty.
std::optional<std::uint64_t> read_number(const std::string& path, std::string_view label = {});

// The tightest limits of this process's control groups (v1 and v2) and their ancestors.
struct GroupLimits {
  std::uint64_t memory_bytes = UINT64_MAX;
  // The quota of CPU time, in whole CPUs.
  std::uint64_t cpu_count = UINT64_MAX;
  // The limits less what the groups use. Page cache counts as free.
  std::uint64_t free_memory_bytes = UINT64_MAX;
  std::uint64_t free_thread_count = UINT64_MAX;
};

// `root` is the directory that holds proc and sys.
GroupLimits read_group_limits(const std::string& root = {});

}  // namespace waybill::cluster
