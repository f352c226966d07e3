#include "rpc/handshake.h"

#include <algorithm>

#include "base/cluster_uuid.h"
#include "rpc/frame.h"

namespace waybill::rpc {
namespace {

constexpr std::uint16_t release_0_3_protocol_version = 4;

Result<std::uint16_t> negotiate_version(const Hello& hello, const Identity& identity) {
  const std::uint32_t newest = std::max(hello.oldest_version(), hello.newest_version());
  const std::uint32_t version = std::min<std::uint32_t>(newest, identity.versions.newest);
  if (version >= hello.oldest_version() && identity.versions.contains(version)) return version;
  return make_error(ErrorCode::wrong_peer,
                    "{} supports protocol versions {} to {}, but {} supports {} to {}; see "
                    "'Restart and upgrade' in operations.md",
                    identity.member_name, identity.versions.oldest, identity.versions.newest,
                    hello.sender_name(), hello.oldest_version(), newest);
}

Error make_missing_uuid_error(std::string_view name, std::string_view peer_name) {
  return make_error(ErrorCode::wrong_peer,
                    "{} lacks the setting 'cluster_uuid', which the cluster of {} requires; "
                    "'waybill cluster init' has printed it",
                    name, peer_name);
}

}  // namespace

Status check_release(std::string_view peer_name, ClusterVersion newest_version,
                     const Identity& identity) {
  if (newest_version >= identity.cluster->version) return {};
  return make_error(ErrorCode::wrong_peer,
                    "{} runs release {}, but {} has cluster_version={}; upgrade {}", peer_name,
                    get_cluster_version_name(newest_version), identity.member_name,
                    get_cluster_version_name(identity.cluster->version), peer_name);
}

Status check_cluster(const Hello& hello, const Identity& identity) {
  RETURN_IF_ERROR(
      check_release(hello.sender_name(), ClusterVersion{hello.newest_cluster_version()}, identity));
  const std::string& uuid = identity.cluster->uuid;
  if (hello.cluster_uuid().empty()) {
    if (hello.may_lack_cluster_uuid() || !is_required_in_settings(uuid)) return {};
    return make_missing_uuid_error(hello.sender_name(), identity.member_name);
  }
  if (uuid.empty()) {
    if (identity.may_lack_cluster_uuid || !is_required_in_settings(hello.cluster_uuid())) return {};
    return make_missing_uuid_error(identity.member_name, hello.sender_name());
  }
  if (hello.cluster_uuid() == uuid) return {};
  return make_error(ErrorCode::wrong_peer, "{} has cluster_uuid={}, but {} has cluster_uuid={}",
                    identity.member_name, uuid, hello.sender_name(), hello.cluster_uuid());
}

Hello make_hello(const Identity& sender, const Peer& target) {
  Hello hello;
  // Release 0.2.0 knows no cluster version, and so must refuse the connection for this reason.
  const std::uint16_t min_version =
      sender.cluster->version >= ClusterVersion::release_0_3 ? release_0_3_protocol_version : 0;
  hello.set_oldest_version(std::clamp(min_version, sender.versions.oldest, sender.versions.newest));
  hello.set_newest_version(sender.versions.newest);
  hello.set_cluster_id(sender.cluster_id);
  hello.set_cluster_uuid(sender.cluster->uuid);
  hello.set_may_lack_cluster_uuid(sender.may_lack_cluster_uuid);
  hello.set_newest_cluster_version(to_underlying(sender.newest_supported_version));
  hello.set_sender_name(sender.member_name);
  hello.set_target_name(target.name);
  hello.set_target_set_id(target.set_id);
  return hello;
}

Result<AcceptedHello> check_hello(std::string_view body, const Identity& identity) {
  Hello hello;
  if (!parse_body(body, hello)) return make_error(ErrorCode::wrong_peer, "malformed handshake");
  ASSIGN_OR_RETURN(const std::uint16_t version, negotiate_version(hello, identity));
  if (hello.cluster_id() != identity.cluster_id) {
    return make_error(ErrorCode::wrong_peer, "{} has cluster_id={}, but {} has cluster_id={}",
                      identity.member_name, identity.cluster_id, hello.sender_name(),
                      hello.cluster_id());
  }
  // An empty name stands for any node of the cluster.
  if (!hello.target_name().empty() && hello.target_name() != identity.member_name &&
      hello.target_name() != identity.set_name) {
    return make_error(ErrorCode::wrong_peer, "{} expected {}, but reached {}", hello.sender_name(),
                      hello.target_name(), identity.member_name);
  }
  RETURN_IF_ERROR(check_cluster(hello, identity));
  AcceptedHello accepted{version, hello.target_set_id()};
  if (!hello.server_address().empty()) {
    accepted.offering_peer = Peer{hello.sender_name(), hello.server_address()};
  }
  accepted.hello = std::move(hello);
  return accepted;
}

}  // namespace waybill::rpc
