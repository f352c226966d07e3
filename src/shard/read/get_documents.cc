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

// A request may hold documents of this size without a charge.
constexpr std::size_t max_uncharged_bytes = 32 * kibibyte;

std::size_t get_max_reply_bytes(const messages::GetRequest& request) {
  return request.max_bytes() != 0 ? request.max_bytes() : document::max_document_bytes;
}

// Returns the size of `documents`, or nullopt if a key is not cached. Shortens `access` to the keys
// whose documents reach `max_bytes`.
std::optional<std::size_t> read_cached(storage::Store& store, const Schema& schema,
                                       KeyAccess& access, std::size_t max_bytes,
                                       Documents& documents) {
  documents.clear();
  std::size_t byte_count = 0;
  for (const std::string_view key : access.keys) {
    std::optional<storage::Value> document = store.get_cached(schema.make_lookup_key(key));
    if (!document) return std::nullopt;
    if (*document) byte_count += (*document)->size();
    documents.push_back(*std::move(document));
    if (byte_count >= max_bytes) {
      access.keys.resize(documents.size());
      break;
    }
  }
  return byte_count;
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
  // The answers are sent, or freed, before the next suspension.
  MemoryCharge charge;
  if (!request->projection().empty()) {
    charge = co_await get_memory_budget(runtime, MemoryUse::built_results)
                 .acquire(work_sizes::batch_bytes);
  }
  auto select = [&runtime, request, query_context, input = std::move(documents),
                 duration = context.options.scan_batch_duration] {
    const MonotonicTime end_time = runtime.get_deadline_after(duration);
    std::size_t reply_bytes = 0;
    return compute_answers(*request, query_context, input, [&](std::size_t answer_bytes) {
      reply_bytes += answer_bytes;
      return reply_bytes >= get_max_reply_bytes(*request) ||
             runtime.get_monotonic_time() >= end_time;
    });
  };
  CO_ASSIGN_OR_RETURN(documents,
                      co_await run_in_background(runtime, ThreadPool::compute, std::move(select)));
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
    answer.parts.push_back(std::move(document));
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
  MemoryCharge charge;
  bool is_refusable = call.admission.is_refusable;
  while (true) {
    CO_ASSIGN_OR_RETURN(const Collection* collection,
                        co_await context.ownership_check.admit_request(header, access, deadline));
    if (request.returns_options())
      call.get_reply().message.set_options(collection->record.metadata().options());
    const Schema& schema = *collection->schema;
    // A filter or a projection may leave little of the documents.
    const std::size_t max_bytes = request.filter().empty() && request.projection().empty()
                                      ? get_max_reply_bytes(request)
                                      : document::max_document_bytes;
    if (const auto byte_count = read_cached(context.store, schema, access, max_bytes, documents)) {
      if (*byte_count <= max_uncharged_bytes) break;
      // The cache may evict them while the request or its reply holds them.
      MemoryBudget& budget = get_memory_budget(context.runtime, MemoryUse::read_documents);
      if (std::optional<MemoryCharge> granted = budget.try_acquire(*byte_count)) {
        charge = *std::move(granted);
        break;
      }
      if (pin.is_charged()) break;
      documents.clear();
      pin = {};
      charge = co_await budget.acquire(*byte_count);
      continue;
    }
    if (std::exchange(is_refusable, false) && !context.store.admit_miss())
      co_return context.server.shed_request();
    authority.start_confirmation();
    // They are charged only once all are present.
    const std::size_t cached_count = std::exchange(documents, {}).size();
    CO_ASSIGN_OR_RETURN(pin, co_await load_documents(context, schema, access, cached_count));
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
