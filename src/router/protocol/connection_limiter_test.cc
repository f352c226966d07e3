#include "router/protocol/connection_limiter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "base/check.h"

namespace waybill::router {
namespace {

using ClientKey = ConnectionLimiter::ClientKey;

struct IdleConnection final : ConnectionLimiter::Member {
  IdleConnection(ConnectionLimiter& connection_limiter, ClientKey client_key)
      : limiter(connection_limiter), key(client_key) {
    limiter.set_client(*this, key);
  }

  MonotonicTime get_idle_start_time() const override { return {}; }
  void handle_displacement() override {
    limiter.remove_member(*this);
    is_displaced = true;
  }

  ConnectionLimiter& limiter;
  ClientKey key;
  bool is_displaced = false;
};

// Returns the client that loses a connection, beside one user that has `user_connection_count`.
ClientKey find_displaced_client(int user_connection_count,
                                std::uint64_t unauthenticated_host_count) {
  ConnectionLimiter limiter;
  std::deque<IdleConnection> connections;
  for (int index = 0; index < user_connection_count; ++index)
    connections.emplace_back(limiter, ClientKey{true, 0});
  for (std::uint64_t host = 0; host < unauthenticated_host_count; ++host)
    connections.emplace_back(limiter, ClientKey{false, host, host + 1});
  CHECK(limiter.displace_member({false, 0}, no_deadline));
  return std::ranges::find_if(connections, &IdleConnection::is_displaced)->key;
}

TEST(ConnectionLimiterTest, DisplacesUnauthenticatedConnectionsOfManyHostsBeforeAUser) {
  EXPECT_FALSE(find_displaced_client(70, 30).is_authenticated);
}

TEST(ConnectionLimiterTest, KeepsFewUnauthenticatedConnectionsBesideALargeClient) {
  EXPECT_TRUE(find_displaced_client(80, 20).is_authenticated);
}

}  // namespace
}  // namespace waybill::router
