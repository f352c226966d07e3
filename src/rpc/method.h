#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <string>

#include "base/bytes.h"

namespace waybill::rpc {

// Binds a method identifier to its Protocol Buffers request and reply types:
//   inline constexpr rpc::Method<PullRequest, PullReply> pull_method{100};
template <typename RequestType, typename ReplyType>
struct Method {
  using Request = RequestType;
  using Reply = ReplyType;
  std::uint16_t id;
};

// A node to call. The server refuses the connection unless `name` is its member name or the name
// of its replica set.
struct Peer {
  std::string name;
  std::string address;
  // Unless zero, a member of a replica set with another identifier refuses every request.
  std::uint64_t set_id = 0;

  auto operator<=>(const Peer&) const = default;
};

// Returns the committed identifier of this node's replica set, or zero while it knows none.
using SetIdSource = std::function<std::uint64_t()>;

// What a node states and checks in the handshake.
struct Identity {
  std::string cluster_id;
  std::string member_name;
  // Empty for a router.
  std::string set_name;
};

inline constexpr std::size_t max_body_bytes = 128 * mebibyte;

}  // namespace waybill::rpc
