#pragma once

#include <cstdint>

namespace waybill::rpc {

// How a server uses I/O threads for the connections of routers. See journal/io_threads.md.
struct IoOptions {
  // The most threads. Zero serves all connections on the state loop.
  std::uint32_t thread_count = 0;
  // The state loop's share of a CPU from which threads are used. Zero always uses them, which costs
  // CPU time and latency at a low load.
  std::uint32_t busy_percent = 70;
  // Moves each connection to a random thread or to the loop ten times a second. It gains nothing;
  // tests turn it on so that faults meet connections that are moving.
  bool shuffles_connections = false;
};

}  // namespace waybill::rpc
