#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "runtime/runtime.h"
#include "security/user.pb.h"

namespace waybill::security {

// What a command requires of its connection.
enum class Privilege : std::uint8_t {
  none,           // The handshake and authentication.
  authenticated,  // Any user; the command acts only on that user's own state.
  list,           // Names and statistics of a database's collections and indexes.
  read,
  write,          // Documents, and creating or dropping collections and indexes.
  define,         // Creating or dropping collections and indexes.
  db_admin,       // Dropping a database.
  cluster_admin,  // Sharding, topology and server status; independent of the database.
  user_admin,     // Users; independent of the database.
};

// A privilege on it requires a role that applies to every database. No database has this name.
inline constexpr std::string_view all_databases = "*.*";

bool has_privilege(const User& user, Privilege privilege, std::string_view database);

// Fails with role_not_found unless `grant` names a built-in role on a database where it exists.
Status validate_role(const RoleGrant& grant);

std::string generate_random_bytes(Runtime& runtime, std::size_t byte_count);

// Returns a user with a new identifier, no roles and no credential.
User make_user(Runtime& runtime, std::string_view database, std::string_view name);

// Parses a stored record; refuses an unknown format version.
Result<User> parse_user(std::string_view bytes);

}  // namespace waybill::security
