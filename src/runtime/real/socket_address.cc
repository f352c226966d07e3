#include "runtime/real/socket_address.h"

#include <netdb.h>

#include <array>
#include <cstring>

namespace waybill {

std::string SocketAddress::to_string() const {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  ::getnameinfo(get(), size, host.data(), host.size(), port.data(), port.size(),
                NI_NUMERICHOST | NI_NUMERICSERV);
  return storage.ss_family == AF_INET6 ? fmt::format("[{}]:{}", host.data(), port.data())
                                       : fmt::format("{}:{}", host.data(), port.data());
}

Result<SocketAddress> resolve_address(const HostAndPort& address, bool is_numeric_only) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | (is_numeric_only ? AI_NUMERICHOST : 0),
                       .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  const int error =
      ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &results);
  if (error != 0) {
    return make_error(ErrorCode::host_not_found, "resolve {}: {}", address.host,
                      ::gai_strerror(error));
  }
  const addrinfo* chosen = results;
  while (chosen != nullptr && chosen->ai_family != AF_INET) chosen = chosen->ai_next;
  if (chosen == nullptr) chosen = results;
  SocketAddress resolved{.size = chosen->ai_addrlen};
  std::memcpy(resolved.get(), chosen->ai_addr, chosen->ai_addrlen);
  ::freeaddrinfo(results);
  return resolved;
}

}  // namespace waybill
