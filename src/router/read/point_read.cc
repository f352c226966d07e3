#include "router/read/point_read.h"

#include "query/projection.h"
#include "router/dispatch/dispatcher.h"
#include "router/evaluation.h"
#include "router/protocol/namespace_name.h"
#include "router/read/cursor_reply.h"

namespace waybill::router {
namespace {

// The envelope of a reply with one document.
constexpr std::size_t reply_overhead_bytes = 512;

// A find command without sort, skip, hint or any other option.
struct SimpleFind {
  DocumentView filter;
  DocumentView projection;
  bool is_limited_to_one = false;
};

std::optional<SimpleFind> parse_simple_find(Request& request) {
  Arguments& arguments = request.arguments;
  const SimpleFind find{arguments.get_document("filter"), arguments.get_document("projection"),
                        arguments.get_count("limit") == 1};
  arguments.get_boolean("singleBatch");
  if (arguments.get_count("batchSize") == 0 || arguments.has_unread_field() ||
      !arguments.finish().ok() || is_config_collection(request.collection_name)) {
    return std::nullopt;
  }
  return find;
}

template <typename ShardRequest>
void encode_find(const SimpleFind& find, const query::PointKey& point, ShardRequest& request) {
  // A positional projection reads the filter.
  if (!point.is_exact || query::has_positional_field(find.projection)) {
    request.mutable_filter()->assign(find.filter.bytes());
  }
  if (!find.projection.empty()) request.mutable_projection()->assign(find.projection.bytes());
}

Task<> append_large_result(Context& context, std::string_view document) {
  begin_batch(context.reply, first_batch_field);
  co_await append_large_document(context.services.runtime, context.reply, "", document);
  finish_batch(context.reply, 0, context.request.collection_name);
}

// Replies with the first document of a shard's reply, if it has one. Returns false, having appended
// nothing, if it requires append_large_result.
template <typename ShardReply>
bool append_result(Context& context, const ShardReply& reply) {
  const std::string_view document =
      reply.documents().empty() ? std::string_view() : reply.documents(0);
  context.observe_operation_time(reply.operation_time());
  if (document.size() > max_inline_bytes) return false;
  context.reply.reserve(document.size() + reply_overhead_bytes);
  begin_batch(context.reply, first_batch_field);
  if (!document.empty()) context.reply.append_document("", DocumentView(document));
  finish_batch(context.reply, 0, context.request.collection_name);
  return true;
}

// Scans the documents of one shard key for a match. Returns false, having appended nothing, if the
// shard ended its batch without a result.
Task<Result<bool>> read_by_shard_key(Context& context, Dispatcher& dispatcher,
                                     const routing::RoutingTable& table, const SimpleFind& find,
                                     const query::PointKey& point) {
  const ShardId shard = table.find_owner(point.key);
  messages::ScanRequest request;
  dispatcher.fill_header(table, shard, *request.mutable_header());
  encode_find(find, point, request);
  document::KeyInterval interval = document::make_prefix_interval(point.key);
  request.add_intervals()->set_min(std::move(interval.min));
  request.mutable_intervals(0)->set_max(std::move(interval.max));
  request.set_limit(1);
  request.set_max_documents(1);
  Result<messages::ScanReply> reply = co_await dispatcher.call_for_read(
      messages::shard_methods::scan_documents, shard, request, context.request.read);
  if (!reply.ok()) co_return std::move(reply).error();
  if (reply->documents().empty() && reply->has_next_position()) co_return false;
  if (!append_result(context, *reply)) co_await append_large_result(context, reply->documents(0));
  co_return true;
}

}  // namespace

Task<Status> read_by_key_or_scan(Context& context, Task<Status> (*run_scan)(Context&)) {
  const std::optional<SimpleFind> find = parse_simple_find(context.request);
  Dispatcher dispatcher(context, context.request.collection_name);
  while (find) {
    CO_ASSIGN_OR_RETURN(const CollectionView view, co_await dispatcher.begin_attempt());
    if (!view.exists()) break;
    std::optional<query::PointKey> point = query::select_point_key(find->filter, *view.pattern);
    if (!point || (!point->is_document_key && !find->is_limited_to_one)) break;
    if (!point->is_document_key) {
      Result<bool> is_answered =
          co_await read_by_shard_key(context, dispatcher, *view.table, *find, *point);
      if (is_answered.ok() && *is_answered) co_return {};
      if (is_answered.ok()) break;
      dispatcher.record_failure(std::move(is_answered).error());
      continue;
    }

    const ShardId shard = view.table->find_owner(point->key);
    messages::GetRequest request;
    dispatcher.fill_header(*view.table, shard, *request.mutable_header());
    encode_find(*find, *point, request);
    request.add_keys(std::move(point->key));
    Result<messages::GetReply> reply = co_await dispatcher.call_for_read(
        messages::shard_methods::get_documents, shard, request, context.request.read);
    if (reply.ok()) {
      if (!append_result(context, *reply))
        co_await append_large_result(context, reply->documents(0));
      co_return {};
    }
    dispatcher.record_failure(std::move(reply).error());
  }
  co_return co_await run_scan(context);
}

}  // namespace waybill::router
