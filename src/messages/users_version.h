#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"

namespace waybill::messages {

// True if the revocation with `revocation_version` has followed the users against which a router
// authorized a request. A `users_version` of zero means that no stored user sent the request.
constexpr bool is_users_version_stale(std::uint64_t users_version,
                                      std::uint64_t revocation_version) {
  return users_version != 0 && users_version < revocation_version;
}

// `shard_name` is empty on the config service.
inline Error make_stale_users_error(std::uint64_t users_version, std::string_view shard_name = {}) {
  Error error = make_error(ErrorCode::stale_users, "a revocation has followed users_version={}",
                           users_version);
  error.detail = shard_name;
  return error;
}

}  // namespace waybill::messages
