#include "router/read/point_read.h"

#include "router/dispatch/dispatcher.h"
#include "router/protocol/namespace_name.h"
#include "router/read/cursor_reply.h"

namespace waybill::router {
namespace {

// The envelope of a reply with one document.
constexpr std::size_t reply_overhead_bytes = 512;

bool has_positional_field(DocumentView projection) {
  for (const auto& [path, value] : projection) {
    if (path.ends_with(".$")) return true;
  }
  return false;
}

}  // namespace

Task<Status> read_by_key_or_scan(Context& context, Task<Status> (*run_scan)(Context&)) {
  Request& command = context.request;
  Arguments& arguments = command.arguments;
  const DocumentView filter = arguments.get_document("filter");
  const DocumentView projection = arguments.get_document("projection");
  arguments.get_count("limit");
  arguments.get_boolean("singleBatch");
  if (arguments.get_count("batchSize") == 0 || arguments.has_unread_field() ||
      is_config_collection(command.collection_name)) {
    co_return co_await run_scan(context);
  }
  CO_RETURN_IF_ERROR(arguments.finish());

  Dispatcher dispatcher(context, command.collection_name);
  while (true) {
    CO_ASSIGN_OR_RETURN(const CollectionView view, co_await dispatcher.begin_attempt());
    std::optional<query::PointKey> point;
    if (view.exists()) point = query::select_point_key(filter, *view.pattern);
    if (!point || !point->is_document_key) co_return co_await run_scan(context);

    const ShardId shard = view.table->find_owner(point->key);
    messages::GetRequest request;
    dispatcher.fill_header(*view.table, shard, *request.mutable_header());
    request.add_keys(std::move(point->key));
    // A positional projection reads the filter.
    if (!point->is_exact || has_positional_field(projection)) {
      request.set_filter(std::string(filter.bytes()));
    }
    if (!projection.empty()) request.set_projection(std::string(projection.bytes()));
    Result<messages::GetReply> reply = co_await dispatcher.call_for_read(
        messages::shard_methods::get_documents, shard, request, command.read);
    if (!reply.ok()) {
      dispatcher.record_failure(std::move(reply).error());
      continue;
    }
    if (reply->documents_size() != 1) {
      co_return make_error(ErrorCode::protocol_error, "a shard answered {} of 1 keys",
                           reply->documents_size());
    }
    const std::string& document = reply->documents(0);
    context.observe_operation_time(reply->operation_time());
    context.reply.reserve(document.size() + reply_overhead_bytes);
    begin_batch(context.reply, first_batch_field);
    if (!document.empty()) context.reply.append_document("", DocumentView(document));
    finish_batch(context.reply, 0, command.collection_name);
    co_return {};
  }
}

}  // namespace waybill::router
