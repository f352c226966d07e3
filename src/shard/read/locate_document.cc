#include "query/path_values.h"
#include "shard/write/conflict_queues.h"
#include "shard/write/document_writer.h"
#include "shard/write/first_match_search.h"
#include "shard/write/write_command.h"
#include "shard/write/writes.h"

namespace waybill::shard {
namespace {

using document::DocumentView;

// Returns the delete that has the same match, for background jobs to share.
std::shared_ptr<const messages::WriteRequest> take_query(messages::LocateRequest& request) {
  auto query = std::make_shared<messages::WriteRequest>();
  query->set_let_variables(std::move(*request.mutable_let_variables()));
  messages::Statement& statement = *query->add_statements();
  statement.set_index(request.statement_index());
  statement.set_kind(messages::STATEMENT_KIND_DELETE);
  statement.set_filter(std::move(*request.mutable_filter()));
  statement.set_sort(std::move(*request.mutable_sort()));
  statement.set_hint(std::move(*request.mutable_hint()));
  statement.set_collation(std::move(*request.mutable_collation()));
  return query;
}

// True also for a filter with too many fields to check.
bool has_array_field(DocumentView document, DocumentView filter) {
  std::vector<std::string_view> paths;
  for (const document::Field& field : filter) {
    if (paths.size() == query::max_key_path_count) return true;
    paths.push_back(field.name);
  }
  const Result<query::ArrayPaths> found = query::find_array_paths(document, paths);
  return !found.ok() || found->array_mask != 0;
}

// Sets `statement_status` if the statement fails. Like any reply, that asserts that the shard has
// no record of the statement and refuses its lower attempts.
Task<Result<messages::LocateReply>> search_document(WriteCommand& command,
                                                    messages::LocateRequest& request,
                                                    std::shared_ptr<CompiledStatement> statement,
                                                    Status& statement_status) {
  WriteContext& context = command.get_context();
  const Status syntax = co_await compile_statement(context, statement);
  FirstMatchSearch search(context, statement);
  const MonotonicTime end_time = command.get_search_end_time();

  // The attempt must reach every later owner of the statement's keys, so their fences delay it.
  const std::vector<KeyInterval> intervals = decode_intervals(request.intervals());
  const KeyInterval all_keys;
  const KeyAccess access{.intervals = request.has_all_intervals()
                                          ? std::span(intervals)
                                          : std::span<const KeyInterval>(&all_keys, 1),
                         .restrict_to_owned = true,
                         .is_write = true};
  const KeyAccess search_access{.intervals = intervals, .restrict_to_owned = true};

  std::optional<messages::LocateReply> reply;
  // Of the last step.
  std::shared_ptr<const Schema> schema;
  std::uint64_t shard_version = request.header().shard_version();
  // Set once the request is stale: the refusal, and the keys that every later step has owned.
  Status stale_status;
  std::vector<KeyInterval> owned_intervals;
  std::optional<HybridTime> result_time;
  const auto read_record = [&](const Collection&, WriteSession& session) -> Status {
    ASSIGN_OR_RETURN(auto recorded, session.find_result(request.statement_index()));
    if (!recorded) return {};
    *reply.emplace().mutable_recorded_result() = *std::move(recorded);
    result_time = session.find_result_time();
    return {};
  };
  const auto step = [&](const Collection& collection, WriteSession& session) -> Status {
    if (!stale_status.ok() && collection.record.shard_version() != shard_version) {
      if (collection.schema->key_version != schema->key_version) return stale_status;
      shard_version = collection.record.shard_version();
      owned_intervals = collection.owned.intersect(owned_intervals);
      search.restrict_intervals(collection.owned);
    }
    schema = collection.schema;
    RETURN_IF_ERROR(read_record(collection, session));
    if (reply) return {};
    if (request.attempt() == 0) {
      reply.emplace();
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
      if (!reply->key().empty()) reply->set_next_sort_key(search.get_next_sort_key());
      const std::string& filter = statement->get_statement().filter();
      reply->set_has_array_field(
          match->document && !filter.empty() &&
          has_array_field(DocumentView(*match->document), DocumentView(filter)));
    }
    return {};
  };
  Status first_status = co_await command.run_step(access, step);
  if (!first_status.ok() && first_status.error().code == ErrorCode::out_of_disk_space) {
    CO_RETURN_IF_ERROR(co_await command.read_records(access, read_record));
  }
  if (!reply) CO_RETURN_IF_ERROR(std::move(first_status));
  while (!reply) {
    CO_RETURN_IF_ERROR(co_await search.advance(end_time));
    Status status = co_await command.run_step(access, step, search.is_repeating());
    // A search that began again after each move of any range might never end.
    while (!status.ok() && status.error().code == ErrorCode::stale_routing &&
           request.allows_stale_search()) {
      const Collection* collection = context.catalog.find_latest_collection(schema->incarnation);
      if (collection == nullptr ||
          collection->record.shard_version() <= request.header().shard_version()) {
        break;
      }
      if (stale_status.ok()) owned_intervals = intervals;
      stale_status = std::move(status);
      request.mutable_header()->set_shard_version(collection->record.shard_version());
      status = co_await command.run_step(access, step, search.is_repeating());
    }
    CO_RETURN_IF_ERROR(std::move(status));
  }
  if (!stale_status.ok()) {
    // The router would take the statement's error for a current answer.
    if (!statement_status.ok()) co_return std::move(stale_status).error();
    reply->set_is_stale(true);
    for (const KeyInterval& interval : owned_intervals)
      *reply->add_owned_intervals() = encode_interval(interval);
  }
  CO_RETURN_IF_ERROR(co_await command.wait_for_commit());
  search.add_profile(*reply);
  for (const std::uint64_t queue_id : {request.queue_id(), request.array_queue_id()}) {
    const std::string* filter = context.conflict_queues.find_contended_filter(queue_id);
    if (filter != nullptr) reply->add_holder_filters(*filter);
  }
  reply->set_is_contended(!reply->holder_filters().empty());
  reply->set_operation_time(
      to_underlying(result_time.value_or(context.replica.get_applied_time())));
  co_return *std::move(reply);
}

}  // namespace

Task<Result<messages::LocateReply>> locate_document(WriteContext& context,
                                                    messages::LocateRequest& request) {
  const std::shared_ptr<const messages::WriteRequest> query = take_query(request);
  WriteCommand command(context, request.header(), request.identity(), query->let_variables());
  auto statement = std::make_shared<CompiledStatement>(
      std::shared_ptr<const messages::Statement>(query, &query->statements(0)),
      command.get_query_context(), command.compute_filter_seed(), CompiledStatement::Input::match);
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

Task<Result<messages::AcquireLeaseReply>> acquire_lease(
    WriteContext& context, const messages::AcquireLeaseRequest& request) {
  CO_RETURN_IF_ERROR(context.replica.check_primary());
  co_return co_await context.conflict_queues.acquire_lease(request);
}

Task<Status> release_lease(WriteContext& context, const messages::ReleaseLeaseRequest& request) {
  context.conflict_queues.release_lease(request);
  CO_RETURN_IF_ERROR(context.replica.check_primary());
  co_return Status();
}

}  // namespace waybill::shard
