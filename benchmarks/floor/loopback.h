#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <vector>

#include "base/check.h"

namespace waybill::floor {

// Returns the two ends of a loopback TCP connection.
inline std::array<int, 2> connect_sockets() {
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t length = sizeof(address);
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const int outgoing = socket(AF_INET, SOCK_STREAM, 0);
  CHECK(listener >= 0 && outgoing >= 0);
  CHECK(bind(listener, generic_address, length) == 0 && listen(listener, 1) == 0 &&
        getsockname(listener, generic_address, &length) == 0 &&
        connect(outgoing, generic_address, length) == 0);
  const std::array sockets{outgoing, accept(listener, nullptr, nullptr)};
  close(listener);
  for (const int socket : sockets) {
    const int enabled = 1;
    CHECK(setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled)) == 0);
  }
  return sockets;
}

inline void set_thread_affinity(const std::vector<int>& cpus) {
  if (cpus.empty()) return;
  cpu_set_t set{};
  for (const int cpu : cpus) CPU_SET(cpu, &set);
  CHECK(sched_setaffinity(0, sizeof(set), &set) == 0, "--client-cpus has no usable CPU");
}

}  // namespace waybill::floor
