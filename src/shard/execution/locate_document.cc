#include "shard/execution/compiled_statement.h"
#include "shard/execution/first_match_search.h"
#include "shard/execution/write_command.h"
#include "shard/execution/writes.h"

namespace waybill::shard {

Task<Result<messages::LocateReply>> locate_document(WriteContext& context,
                                                    const messages::LocateRequest& request) {
  WriteCommand command(context, request.header(), request.identity(), request.let_variables());
  const PlanRequest plan_request{.filter = document::DocumentView(request.filter()),
                                 .sort = document::DocumentView(request.sort()),
                                 .hint = get_hint(request.hint())};
  CO_ASSIGN_OR_RETURN(query::Matcher matcher,
                      query::Matcher::compile(plan_request.filter, command.get_query_context()));
  FirstMatchSearch search(std::move(matcher), plan_request);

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
    ASSIGN_OR_RETURN(auto match,
                     search.evaluate(command.get_write_batch(), collection, search_access));
    if (match) {
      reply.emplace().set_key(std::move(match->key));
      reply->set_sort_key(std::move(match->sort_key));
    }
    return {};
  };
  CO_RETURN_IF_ERROR(co_await command.run_step(access, step));
  while (!reply) {
    CO_RETURN_IF_ERROR(co_await search.read_batch(context));
    CO_RETURN_IF_ERROR(co_await command.run_step(access, step));
  }
  CO_RETURN_IF_ERROR(co_await command.wait_for_commit());
  search.add_profile(*reply);
  reply->set_operation_time(to_underlying(context.replica.get_applied_time()));
  co_return *std::move(reply);
}

}  // namespace waybill::shard
