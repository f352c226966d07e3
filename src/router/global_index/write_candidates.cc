#include "router/global_index/write_candidates.h"

#include "router/dispatch/dispatcher.h"
#include "router/write/statement_encoding.h"

namespace waybill::router {
namespace {

Task<bool> is_first_indexed_run(Context& context, const CollectionView& view,
                                WriteCommand& command) {
  // The router repeats its own writes from memory.
  if (!context.request.transaction_number || command.is_first_indexed_run) co_return true;
  Dispatcher dispatcher(context, context.request.collection_name);
  const Result<CollectionView> current = co_await dispatcher.begin_attempt();
  if (!current.ok() || !current->has_same_keys(view)) co_return false;
  if (command.run_nonce == 0) command.run_nonce = context.services.runtime.generate_random();
  messages::WriteRequest request;
  messages::Statement& message = *request.add_statements();
  encode_session_value(command, *view.pattern, max_statement_count + 1,
                       std::to_string(command.run_nonce), message);
  const ShardId shard = current->table->find_owner(message.key());
  fill_write_request(dispatcher, *current->table, shard, command, request);
  const Result<messages::WriteReply> reply = check_write_reply(
      co_await dispatcher.call_primary(messages::shard_methods::write_documents, shard, request),
      request);
  command.is_first_indexed_run |= reply.ok() && reply->results(0).document() == message.document();
  co_return command.is_first_indexed_run;
}

}  // namespace

Task<Result<std::optional<std::vector<std::string>>>> find_write_candidates(Context& context,
                                                                            CollectionView view,
                                                                            WriteCommand& command,
                                                                            std::size_t index) {
  const WriteStatement& statement = command.statements[index];
  const LookupQuery query{statement.filter.bytes(), get_collation(statement, view), statement.hint};
  CO_ASSIGN_OR_RETURN(std::optional<Candidates> candidates,
                      co_await find_candidates(context, view, query));
  if (!candidates) co_return std::nullopt;
  const bool is_first = co_await is_first_indexed_run(context, view, command);
  if (!is_first) co_return std::nullopt;
  WAYBILL_PROBE(context.services.runtime, "global_index_targeted_write");
  co_return std::move(candidates->keys);
}

}  // namespace waybill::router
