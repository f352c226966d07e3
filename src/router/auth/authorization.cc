// Keeps a command's authorization current. See messages.UserList.

#include "router/auth/auth.h"

namespace waybill::router::auth {
namespace {

Status check_privilege(const Context& context, security::Privilege privilege,
                       std::string_view database) {
  const security::User* user = context.connection.login.get_user();
  if (user == nullptr) {
    return make_error(ErrorCode::unauthorized, "Command {} requires authentication",
                      context.request.name);
  }
  if (security::has_privilege(*user, privilege, database)) return {};
  return make_error(ErrorCode::unauthorized,
                    "user {} is not authorized on {} to execute command {}",
                    context.connection.user_name, database, context.request.name);
}

// Makes the connection's later checks and requests those of the cache's current users.
void adopt_current_users(Context& context) {
  Login& login = context.connection.login;
  const UserCache& users = context.services.users;
  const bool is_stored =
      context.services.options.root_user && login.user && login.user->version != 0;
  login.users_version = is_stored ? users.get_version() : 0;
}

// A command of a user who may not read a collection reaches its documents only through an operation
// of the config service, and each error of one has a detail. See decode_operation_error.
bool may_quote_documents(const Error& error) {
  return error.code == ErrorCode::duplicate_key ||
         (!is_internal_code(error.code) && !error.detail.empty());
}

}  // namespace

void begin_authorization(Context& context) {
  adopt_current_users(context);
  context.connection.login.is_command_confirmed = false;
}

Status authorize(const Context& context, security::Privilege privilege, std::string_view database) {
  if (!context.services.options.root_user || privilege == security::Privilege::none) return {};
  RETURN_IF_ERROR(check_privilege(context, privilege, database));
  context.required_privileges.push_back({privilege, std::string(database)});
  return {};
}

Status renew_authorization(Context& context) {
  const std::uint64_t previous_version = context.connection.login.users_version;
  adopt_current_users(context);
  for (const auto& [privilege, database] : context.required_privileges) {
    Status status = check_privilege(context, privilege, database);
    if (status.ok()) continue;
    // Shards must refuse any further request of this command.
    context.connection.login.users_version = previous_version;
    return status;
  }
  return {};
}

Task<Status> refresh_authorization(Context& context) {
  if (context.connection.login.users_version == 0) co_return {};
  CO_RETURN_IF_ERROR(co_await context.services.users.refresh(context.get_deadline()));
  co_return renew_authorization(context);
}

Task<Status> confirm_authorization(Context& context) {
  Login& login = context.connection.login;
  if (login.users_version == 0 || login.is_command_confirmed) co_return {};
  CO_RETURN_IF_ERROR(co_await refresh_authorization(context));
  login.is_command_confirmed = true;
  co_return {};
}

Task<Status> authorize_config_error(Context& context, const Error& error) {
  if (error.code != ErrorCode::stale_users && !may_quote_documents(error)) co_return {};
  Status status = co_await refresh_authorization(context);
  if (!status.ok()) status.error().outcome_unknown |= error.outcome_unknown;
  co_return status;
}

Task<Result<bool>> recover_from_stale_users(Context& context, const Error& refusal,
                                            MonotonicTime deadline) {
  UserCache& users = context.services.users;
  const std::uint64_t refused_version = context.connection.login.users_version;
  WAYBILL_PROBE(context.services.runtime, "router_retried_after_stale_users");
  if (users.get_version() == refused_version)
    co_await users.load_from_shard(deadline, refusal.detail);
  CO_RETURN_IF_ERROR(renew_authorization(context));
  co_return users.get_version() != refused_version;
}

void redact_error(Context& context, Error& error) {
  if (!may_quote_documents(error)) return;
  const std::string_view name = context.request.get_namespace();
  if (authorize(context, security::Privilege::read, name.substr(0, name.find('.'))).ok()) return;
  error.message =
      fmt::format("{} collection: {}; the details are shown only to users who may read it",
                  error.code == ErrorCode::duplicate_key ? "E11000 duplicate key error"
                                                         : "an operation failed on",
                  name);
  context.error_details.clear();
}

}  // namespace waybill::router::auth
