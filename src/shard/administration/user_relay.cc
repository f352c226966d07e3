#include "shard/administration/user_relay.h"

#include "messages/config_methods.h"
#include "shard/ownership/catalog.h"

namespace waybill::shard {

UserRelay::UserRelay(LogContext& context, rpc::Client& client)
    : context_(context),
      config_(context.runtime, client, context.options.config_set, context.options.client) {}

Task<Result<messages::ListUsersReply>> UserRelay::list_users(
    const messages::ListUsersRequest& request) {
  config_.expect_set_id(context_.catalog.get_config_set_id());
  Result<messages::ListUsersReply> reply = co_await config_.call_primary_idempotent(
      messages::config_methods::list_users, request, get_request_deadline(context_.runtime));
  if (reply.ok() || reply.error().code == ErrorCode::illegal_operation) co_return reply;
  // The caller would take a code such as not_primary for this replica set's state.
  co_return make_error(ErrorCode::operation_failed, "the config service did not list the users: {}",
                       reply.error().message);
}

}  // namespace waybill::shard
