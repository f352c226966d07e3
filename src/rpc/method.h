#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/cluster_version.h"
#include "runtime/work_class.h"

namespace google::protobuf {
class MessageLite;
}

namespace waybill::rpc {

// What the server does when a caller gives up or disconnects. A request that is still queued is
// always dropped.
enum class Cancellation : std::uint8_t {
  before_start,  // A handler that has started runs to completion.
  at_any_time,   // The handler's task is destroyed. For methods without effects.
};

// A method, without its types.
struct MethodDescriptor {
  std::uint16_t id;
  // A call has this class or its caller's, whichever has the smaller share. Control stays control.
  WorkClass work_class;
  Cancellation cancellation;
  void (*swap_replies)(google::protobuf::MessageLite&, google::protobuf::MessageLite&);
};

// Binds a method identifier to its Protocol Buffers request and reply types:
//   inline constexpr rpc::Method<VoteRequest, VoteReply> vote_method{111, WorkClass::control};
template <typename RequestType, typename ReplyType>
struct Method : MethodDescriptor {
  using Request = RequestType;
  using Reply = ReplyType;

  constexpr explicit Method(std::uint16_t method_id, WorkClass method_class = WorkClass::point,
                            Cancellation method_cancellation = Cancellation::before_start)
      : MethodDescriptor{method_id, method_class, method_cancellation, [](auto& left, auto& right) {
                           static_cast<Reply&>(left).Swap(&static_cast<Reply&>(right));
                         }} {}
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

// Versions of the internal protocol, which covers the framing and every message schema.
struct VersionRange {
  std::uint16_t oldest;
  std::uint16_t newest;

  bool contains(std::uint32_t version) const { return version >= oldest && version <= newest; }
};
// `oldest` never exceeds the previous release's `newest`. Release 0.2.0 has version 3.
inline constexpr VersionRange supported_versions{3, 4};

// The part of an Identity that a member learns while it runs.
struct ClusterState {
  // From the node's settings or its log. Empty if it has neither.
  std::string uuid;
  // Peers whose release does not support it are refused.
  ClusterVersion version = ClusterVersion::release_0_2;
  // Rises with each change, after which a server checks its open connections again.
  std::uint64_t change_count = 0;
};

// What a node states and checks in the handshake.
struct Identity {
  std::string cluster_id;
  std::string member_name;
  // Empty for a router.
  std::string set_name;
  VersionRange versions = supported_versions;
  // True for config members and operators' commands, which run before the cluster has a UUID.
  bool may_lack_cluster_uuid = false;
  ClusterVersion newest_supported_version = newest_cluster_version;
  // Shared by the copies that the node's server and clients hold.
  std::shared_ptr<ClusterState> cluster = std::make_shared<ClusterState>();
};

inline constexpr std::size_t max_body_bytes = 128 * mebibyte;

}  // namespace waybill::rpc
