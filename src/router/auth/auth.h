#pragma once

#include <string_view>

#include "router/context.h"
#include "security/user.h"

namespace waybill::router::auth {

// Precedes each command's first call of authorize, with no suspension between them.
void begin_authorization(Context& context);

// Succeeds if the router requires no authentication, or the connection's user has `privilege`.
Status authorize(const Context& context, security::Privilege privilege, std::string_view database);

// Checks the privileges that the command has been granted again, against the cached users.
Status renew_authorization(Context& context);

// For a result that no shard checks: renews the authorization against the config service's users.
Task<Status> refresh_authorization(Context& context);
// The same, but only the first call in a command does anything.
Task<Status> confirm_authorization(Context& context);

// Follows each failed call to the config service. It refreshes the authorization if `error` is
// stale_users, or may quote a document that was written after a revocation.
Task<Status> authorize_config_error(Context& context, const Error& error);

// After a shard's stale_users: loads that shard's users and renews the authorization. Returns false
// if the users are still those that the shard refused.
Task<Result<bool>> recover_from_stale_users(Context& context, const Error& refusal,
                                            MonotonicTime deadline);

// Removes the message and the details of a failed command's `error` if they may quote documents
// that the user may not read.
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
