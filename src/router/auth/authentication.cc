#include "router/auth/auth.h"

namespace waybill::router::auth {
namespace {

constexpr std::size_t nonce_bytes = 24;

void append_step(Context& context, std::string_view payload, bool is_done) {
  context.reply.append_int32("conversationId", 1)
      .append_boolean("done", is_done)
      .append_binary("payload", payload);
}

// Logs the cause. The client is not told whether the user exists.
Error refuse_login(Context& context, std::string_view user_key, std::string_view cause) {
  context.services.monitor.record_failed_login(context.connection.peer_address, user_key, cause);
  return make_error(ErrorCode::authentication_failed, "Authentication failed.");
}

Result<std::string_view> read_payload(Arguments& arguments) {
  arguments.require_fields({"payload"});
  const ValueView payload = arguments.get_typed_value("payload", BsonType::binary);
  RETURN_IF_ERROR(arguments.finish());
  return payload.as_binary();
}

}  // namespace

Task<Status> run_sasl_start(Context& context) {
  Services& services = context.services;
  Arguments& arguments = context.request.arguments;
  const std::string_view mechanism = arguments.get_string("mechanism");
  const bool skips_empty_exchange =
      arguments.get_document("options").get("skipEmptyExchange").is_truthy();
  arguments.ignore_fields({"autoAuthorize"});
  CO_ASSIGN_OR_RETURN(const std::string_view payload, read_payload(arguments));
  if (mechanism != security::scram_mechanism) {
    co_return make_error(ErrorCode::mechanism_unavailable,
                         "authentication mechanism \"{}\" is not supported; use {}", mechanism,
                         security::scram_mechanism);
  }
  CO_ASSIGN_OR_RETURN(security::ScramServer server, security::ScramServer::start(payload));

  std::string user_key = make_user_key(context.request.database, server.get_user_name());
  std::shared_ptr<const CachedUser> user = services.users.find_user(user_key);
  bool is_confirmed = true;
  if (!user || user->version != 0) {
    // A known user can log in while neither the config service nor a shard answers.
    const Result<bool> refreshed = co_await services.users.try_refresh();
    user = services.users.find_user(user_key);
    if (!user && !refreshed.ok()) co_return refreshed.error();
    is_confirmed = refreshed.ok() && *refreshed;
  }
  const security::ScramCredential credential =
      user ? user->user.credential()
           : security::make_decoy_credential(
                 services.options.root_user.value_or(security::User()).id(), user_key);
  const std::string random_bytes = security::generate_random_bytes(services.runtime, nonce_bytes);
  append_step(context, server.make_challenge(credential, random_bytes), false);
  context.connection.login.conversation = std::make_unique<Conversation>(
      Conversation{std::move(server), std::move(user_key), std::move(user), credential.salt(),
                   is_confirmed, skips_empty_exchange});
  co_return {};
}

Task<Status> run_sasl_continue(Context& context) {
  ConnectionState& connection = context.connection;
  // A failed step ends the conversation.
  std::unique_ptr<Conversation> conversation = std::move(connection.login.conversation);
  context.request.arguments.ignore_fields({"conversationId"});
  CO_ASSIGN_OR_RETURN(const std::string_view payload, read_payload(context.request.arguments));
  if (!conversation) {
    co_return make_error(ErrorCode::protocol_error, "saslContinue without a preceding saslStart");
  }
  std::string answer;
  if (!conversation->is_verified) {
    Result<std::string> signature = conversation->server.verify_proof(payload);
    if (!signature.ok()) {
      co_return refuse_login(context, conversation->user_key, signature.error().message);
    }
    conversation->is_verified = true;
    answer = *std::move(signature);
    if (!conversation->skips_empty_exchange) {
      append_step(context, answer, false);
      connection.login.conversation = std::move(conversation);
      co_return {};
    }
  }
  if (!conversation->user || conversation->user->is_dropped) {
    co_return refuse_login(context, conversation->user_key, "the user was dropped");
  }
  if (conversation->user->user.credential().salt() != conversation->salt) {
    co_return refuse_login(context, conversation->user_key, "the password was changed");
  }
  connection.login.unconfirmed.reset();
  if (!conversation->is_confirmed)
    connection.login.unconfirmed = context.services.users.add_unconfirmed_login(conversation->user);
  connection.login.user = std::move(conversation->user);
  connection.user_name = std::move(conversation->user_key);
  connection.is_trusted = true;
  append_step(context, answer, true);
  co_return {};
}

Task<Status> run_connection_status(Context& context) {
  context.request.arguments.get_boolean_or_number("showPrivileges");
  CO_RETURN_IF_ERROR(context.request.arguments.finish());
  const security::User* user = context.connection.login.get_user();
  document::Builder& reply = context.reply;
  reply.begin_document("authInfo").begin_array("authenticatedUsers");
  if (user != nullptr) {
    reply.begin_document("").append_string("user", user->name());
    reply.append_string("db", user->database()).end_nested();
  }
  reply.end_nested();
  append_roles(reply, "authenticatedUserRoles",
               user != nullptr ? *user : security::User::default_instance());
  reply.end_nested();
  co_return {};
}

}  // namespace waybill::router::auth
