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
  bool skips_empty_exchange = false;
  bool is_verified = false;
};

// The authentication state of one connection.
struct Login {
  // Returns null unless the connection is authenticated as a user that still exists.
  const security::User* get_user() const {
    return user && !user->is_dropped ? &user->user : nullptr;
  }

  std::shared_ptr<const CachedUser> user;
  std::unique_ptr<Conversation> conversation;
};

}  // namespace waybill::router::auth
