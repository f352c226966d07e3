#pragma once

#include <memory>
#include <string>

#include "router/auth/user_cache.h"
#include "security/scram.h"

namespace waybill::router::auth {

// A SCRAM exchange in progress.
struct Conversation {
  security::ScramServer server;
  std::string user_key;
  // Null if the user is unknown; the exchange then fails at the proof.
  std::shared_ptr<const CachedUser> user;
  // Identifies the password that the exchange verifies.
  std::string salt;
  // The config service listed the users at its start.
  bool is_confirmed = false;
  bool skips_empty_exchange = false;
  bool is_verified = false;
};

// The authentication state of one connection.
struct Login {
  // Returns null unless the connection is authenticated as a user that still exists.
  const security::User* get_user() const {
    const bool is_revoked = unconfirmed && unconfirmed->is_revoked;
    return user && !user->is_dropped && !is_revoked ? &user->user : nullptr;
  }

  std::shared_ptr<const CachedUser> user;
  std::unique_ptr<Conversation> conversation;
  std::unique_ptr<UnconfirmedLogin> unconfirmed;
  // Of the running command: its RequestHeader.users_version, and whether confirm_authorization has
  // succeeded.
  std::uint64_t users_version = 0;
  bool is_command_confirmed = false;
};

}  // namespace waybill::router::auth
