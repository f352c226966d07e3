#include "rpc/handshake.h"

#include <algorithm>

#include "rpc/frame.h"

namespace waybill::rpc {
namespace {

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

}  // namespace

Hello make_hello(const Identity& sender, const Peer& target) {
  Hello hello;
  hello.set_oldest_version(sender.versions.oldest);
  hello.set_newest_version(sender.versions.newest);
  hello.set_cluster_id(sender.cluster_id);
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
  if (hello.target_name() != identity.member_name && hello.target_name() != identity.set_name) {
    return make_error(ErrorCode::wrong_peer, "{} expected {}, but reached {}", hello.sender_name(),
                      hello.target_name(), identity.member_name);
  }
  AcceptedHello accepted{version, hello.target_set_id()};
  if (!hello.server_address().empty()) {
    accepted.offering_peer = Peer{hello.sender_name(), hello.server_address()};
  }
  return accepted;
}

}  // namespace waybill::rpc
