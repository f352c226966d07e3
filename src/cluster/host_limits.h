#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "node/settings.h"

namespace waybill::cluster {

// Returns the defaults of a node on this host. log_window_bytes is zero, because it depends on the
// data directory.
node::Settings make_default_settings(node::Role role);

// For a member that has `memory_bytes` to itself. Its resident memory can exceed the result by a
// quarter. The value cache serves more reads than the same memory as page cache would.
std::uint64_t choose_dedicated_cache_bytes(std::uint64_t memory_bytes);

// Divides a quarter of the host's memory, or of the control group's limit, among `member_count`
// members. The rest is left to the page cache and to other programs.
std::uint64_t choose_cache_bytes(std::size_t member_count);

// Returns io_thread_count for one of `node_count` nodes that share this process's CPUs.
std::uint32_t choose_io_thread_count(std::size_t node_count);

// Returns a tenth of the file system that holds `data_directory`, or that will once it is created.
Result<std::uint64_t> choose_log_window_bytes(const std::string& data_directory);

// An amount of one resource that nodes about to start need, and what the host has left.
struct ResourceDemand {
  // Names the limit, and how to raise it.
  std::string limit_name;
  std::string unit;
  std::uint64_t required = 0;
  std::uint64_t available = 0;
};

// `directory` must exist. `cluster_node_count` includes the nodes that already run.
std::vector<ResourceDemand> measure_demands(const std::string& directory,
                                            std::size_t starting_node_count,
                                            std::size_t cluster_node_count);
// Fails, naming each limit, if any demand exceeds it.
Status check_demands(const std::vector<ResourceDemand>& demands);

// Raises this process's soft limit on open files to the hard limit, and returns it.
std::uint64_t raise_open_file_limit();

}  // namespace waybill::cluster
