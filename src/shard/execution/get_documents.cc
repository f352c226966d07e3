#include "messages/query_context.h"
#include "query/matcher.h"
#include "query/projection.h"
#include "shard/execution/read_authority.h"
#include "shard/execution/reads.h"
#include "shard/ownership/ownership_check.h"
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

Status add_documents(ShardContext& context, const messages::GetRequest& request,
                     Documents& documents, Reply& reply) {
  query::Matcher matcher;
  query::Projection projection;
  MonotonicTime end_time = no_deadline;
  if (!request.filter().empty() || !request.projection().empty()) {
    if (documents.size() > 1)
      end_time = context.runtime.get_deadline_after(context.options.slice_duration);
    const query::QueryContext query_context =
        messages::make_query_context(context.runtime, request.let_variables());
    const DocumentView filter(request.filter());
    ASSIGN_OR_RETURN(matcher, query::Matcher::compile(filter, query_context));
    ASSIGN_OR_RETURN(projection, query::Projection::compile(DocumentView(request.projection()),
                                                            filter, query_context));
  }
  std::size_t reply_bytes = 0;
  for (storage::Value& document : documents) {
    if (reply_bytes >= document::max_document_bytes) break;
    rpc::SharedField& answer = reply.add_field(messages::GetReply::kDocumentsFieldNumber);
    if (!document) continue;
    ASSIGN_OR_RETURN(const bool is_match, matcher.matches(DocumentView(*document)));
    if (is_match && request.projection().empty()) {
      answer.parts.push_back(std::move(document));
    } else if (is_match) {
      ASSIGN_OR_RETURN(std::string projected, projection.apply(DocumentView(*document)));
      answer.add_part(std::move(projected));
    }
    reply_bytes += answer.get_size();
    if (end_time != no_deadline && context.runtime.get_monotonic_time() >= end_time) break;
  }
  return {};
}

}  // namespace

Task<Result<Reply>> get_documents(ShardContext& context, const messages::GetRequest& request) {
  const MonotonicTime deadline = context.ownership_check.get_deadline(request.header());
  ReadAuthority authority(context.replica, request.options(), deadline);
  CO_RETURN_IF_ERROR(co_await authority.acquire());

  KeyAccess access{.is_follower = authority.is_follower()};
  for (const std::string& key : request.keys()) {
    if (access.keys.size() == context.options.slice_documents) break;
    access.keys.push_back(key);
  }
  Documents documents;
  storage::Store::Pin pin;
  while (true) {
    CO_ASSIGN_OR_RETURN(
        const Collection* collection,
        co_await context.ownership_check.admit_request(request.header(), access, deadline));
    if (read_cached(context.store, *collection->schema, access, documents)) break;
    std::vector<std::string> keys = make_storage_keys(*collection->schema, access);
    CO_ASSIGN_OR_RETURN(pin, co_await context.store.pin_keys(std::move(keys)));
  }
  for (const std::string_view key : access.keys) {
    context.statistics.record_operation(IncarnationId{request.header().incarnation()}, key);
  }

  Reply reply;
  reply.message.set_operation_time(to_underlying(context.replica.get_applied_time()));
  CO_RETURN_IF_ERROR(co_await authority.confirm());
  CO_RETURN_IF_ERROR(add_documents(context, request, documents, reply));
  co_return reply;
}

}  // namespace waybill::shard
