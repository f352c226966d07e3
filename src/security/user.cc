#include "security/user.h"

#include <algorithm>

#include "base/bytes.h"

namespace waybill::security {
namespace {

constexpr std::uint32_t user_format_version = 1;

constexpr unsigned make_mask(auto... privileges) {
  return ((1U << to_underlying(privileges)) | ...);
}

using enum Privilege;
constexpr unsigned read_mask = make_mask(list, read);
constexpr unsigned read_write_mask = read_mask | make_mask(write, define);
constexpr unsigned db_admin_mask = make_mask(list, define, db_admin);

struct Role {
  std::string_view name;
  unsigned privilege_mask;
  // The role is granted on "admin" and applies to every database.
  bool is_global;
};

constexpr Role roles[] = {
    {"read", read_mask, false},
    {"readWrite", read_write_mask, false},
    {"dbAdmin", db_admin_mask, false},
    {"readAnyDatabase", read_mask, true},
    {"readWriteAnyDatabase", read_write_mask, true},
    {"dbAdminAnyDatabase", db_admin_mask, true},
    {"clusterAdmin", make_mask(cluster_admin, list), true},
    {"root", ~0U, true},
};

const Role* find_role(const RoleGrant& grant) {
  const Role* role = std::ranges::find(roles, grant.role(), &Role::name);
  if (role == std::end(roles) || (role->is_global && grant.database() != "admin")) return nullptr;
  return role;
}

bool is_granted(const RoleGrant& grant, Privilege privilege, std::string_view database) {
  const Role* role = find_role(grant);
  if (role == nullptr) return false;
  const bool includes_privilege = (role->privilege_mask & make_mask(privilege)) != 0;
  if (!role->is_global)
    return includes_privilege && grant.database() == database && database != all_databases;
  // The config database describes the cluster, and its shard key bounds are users' data. The only
  // write that it accepts switches a collection's balancing.
  if (database == "config") {
    return (role->privilege_mask & make_mask(cluster_admin)) != 0 &&
           (includes_privilege || privilege == read || privilege == write);
  }
  return includes_privilege;
}

}  // namespace

bool has_privilege(const User& user, Privilege privilege, std::string_view database) {
  return privilege <= authenticated ||
         std::ranges::any_of(user.roles(), [&](const RoleGrant& grant) {
           return is_granted(grant, privilege, database);
         });
}

Status validate_role(const RoleGrant& grant) {
  if (find_role(grant) != nullptr) return {};
  return make_error(ErrorCode::role_not_found,
                    "role {}@{} does not exist; the roles are read, readWrite and dbAdmin on any "
                    "database, and their AnyDatabase forms, clusterAdmin and root on admin",
                    grant.role(), grant.database());
}

std::string generate_random_bytes(Runtime& runtime, std::size_t byte_count) {
  std::string bytes;
  while (bytes.size() < byte_count) append_little_endian(bytes, runtime.generate_random());
  bytes.resize(byte_count);
  return bytes;
}

User make_user(Runtime& runtime, std::string_view database, std::string_view name) {
  User user;
  user.set_format_version(user_format_version);
  user.set_database(std::string(database));
  user.set_name(std::string(name));
  user.set_id(generate_random_bytes(runtime, 16));
  return user;
}

Result<User> parse_user(std::string_view bytes) {
  User user;
  if (!user.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(ErrorCode::corruption, "malformed user record");
  }
  if (user.format_version() != user_format_version) {
    return make_error(ErrorCode::unsupported_format,
                      "user record has format_version={}; this binary supports {}",
                      user.format_version(), user_format_version);
  }
  return user;
}

}  // namespace waybill::security
