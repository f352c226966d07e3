#pragma once

#include <memory>
#include <optional>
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
  // UserCache::try_refresh succeeded at its start.
  bool is_confirmed = false;
  bool skips_empty_exchange = false;
  bool is_verified = false;
};

// A login with a cached password that may have been changed. The next load of the users ends it if
// the user has another salt.
struct UnconfirmedLogin {
  std::string salt;
  std::uint64_t load_count = 0;
};

// The authentication state of one connection.
struct Login {
  // Returns null unless the connection is authenticated as a user that still exists.
  const security::User* get_user() const {
    return user && !user->is_dropped ? &user->user : nullptr;
  }

  std::shared_ptr<const CachedUser> user;
  std::unique_ptr<Conversation> conversation;
  std::optional<UnconfirmedLogin> unconfirmed;
  // Of the running command: its RequestHeader.users_version, and whether confirm_authorization has
  // succeeded.
  std::uint64_t users_version = 0;
  bool is_command_confirmed = false;
};

}  // namespace waybill::router::auth
