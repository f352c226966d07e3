#pragma once

#include <string>

#include "messages/config_records.pb.h"
#include "messages/node.pb.h"
#include "runtime/network.h"

namespace waybill::messages {

inline std::string get_host(const std::string& address) {
  const Result<HostAndPort> parsed = parse_address(address);
  return parsed.ok() ? parsed->host : address;
}

// Returns the name of what fails together with the member at `address`.
inline std::string get_failure_domain(const NodeStatus& status, const std::string& address) {
  return status.failure_domain().empty() ? get_host(address) : status.failure_domain();
}

inline std::string get_failure_domain(const ShardMember& member) {
  return member.failure_domain().empty() ? get_host(member.address()) : member.failure_domain();
}

}  // namespace waybill::messages
