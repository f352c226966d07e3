#include "simulation/user_connection.h"

#include "document/builder.h"
#include "document/json.h"
#include "security/user.h"

namespace waybill::simulation {
namespace {

constexpr Duration command_timeout = 15s;
constexpr std::size_t nonce_bytes = 24;

}  // namespace

Task<CommandResult> UserConnection::log_in(std::string user_name, std::string password) {
  if (std::exchange(cached_password_, password) != password) key_cache_ = {};
  security::ScramClient scram(user_name, password,
                              security::generate_random_bytes(runtime_, nonce_bytes));
  document::Builder start;
  start.append_int32("saslStart", 1).append_string("mechanism", security::scram_mechanism);
  start.begin_document("options").append_boolean("skipEmptyExchange", true).end_nested();
  start.append_binary("payload", scram.get_first_message()).append_string("$db", "admin");
  const CommandResult challenge = co_await send_command(start.finish());
  if (!challenge.is_ok) co_return challenge;
  const std::string proof =
      scram.answer_challenge(challenge.get_reply().get("payload").as_binary(), key_cache_).value();
  document::Builder answer;
  answer.append_int32("saslContinue", 1).append_binary("payload", proof);
  co_return co_await send_command(answer.append_string("$db", "admin").finish());
}

Task<CommandResult> UserConnection::run_command(std::string database, std::string json) {
  std::ranges::replace(json, '\'', '"');
  const std::string command = document::parse_json(json).value();
  document::Builder body;
  body.append_fields(document::DocumentView(command)).append_string("$db", database);
  return send_command(body.finish());
}

Task<CommandResult> UserConnection::send_command(std::string body) {
  const Result<std::string_view> reply =
      co_await router_.run_command(body, runtime_.get_deadline_after(command_timeout));
  CommandResult result;
  if (reply.ok()) result.reply = *reply;
  result.is_ok = result.get_integer("ok") == 1;
  result.error_code = static_cast<std::int32_t>(result.get_integer("code"));
  co_return result;
}

}  // namespace waybill::simulation
