#include <algorithm>
#include <set>

#include "router/auth/auth.h"
#include "router/dispatch/config_calls.h"
#include "router/protocol/namespace_name.h"
#include "runtime/executor.h"

namespace waybill::router::auth {
namespace {

constexpr std::size_t max_user_name_bytes = 256;
constexpr int max_role_count = 256;

// Roles are a set, ordered by (database, role).
using Roles = std::set<std::pair<std::string, std::string>>;

// Parses an array of role names in the command's database and {role, db} documents.
Result<Roles> parse_roles(DocumentView array, std::string_view database) {
  Roles roles;
  for (const auto& [index, value] : array) {
    security::RoleGrant grant;
    if (value.is_string()) {
      grant.set_role(std::string(value.as_string()));
      grant.set_database(std::string(database));
    } else {
      Arguments fields("roles", value.is_document() ? value.as_document() : DocumentView());
      fields.require_fields({"role", "db"});
      grant.set_role(std::string(fields.get_string("role")));
      grant.set_database(std::string(fields.get_string("db")));
      RETURN_IF_ERROR(fields.finish());
    }
    RETURN_IF_ERROR(security::validate_role(grant));
    roles.emplace(grant.database(), grant.role());
  }
  return roles;
}

Roles get_roles(const security::User& user) {
  Roles roles;
  for (const security::RoleGrant& grant : user.roles())
    roles.emplace(grant.database(), grant.role());
  return roles;
}

Status set_roles(security::User& user, const Roles& roles) {
  if (roles.size() > max_role_count) {
    return make_error(ErrorCode::bad_value, "a user may have at most {} roles", max_role_count);
  }
  user.clear_roles();
  for (const auto& [database, role] : roles) {
    security::RoleGrant& grant = *user.add_roles();
    grant.set_role(role);
    grant.set_database(database);
  }
  return {};
}

Result<std::string_view> read_user_name(const Request& request) {
  if (request.target.is_string()) {
    const std::string_view name = request.target.as_string();
    if (!name.empty() && name.size() <= max_user_name_bytes &&
        name.find('\0') == std::string_view::npos) {
      return name;
    }
  }
  return make_error(ErrorCode::bad_value, "{} requires a user name of 1 to {} bytes, none zero",
                    request.name, max_user_name_bytes);
}

// Returns a copy of the stored user that the command names, as of a linearizable read.
Task<Result<CachedUser>> load_user(Context& context) {
  CO_ASSIGN_OR_RETURN(const std::string_view name, read_user_name(context.request));
  CO_RETURN_IF_ERROR(co_await context.services.users.refresh(context.get_deadline()));
  const auto cached =
      context.services.users.find_user(make_user_key(context.request.database, name));
  if (!cached) {
    co_return make_error(ErrorCode::user_not_found, "User {}@{} not found", name,
                         context.request.database);
  }
  if (cached->version == 0) {
    co_return make_error(ErrorCode::illegal_operation,
                         "user {} is defined by the credentials directory", name);
  }
  co_return *cached;
}

// Other clients read these names in usersInfo and currentOp.
Status check_names(const security::User& user) {
  for (const security::RoleGrant& grant : user.roles()) {
    RETURN_IF_ERROR(check_name_is_utf8(grant.database()));
  }
  return check_name_is_utf8(make_user_key(user.database(), user.name()));
}

// Fails if the stored record has changed since `cached` was read.
Task<Status> store_user(Context& context, const CachedUser& cached) {
  if (!cached.is_dropped) CO_RETURN_IF_ERROR(check_names(cached.user));
  messages::ChangeUserRequest request;
  request.set_name(make_user_key(cached.user.database(), cached.user.name()));
  request.set_expected_version(cached.version);
  if (!cached.is_dropped) request.set_content(cached.user.SerializeAsString());
  CO_RETURN_IF_ERROR(co_await call_config(context, messages::config_methods::change_user, request));
  WAYBILL_LOG(context.services.runtime, info, "user_changed", "command={} user={} by={}",
              context.request.name, request.name(), context.connection.user_name);
  co_return co_await context.services.users.refresh(context.get_deadline());
}

// Applies the fields that createUser and updateUser share, then stores the user.
Task<Status> define_user(Context& context, CachedUser cached) {
  Runtime& runtime = context.services.runtime;
  Arguments& arguments = context.request.arguments;
  const ValueView password = arguments.get_typed_value("pwd", BsonType::string);
  const ValueView roles = arguments.get_typed_value("roles", BsonType::array);
  for (const auto& [index, mechanism] : arguments.get_array("mechanisms")) {
    if (!mechanism.is_string() || mechanism.as_string() != security::scram_mechanism) {
      arguments.record_error(make_unsupported_error("a mechanism other than SCRAM-SHA-256"));
    }
  }
  if (!arguments.get_boolean("digestPassword", true)) {
    arguments.record_error(make_unsupported_error("digestPassword: false"));
  }
  arguments.refuse_fields({"customData", "authenticationRestrictions"});
  CO_RETURN_IF_ERROR(arguments.finish());

  if (!roles.is_missing()) {
    CO_ASSIGN_OR_RETURN(const Roles parsed,
                        parse_roles(roles.as_document(), context.request.database));
    CO_RETURN_IF_ERROR(set_roles(cached.user, parsed));
  }
  if (!password.is_missing()) {
    const std::string salt = security::generate_random_bytes(runtime, security::scram_salt_bytes);
    const auto derive = [text = std::string(password.as_string()), salt] {
      return security::derive_credential(text, salt);
    };
    CO_ASSIGN_OR_RETURN(*cached.user.mutable_credential(),
                        co_await run_in_background(runtime, ThreadPool::compute, derive));
  }
  co_return co_await store_user(context, cached);
}

Task<Status> change_roles(Context& context, bool is_grant) {
  Arguments& arguments = context.request.arguments;
  arguments.require_fields({"roles"});
  const DocumentView array = arguments.get_array("roles");
  CO_RETURN_IF_ERROR(arguments.finish());
  CO_ASSIGN_OR_RETURN(const Roles changed_roles, parse_roles(array, context.request.database));
  CO_ASSIGN_OR_RETURN(CachedUser cached, co_await load_user(context));
  Roles roles = get_roles(cached.user);
  for (const auto& role : changed_roles) {
    if (is_grant) {
      roles.insert(role);
    } else {
      roles.erase(role);
    }
  }
  CO_RETURN_IF_ERROR(set_roles(cached.user, roles));
  co_return co_await store_user(context, cached);
}

Task<Status> update_user(Context& context) {
  CO_ASSIGN_OR_RETURN(CachedUser cached, co_await load_user(context));
  co_return co_await define_user(context, std::move(cached));
}

Task<Status> drop_user(Context& context) {
  CO_RETURN_IF_ERROR(context.request.arguments.finish());
  CO_ASSIGN_OR_RETURN(CachedUser cached, co_await load_user(context));
  cached.is_dropped = true;
  co_return co_await store_user(context, cached);
}

// Runs `change_user`, which loads and stores a user, again while another command changes that user
// in between.
Task<Status> repeat_on_conflict(Context& context, Task<Status> (*change_user)(Context&)) {
  const MonotonicTime deadline = context.get_deadline();
  while (true) {
    Status status = co_await change_user(context);
    if (status.ok() || status.error().code != ErrorCode::conflicting_operation_in_progress ||
        status.error().outcome_unknown ||
        context.services.runtime.get_monotonic_time() >= deadline) {
      co_return status;
    }
  }
}

// As repeat_on_conflict, and then waits until every shard has logged the change. A repeated command
// that finds nothing to change waits for its first attempt's.
Task<Status> revoke_access(Context& context, Task<Status> (*change_user)(Context&)) {
  Status status = co_await repeat_on_conflict(context, change_user);
  if ((status.ok() || status.error().code == ErrorCode::user_not_found) &&
      context.services.users.has_revocation()) {
    const messages::AwaitRevocationsRequest request;
    CO_RETURN_IF_ERROR(
        co_await call_config(context, messages::config_methods::await_revocations, request));
  }
  co_return status;
}

// `selector` is 1, {forAllDBs: true}, a name, {user, db}, or an array of the last two.
bool is_selected(const security::User& user, ValueView selector, std::string_view database) {
  if (selector.is_array()) {
    return std::ranges::any_of(selector.as_document(), [&](const document::Field& field) {
      return is_selected(user, field.value, database);
    });
  }
  if (!selector.is_document()) {
    return user.database() == database &&
           (!selector.is_string() || user.name() == selector.as_string());
  }
  const DocumentView fields = selector.as_document();
  return fields.get("forAllDBs").is_truthy() ||
         (fields.get("db").is_string() && fields.get("user").is_string() &&
          is_selected(user, fields.get("user"), fields.get("db").as_string()));
}

}  // namespace

void append_roles(document::Builder& reply, std::string_view name, const security::User& user) {
  reply.begin_array(name);
  for (const security::RoleGrant& grant : user.roles()) {
    reply.begin_document("").append_string("role", grant.role());
    reply.append_string("db", grant.database()).end_nested();
  }
  reply.end_nested();
}

Task<Status> run_create_user(Context& context) {
  const std::string_view database = context.request.database;
  CO_ASSIGN_OR_RETURN(const std::string_view name, read_user_name(context.request));
  CO_RETURN_IF_ERROR(co_await context.services.users.refresh(context.get_deadline()));
  if (context.services.users.find_user(make_user_key(database, name))) {
    co_return make_error(ErrorCode{51003}, "User \"{}@{}\" already exists", name, database);
  }
  context.request.arguments.require_fields({"pwd", "roles"});
  CachedUser cached{security::make_user(context.services.runtime, database, name)};
  co_return co_await define_user(context, std::move(cached));
}

Task<Status> run_update_user(Context& context) { return revoke_access(context, update_user); }

Task<Status> run_grant_roles_to_user(Context& context) {
  return repeat_on_conflict(context, [](Context& command) { return change_roles(command, true); });
}

Task<Status> run_revoke_roles_from_user(Context& context) {
  return revoke_access(context, [](Context& command) { return change_roles(command, false); });
}

Task<Status> run_drop_user(Context& context) { return revoke_access(context, drop_user); }

Task<Status> run_users_info(Context& context) {
  Request& request = context.request;
  request.arguments.refuse_fields(
      {"showCredentials", "showPrivileges", "showAuthenticationRestrictions", "filter"});
  CO_RETURN_IF_ERROR(request.arguments.finish());
  CO_RETURN_IF_ERROR(co_await context.services.users.refresh(context.get_deadline()));
  CO_RETURN_IF_ERROR(renew_authorization(context));
  document::Builder& reply = context.reply;
  reply.begin_array("users");
  for (const auto& [key, cached] : context.services.users.get_users()) {
    const security::User& user = cached->user;
    if (!is_selected(user, request.target, request.database)) continue;
    reply.begin_document("").append_string("_id", key);
    reply.append_binary("userId", user.id(), document::uuid_binary_subtype);
    reply.append_string("user", user.name()).append_string("db", user.database());
    append_roles(reply, "roles", user);
    reply.begin_array("mechanisms").append_string("", security::scram_mechanism).end_nested();
    reply.end_nested();
  }
  reply.end_nested();
  co_return {};
}

}  // namespace waybill::router::auth
