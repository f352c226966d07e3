#pragma once

#include <optional>
#include <string_view>

#include "base/result.h"
#include "rpc/frame.pb.h"
#include "rpc/method.h"

namespace waybill::rpc {

Hello make_hello(const Identity& sender, const Peer& target);

struct AcceptedHello {
  // The newest version that both sides support.
  std::uint16_t version;
  std::uint64_t target_set_id;
  // Set if the sender offers the connection as a reverse stream.
  std::optional<Peer> offering_peer;
  Hello hello;
};

// Checks the body of a hello frame against the server's identity. Fails with wrong_peer.
Result<AcceptedHello> check_hello(std::string_view body, const Identity& identity);

// The part of check_hello that depends on identity.cluster.
Status check_cluster(const Hello& hello, const Identity& identity);
// Fails with wrong_peer if `peer_name`, whose release supports `newest_version`, is too old.
Status check_release(std::string_view peer_name, ClusterVersion newest_version,
                     const Identity& identity);

}  // namespace waybill::rpc
