#include <absl/strings/escaping.h>

#include "messages/transaction_id.h"
#include "messages/transaction_methods.h"
#include "router/auth/auth.h"
#include "router/context.h"
#include "router/transaction/transaction_commands.h"

namespace waybill::router {
namespace {

namespace methods = messages::transaction_methods;

// Returns the result of `call_shard`, which sends `request`. It is repeated with a renewed
// authorization while the shard refuses request.users_version.
template <typename Request, typename Call>
std::invoke_result_t<Call&, const Request&> call_as_user(Context& context, Request request,
                                                         Call call_shard) {
  const std::uint64_t& users_version = context.connection.login.users_version;
  while (true) {
    request.set_users_version(users_version);
    auto reply = co_await call_shard(request);
    if (reply.ok() || reply.error().code != ErrorCode::stale_users) co_return reply;
    CO_RETURN_IF_ERROR(
        co_await auth::recover_from_stale_users(context, reply.error(), context.get_deadline()));
    if (users_version == request.users_version()) co_return reply;
  }
}

void append_transaction(document::Builder& reply, std::string_view shard_name,
                        const messages::TransactionDescription& description) {
  const messages::TransactionId id =
      messages::TransactionId::parse(description.transaction_id()).value();
  reply.begin_document("")
      .append_string("id", to_hex(description.transaction_id()))
      .append_string("shard", shard_name)
      .append_string("state", description.state())
      .begin_document("lsid")
      .append_binary("id", id.get_session_uuid(), document::uuid_binary_subtype)
      .end_nested()
      .append_int64("txnNumber", id.number)
      .append_timestamp("readTimestamp", to_underlying(id.snapshot_time))
      .append_integer("lockCount", description.lock_count());
  if (!description.coordinator_name().empty())
    reply.append_string("coordinator", description.coordinator_name());
  reply.end_nested();
}

}  // namespace

Task<Status> run_list_transactions(Context& context) {
  Services& services = context.services;
  CO_RETURN_IF_ERROR(context.request.arguments.finish());
  CO_RETURN_IF_ERROR(co_await services.shards.reload_shards(context.get_deadline()));
  const MonotonicTime deadline =
      services.runtime.get_deadline_after(services.options.attempt_timeout);
  std::vector<std::string> names;
  std::vector<Task<Result<messages::ListTransactionsReply>>> calls;
  for (const auto& [shard, state] : services.shards.get_shards()) {
    if (!state.is_listed) continue;
    names.push_back(services.shards.get_shard_name(shard));
    const auto call_shard = [&client = *state.client, deadline](const auto& request) {
      return client.call_primary_idempotent(methods::list_transactions, request, deadline);
    };
    calls.push_back(call_as_user(context, messages::ListTransactionsRequest(), call_shard));
  }
  const auto replies = co_await when_all(services.runtime, std::move(calls));
  // A shard that has refused the user is not unavailable.
  CO_RETURN_IF_ERROR(auth::renew_authorization(context));
  document::Builder silent_names = document::Builder::make_array();
  context.reply.begin_array("transactions");
  for (std::size_t index = 0; index < replies.size(); ++index) {
    if (!replies[index].ok()) {
      silent_names.append_string("", names[index]);
      continue;
    }
    for (const messages::TransactionDescription& description : replies[index]->transactions())
      append_transaction(context.reply, names[index], description);
  }
  context.reply.end_nested().append_array("unavailableShards", DocumentView(silent_names.finish()));
  co_return Status();
}

Task<Status> run_resolve_transaction(Context& context) {
  Services& services = context.services;
  Arguments& arguments = context.request.arguments;
  arguments.require_fields({"shard", "outcome"});
  const std::string_view shard_name = arguments.get_string("shard");
  const bool is_commit = arguments.get_choice("outcome", {"commit", "abort"}) == "commit";
  CO_RETURN_IF_ERROR(arguments.finish());
  const ValueView target = context.request.target;
  const std::string hex_id(target.is_string() ? target.as_string() : "");
  messages::FinishTransactionRequest request;
  request.set_transaction_id(absl::HexStringToBytes(hex_id));
  if (to_hex(request.transaction_id()) != hex_id ||
      !messages::TransactionId::parse(request.transaction_id())) {
    co_return make_error(ErrorCode::bad_value,
                         "resolveTransaction takes an id that listTransactions has returned");
  }
  request.mutable_decision()->set_outcome(is_commit ? messages::Decision::COMMITTED
                                                    : messages::Decision::ABORTED);
  request.set_is_from_operator(true);
  CO_RETURN_IF_ERROR(co_await services.shards.reload_shards(context.get_deadline()));
  for (const auto& [shard, state] : services.shards.get_shards()) {
    if (!state.is_listed || services.shards.get_shard_name(shard) != shard_name) continue;
    const auto call_shard = [&client = *state.client,
                             deadline = context.get_deadline()](const auto& sent) {
      return client.call_primary(methods::finish_transaction, sent, deadline);
    };
    CO_RETURN_IF_ERROR(co_await call_as_user(context, std::move(request), call_shard));
    co_return Status();
  }
  co_return make_error(ErrorCode::shard_not_found, "the cluster has no shard '{}'", shard_name);
}

}  // namespace waybill::router
