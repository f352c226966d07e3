#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <string>

#include "runtime/network.h"

namespace waybill {

struct SocketAddress {
  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  // "host:port", numeric.
  std::string to_string() const;

  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);
};

// Resolves `address`, preferring IPv4. Unless `is_numeric_only`, it may block on DNS.
Result<SocketAddress> resolve_address(const HostAndPort& address, bool is_numeric_only);

}  // namespace waybill
