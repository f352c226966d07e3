#include <absl/functional/function_ref.h>

#include "messages/query_context.h"
#include "query/matcher.h"
#include "query/projection.h"
#include "query/work_budget.h"
#include "runtime/executor.h"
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
    std::optional<storage::Value> document = store.get_cached(schema.make_document_key(key));
    if (!document) return false;
    documents.push_back(*std::move(document));
  }
  return true;
}

std::vector<std::string> make_storage_keys(const Schema& schema, const KeyAccess& access) {
  std::vector<std::string> keys;
  keys.reserve(access.keys.size());
  for (const std::string_view key : access.keys) keys.push_back(schema.make_document_key(key));
  return keys;
}

// Filters and projects documents. It owns its input, so it may run in a background job.
class Selection {
 public:
  Selection(Runtime& runtime, const messages::GetRequest& request, Documents documents)
      : filter_(request.filter()),
        projection_(request.projection()),
        projection_error_field_(request.projection_error_field()),
        let_variables_(request.let_variables()),
        query_context_(messages::make_query_context(runtime, {})),
        documents_(std::move(documents)) {}

  // Returns the answers up to the first for which should_stop(answer_bytes) is true.
  Result<Documents> select_documents(absl::FunctionRef<bool(std::size_t)> should_stop) const {
    query::QueryContext context = query_context_;
    context.let_variables = DocumentView(let_variables_);
    const DocumentView filter(filter_);
    ASSIGN_OR_RETURN(const query::Matcher matcher, query::Matcher::compile(filter, context));
    ASSIGN_OR_RETURN(const query::Projection projection,
                     query::Projection::compile(DocumentView(projection_), filter, context));
    Documents answers;
    for (const storage::Value& document : documents_) {
      storage::Value& answer = answers.emplace_back();
      if (!document) continue;
      ASSIGN_OR_RETURN(const bool is_match, matcher.matches(DocumentView(*document)));
      if (is_match && projection_.empty()) {
        answer = document;
      } else if (is_match) {
        ASSIGN_OR_RETURN(std::string projected,
                         project_or_describe_error(projection, DocumentView(*document),
                                                   projection_error_field_));
        answer = storage::make_value(std::move(projected));
      }
      if (should_stop(answer ? answer->size() : 0)) break;
    }
    return answers;
  }

  bool has_projection() const { return !projection_.empty(); }

  bool is_large(const Options& options) const {
    return filter_.size() + projection_.size() + let_variables_.size() >=
               options.large_document_bytes ||
           std::ranges::any_of(documents_, [&](const storage::Value& document) {
             return document && document->size() > options.slice_bytes;
           });
  }

 private:
  std::string filter_;
  std::string projection_;
  std::string projection_error_field_;
  std::string let_variables_;
  query::QueryContext query_context_;
  Documents documents_;
};

Task<Result<Documents>> select_documents(ReadContext& context, Selection selection) {
  Runtime& runtime = context.runtime;
  if (!selection.is_large(context.options)) {
    const query::WorkBudget budget(Scheduler::get_quantum());
    Result<Documents> answers = selection.select_documents([](std::size_t) { return false; });
    if (!query::WorkBudget::is_exhausted()) co_return answers;
  }
  set_work_class(runtime, WorkClass::bulk);
  const bool builds_results = selection.has_projection();
  storage::LoadBudget::Permit permit;
  if (builds_results) permit = co_await context.result_budget.acquire(result_permit_bytes);
  Result<Documents> answers = co_await run_in_background(
      runtime, ThreadPool::compute,
      [&runtime, selection = std::move(selection), duration = context.options.scan_batch_duration] {
        const MonotonicTime end_time = runtime.get_deadline_after(duration);
        std::size_t reply_bytes = 0;
        return selection.select_documents([&](std::size_t answer_bytes) {
          reply_bytes += answer_bytes;
          return reply_bytes >= document::max_document_bytes ||
                 runtime.get_monotonic_time() >= end_time;
        });
      });
  if (!answers.ok() || !builds_results) co_return answers;
  for (storage::Value& answer : *answers) {
    if (answer) answer = context.track_result(std::move(answer));
  }
  co_return answers;
}

}  // namespace

Task<Result<Reply>> get_documents(ReadContext& context, const messages::GetRequest& request) {
  if (request.keys_size() == 1) prevent_demotion(context.runtime);
  const MonotonicTime deadline = context.ownership_check.get_deadline(request.header());
  ReadAuthority authority(context.replica, request.options(), deadline);
  CO_RETURN_IF_ERROR(co_await authority.acquire(request.header().router_time_ms()));

  KeyAccess access{.is_follower = authority.is_follower()};
  for (const std::string& key : request.keys()) {
    if (access.keys.size() == context.options.slice_documents) break;
    access.keys.push_back(key);
  }
  if (authority.is_behind_session() && context.has_pending_write(request.header(), access))
    CO_RETURN_IF_ERROR(co_await authority.wait_for_pending_entries());
  Documents documents;
  storage::Store::Pin pin;
  while (true) {
    CO_ASSIGN_OR_RETURN(
        const Collection* collection,
        co_await context.ownership_check.admit_request(request.header(), access, deadline));
    if (read_cached(context.store, *collection->schema, access, documents)) break;
    access.keys.resize(std::min<std::size_t>(
        access.keys.size(), documents.size() + context.options.max_loaded_documents));
    std::vector<std::string> keys = make_storage_keys(*collection->schema, access);
    const auto large_key =
        std::find_if(keys.begin() + std::ssize(documents), keys.end(),
                     [&](const std::string& key) { return context.store.is_large(key); });
    if (large_key != keys.end()) keys.erase(large_key + 1, keys.end());
    access.keys.resize(keys.size());
    CO_ASSIGN_OR_RETURN(pin, co_await context.store.pin_keys(std::move(keys)));
  }
  for (const std::string_view key : access.keys) {
    context.statistics.record_operation(IncarnationId{request.header().incarnation()}, key);
  }

  Reply reply;
  reply.message.set_operation_time(to_underlying(context.replica.get_applied_time()));
  CO_RETURN_IF_ERROR(co_await authority.confirm());
  if (!request.filter().empty() || !request.projection().empty()) {
    CO_ASSIGN_OR_RETURN(documents,
                        co_await select_documents(
                            context, Selection(context.runtime, request, std::move(documents))));
  }
  std::size_t reply_bytes = 0;
  for (storage::Value& document : documents) {
    if (reply_bytes >= document::max_document_bytes) break;
    rpc::SharedField& answer = reply.add_field(messages::GetReply::kDocumentsFieldNumber);
    if (document) answer.parts.push_back(context.store.track_value(std::move(document)));
    reply_bytes += answer.get_size();
  }
  if (reply_bytes > context.options.slice_bytes) set_work_class(context.runtime, WorkClass::bulk);
  co_return reply;
}

}  // namespace waybill::shard
