#pragma once

#include <string_view>

#include "router/context.h"
#include "security/user.h"

namespace waybill::router::auth {

// Succeeds if the router requires no authentication, or the connection's user has `privilege`.
Status authorize(const Context& context, security::Privilege privilege, std::string_view database);

// Removes the stored values that a failed command's `error` and details quote, unless the user may
// read them.
void redact_error(Context& context, Error& error);

// Command handlers.
Task<Status> run_sasl_start(Context& context);
Task<Status> run_sasl_continue(Context& context);
Task<Status> run_connection_status(Context& context);
Task<Status> run_create_user(Context& context);
Task<Status> run_update_user(Context& context);
Task<Status> run_grant_roles_to_user(Context& context);
Task<Status> run_revoke_roles_from_user(Context& context);
Task<Status> run_drop_user(Context& context);
Task<Status> run_users_info(Context& context);

// Appends the array `name` of the user's {role, db} documents.
void append_roles(document::Builder& reply, std::string_view name, const security::User& user);

}  // namespace waybill::router::auth
