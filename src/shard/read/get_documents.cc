#include <absl/functional/function_ref.h>

#include "messages/query_context.h"
#include "query/matcher.h"
#include "query/projection.h"
#include "query/work_budget.h"
#include "rpc/server_connection.h"
#include "runtime/executor.h"
#include "shard/execution/request_gate.h"
#include "shard/ownership/ownership_check.h"
#include "shard/read/read_authority.h"
#include "shard/read/reads.h"
#include "shard/read/scan_output.h"
#include "shard/statistics/statistics.h"

namespace waybill::shard {
namespace {

using document::DocumentView;
using Documents = absl::InlinedVector<storage::Value, 4>;
using Reply = rpc::SharedReply<messages::GetReply>;

// Returns false if a key is not cached.
bool read_cached(storage::Store& store, const Schema& schema, const KeyAccess& access,
                 Documents& documents) {
  documents.clear();
  for (const std::string_view key : access.keys) {
    std::optional<storage::Value> document = store.get_cached(schema.make_lookup_key(key));
    if (!document) return false;
    documents.push_back(*std::move(document));
  }
  return true;
}

// Shortens `access` to the keys that may be loaded at once, of which the first `cached_count` are
// cached, and loads them.
Task<Result<storage::Store::Pin>> load_documents(ReadContext& context, const Schema& schema,
                                                 KeyAccess& access, std::size_t cached_count) {
  std::vector<std::string> keys;
  for (const std::string_view key : access.keys) {
    if (keys.size() == cached_count + context.options.max_loaded_documents) break;
    keys.push_back(schema.make_document_key(key));
    if (keys.size() > cached_count && context.store.is_large(keys.back())) break;
  }
  access.keys.resize(keys.size());
  return context.store.pin_keys(std::move(keys));
}

// Filters and projects `documents` as `request` says. Returns the answers up to the first for which
// should_stop(answer_bytes) is true. Any thread may run it.
Result<Documents> compute_answers(const messages::GetRequest& request,
                                  const query::QueryContext& context, const Documents& documents,
                                  absl::FunctionRef<bool(std::size_t)> should_stop) {
  const DocumentView filter(request.filter());
  ASSIGN_OR_RETURN(const query::Matcher matcher, query::Matcher::compile(filter, context));
  ASSIGN_OR_RETURN(const query::Projection projection,
                   query::Projection::compile(DocumentView(request.projection()), filter, context));
  Documents answers;
  for (const storage::Value& document : documents) {
    storage::Value& answer = answers.emplace_back();
    if (!document) continue;
    ASSIGN_OR_RETURN(const bool is_match, matcher.matches(DocumentView(*document)));
    if (is_match && request.projection().empty()) {
      answer = document;
    } else if (is_match) {
      ASSIGN_OR_RETURN(std::string projected,
                       project_or_describe_error(projection, DocumentView(*document),
                                                 request.projection_error_field()));
      answer = storage::make_value(std::move(projected));
    }
    if (should_stop(answer ? answer->size() : 0)) break;
  }
  return answers;
}

// Returns nullopt if that takes more than a quantum. Any thread may run it.
std::optional<Result<Documents>> try_compute_answers(const messages::GetRequest& request,
                                                     const query::QueryContext& context,
                                                     const Documents& documents) {
  const query::WorkBudget budget(Scheduler::get_quantum());
  Result<Documents> answers =
      compute_answers(request, context, documents, [](std::size_t) { return false; });
  if (query::WorkBudget::is_exhausted()) return std::nullopt;
  return answers;
}

bool is_selection_large(const Options& options, const messages::GetRequest& request,
                        const Documents& documents) {
  return request.filter().size() + request.projection().size() + request.let_variables().size() >=
             options.large_document_bytes ||
         std::ranges::any_of(documents, [&](const storage::Value& document) {
           return document && document->size() > options.slice_bytes;
         });
}

// `query_context` views only `request`.
Task<Status> select_in_background(ReadContext& context,
                                  std::shared_ptr<const messages::GetRequest> request,
                                  query::QueryContext query_context, Documents& documents) {
  Runtime& runtime = context.runtime;
  set_work_class(runtime, WorkClass::bulk);
  const bool builds_results = !request->projection().empty();
  storage::LoadBudget::Permit permit;
  if (builds_results) permit = co_await context.result_budget.acquire(result_permit_bytes);
  auto select = [&runtime, request, query_context, input = std::move(documents),
                 duration = context.options.scan_batch_duration] {
    const MonotonicTime end_time = runtime.get_deadline_after(duration);
    std::size_t reply_bytes = 0;
    return compute_answers(*request, query_context, input, [&](std::size_t answer_bytes) {
      reply_bytes += answer_bytes;
      return reply_bytes >= document::max_document_bytes ||
             runtime.get_monotonic_time() >= end_time;
    });
  };
  CO_ASSIGN_OR_RETURN(documents,
                      co_await run_in_background(runtime, ThreadPool::compute, std::move(select)));
  for (storage::Value& answer : documents) {
    if (answer && builds_results) answer = context.track_result(std::move(answer));
  }
  co_return Status();
}

// Takes the result of try_compute_answers, or else computes the answers in the background.
Step<Status> finish_selection(ReadContext& context, GetCall& call,
                              const query::QueryContext& query_context,
                              std::optional<Result<Documents>> answers, Documents& documents) {
  if (!answers)
    return select_in_background(context, call.share_request(), query_context, documents);
  ASSIGN_OR_RETURN(documents, *std::move(answers));
  return Status();
}

Task<Status> select_on_io_thread(ReadContext& context, GetCall& call, Executor& thread,
                                 query::QueryContext query_context, Documents& documents) {
  WAYBILL_PROBE(context.runtime, "shard_selected_on_io_thread");
  auto select = [request = call.share_request(), query_context, documents] {
    return try_compute_answers(*request, query_context, documents);
  };
  std::optional<Result<Documents>> answers =
      co_await run_in_background(context.runtime, thread, std::move(select));
  co_return co_await finish_selection(context, call, query_context, std::move(answers), documents);
}

// Replaces `documents` with the answers for the first of them.
Step<Status> select_documents(ReadContext& context, GetCall& call, Documents& documents) {
  const messages::GetRequest& request = call.get_request();
  if (request.filter().empty() && request.projection().empty()) return Status();
  const query::QueryContext query_context =
      messages::make_query_context(context.runtime, request.let_variables());
  std::optional<Result<Documents>> answers;
  if (!is_selection_large(context.options, request, documents) &&
      !context.runtime.should_force_slow_path()) {
    if (Executor* thread = context.server.get_connection_group().find_io_executor()) {
      return select_on_io_thread(context, call, *thread, query_context, documents);
    }
    answers = try_compute_answers(request, query_context, documents);
  }
  return finish_selection(context, call, query_context, std::move(answers), documents);
}

void add_answers(ReadContext& context, Documents& documents, Reply& reply) {
  std::size_t reply_bytes = 0;
  for (storage::Value& document : documents) {
    if (reply_bytes >= document::max_document_bytes) break;
    rpc::SharedField& answer = reply.add_field(messages::GetReply::kDocumentsFieldNumber);
    if (!document) continue;
    reply_bytes += document->size();
    answer.parts.push_back(context.store.track_value(std::move(document)));
  }
  if (reply_bytes > context.options.slice_bytes) set_work_class(context.runtime, WorkClass::bulk);
}

}  // namespace

Task<Result<Reply>> make_get_reply(ReadContext& context,
                                   std::shared_ptr<const messages::GetRequest> request,
                                   std::span<const storage::Value> stored) {
  Documents documents(stored.begin(), stored.end());
  const query::QueryContext query_context =
      messages::make_query_context(context.runtime, request->let_variables());
  std::optional<Result<Documents>> answers;
  if (!is_selection_large(context.options, *request, documents))
    answers = try_compute_answers(*request, query_context, documents);
  if (answers) {
    CO_ASSIGN_OR_RETURN(documents, *std::move(answers));
  } else {
    CO_RETURN_IF_ERROR(co_await select_in_background(context, request, query_context, documents));
  }
  Reply reply;
  add_answers(context, documents, reply);
  co_return reply;
}

rpc::CallTask get_documents(GetCall& call, ReadContext& context) {
  const messages::GetRequest& request = call.get_request();
  const messages::RequestHeader& header = request.header();
  RequestGate::Permit permit;
  CO_RETURN_IF_ERROR(co_await context.request_gate.admit_request(request, permit));
  if (request.keys_size() == 1) prevent_demotion(context.runtime);
  const MonotonicTime deadline = context.ownership_check.get_deadline(header);
  ReadAuthority authority(context.replica, request.options(), deadline);
  CO_RETURN_IF_ERROR(co_await authority.acquire(header.router_time_ms()));

  KeyAccess access{.is_follower = authority.is_follower()};
  for (const std::string& key : request.keys()) {
    if (access.keys.size() == context.options.slice_documents) break;
    access.keys.push_back(key);
  }
  if (authority.is_behind_session() && context.has_pending_write(header, access))
    CO_RETURN_IF_ERROR(co_await authority.wait_for_pending_entries());
  Documents documents;
  storage::Store::Pin pin;
  bool is_refusable = call.admission.is_refusable;
  while (true) {
    CO_ASSIGN_OR_RETURN(const Collection* collection,
                        co_await context.ownership_check.admit_request(header, access, deadline));
    if (request.returns_options())
      call.get_reply().message.set_options(collection->record.metadata().options());
    const Schema& schema = *collection->schema;
    if (read_cached(context.store, schema, access, documents)) break;
    if (std::exchange(is_refusable, false) && !context.store.admit_miss())
      co_return context.server.shed_request();
    authority.start_confirmation();
    CO_ASSIGN_OR_RETURN(pin, co_await load_documents(context, schema, access, documents.size()));
  }
  for (const std::string_view key : access.keys) {
    context.statistics.record_operation(IncarnationId{header.incarnation()}, key);
  }

  call.get_reply().message.set_operation_time(to_underlying(context.replica.get_applied_time()));
  CO_RETURN_IF_ERROR(co_await authority.confirm());
  CO_RETURN_IF_ERROR(co_await select_documents(context, call, documents));
  add_answers(context, documents, call.get_reply());
  co_return Status();
}

}  // namespace waybill::shard
