#include "shard/execution/document_writer.h"
#include "shard/execution/first_match_search.h"
#include "shard/execution/write_command.h"
#include "shard/execution/writes.h"

namespace waybill::shard {
namespace {

// Returns the delete that has the same match, for background jobs to share.
std::shared_ptr<const messages::WriteRequest> take_query(messages::LocateRequest& request) {
  auto query = std::make_shared<messages::WriteRequest>();
  query->set_let_variables(std::move(*request.mutable_let_variables()));
  messages::Statement& statement = *query->add_statements();
  statement.set_kind(messages::STATEMENT_KIND_DELETE);
  statement.set_filter(std::move(*request.mutable_filter()));
  statement.set_sort(std::move(*request.mutable_sort()));
  statement.set_hint(std::move(*request.mutable_hint()));
  return query;
}

// Sets `statement_status` if the statement fails. Like any reply, that asserts that the shard has
// no record of the statement and refuses its lower attempts.
Task<Result<messages::LocateReply>> search_document(WriteCommand& command,
                                                    const messages::LocateRequest& request,
                                                    std::shared_ptr<CompiledStatement> statement,
                                                    Status& statement_status) {
  WriteContext& context = command.get_context();
  const Status syntax = co_await compile_statement(context, statement);
  FirstMatchSearch search(context, statement);

  // The attempt must reach every owner of every key, so any fence delays the request.
  const KeyInterval all_keys;
  const KeyAccess access{.intervals = {&all_keys, 1}, .restrict_to_owned = true, .is_write = true};
  const std::vector<KeyInterval> intervals = decode_intervals(request.intervals());
  const KeyAccess search_access{.intervals = intervals, .restrict_to_owned = true};

  std::optional<messages::LocateReply> reply;
  const auto step = [&](const Collection& collection, WriteSession& session) -> Status {
    ASSIGN_OR_RETURN(auto recorded, session.find_result(request.statement_index()));
    if (recorded) {
      *reply.emplace().mutable_recorded_result() = *std::move(recorded);
      return {};
    }
    if (session.get_attempt() > request.attempt()) {
      reply.emplace().set_higher_attempt(session.get_attempt());
      return {};
    }
    session.raise_attempt(request.attempt());
    auto outcome = syntax.ok()
                       ? search.evaluate(command.get_write_batch(), collection, search_access)
                       : syntax.error();
    if (!outcome.ok()) {
      if (!command.is_statement_error(outcome.error())) return std::move(outcome).error();
      statement_status = std::move(outcome).error();
      reply.emplace();
    } else if (std::optional<FirstMatchSearch::Match>& match = *outcome) {
      reply.emplace().set_key(std::move(match->key));
      reply->set_sort_key(std::move(match->sort_key));
    }
    return {};
  };
  CO_RETURN_IF_ERROR(co_await command.run_step(access, step));
  while (!reply) {
    CO_RETURN_IF_ERROR(co_await search.advance());
    CO_RETURN_IF_ERROR(co_await command.run_step(access, step, search.is_repeating()));
  }
  CO_RETURN_IF_ERROR(co_await command.wait_for_commit());
  search.add_profile(*reply);
  reply->set_operation_time(to_underlying(context.replica.get_applied_time()));
  co_return *std::move(reply);
}

}  // namespace

Task<Result<messages::LocateReply>> locate_document(WriteContext& context,
                                                    messages::LocateRequest& request) {
  const std::shared_ptr<const messages::WriteRequest> query = take_query(request);
  WriteCommand command(context, request.header(), request.identity(), query->let_variables());
  auto statement = std::make_shared<CompiledStatement>(
      std::shared_ptr<const messages::Statement>(query, &query->statements(0)),
      command.get_query_context(), CompiledStatement::Input::match);
  Status statement_status;
  Result<messages::LocateReply> reply =
      co_await search_document(command, request, statement, statement_status);
  release_statement(context, statement);
  if (reply.ok()) {
    CO_RETURN_IF_ERROR(std::move(statement_status));
  } else if (!is_internal_code(reply.error().code)) {
    // The router would take it for the statement's error, although this shard may have a record.
    reply.error().outcome_unknown = true;
  }
  co_return reply;
}

}  // namespace waybill::shard
