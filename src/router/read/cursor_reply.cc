#include "router/read/cursor_reply.h"

namespace waybill::router {
namespace {

constexpr std::uint64_t default_first_batch_count = 101;

std::size_t get_max_batch_bytes(const Context& context, bool is_size_requested) {
  return is_size_requested ? document::max_document_bytes
                           : context.services.options.default_batch_bytes;
}

}  // namespace

void begin_batch(document::Builder& reply, std::string_view batch_field) {
  reply.begin_document("cursor").begin_array(batch_field);
}

void finish_batch(document::Builder& reply, std::int64_t cursor_id,
                  std::string_view collection_name) {
  reply.end_nested()
      .append_int64("id", cursor_id)
      .append_string("ns", collection_name)
      .end_nested();
}

Result<CursorOptions> read_cursor_options(Arguments& arguments) {
  Arguments cursor("cursor", arguments.get_document("cursor"));
  const CursorOptions options{cursor.get_count("batchSize")};
  RETURN_IF_ERROR(cursor.finish());
  return options;
}

Task<Status> reply_with_cursor(Context& context, std::unique_ptr<Cursor> cursor,
                               CursorOptions options) {
  const std::size_t max_bytes =
      get_max_batch_bytes(context, options.batch_size || options.is_single_batch);
  const std::uint64_t max_count = options.batch_size.value_or(default_first_batch_count);
  begin_batch(context.reply, first_batch_field);
  CO_RETURN_IF_ERROR(co_await cursor->append_batch(context, context.reply, max_count, max_bytes));
  std::int64_t id = 0;
  if (!cursor->is_exhausted() && !options.is_single_batch && !context.connection.is_closed) {
    CursorOwner owner{context.request.collection_name, context.connection.user_name,
                      std::string(context.request.session_id)};
    CO_ASSIGN_OR_RETURN(id, context.services.cursors.add_cursor(std::move(cursor), std::move(owner),
                                                                options.can_time_out));
  }
  finish_batch(context.reply, id, context.request.collection_name);
  co_return {};
}

Task<Status> reply_with_next_batch(Context& context, std::int64_t id,
                                   std::optional<std::uint64_t> batch_size) {
  CursorRegistry& cursors = context.services.cursors;
  CO_ASSIGN_OR_RETURN(
      std::unique_ptr<Cursor> cursor,
      cursors.check_out_cursor(id, context.connection.user_name, context.request.collection_name));
  const std::size_t max_bytes = get_max_batch_bytes(context, batch_size.has_value());
  begin_batch(context.reply, next_batch_field);
  Status batch_status =
      co_await cursor->append_batch(context, context.reply, batch_size, max_bytes);
  if (!batch_status.ok() || cursor->is_exhausted()) cursor.reset();
  finish_batch(context.reply, cursor == nullptr ? 0 : id, context.request.collection_name);
  Status check_in_status = cursors.check_in_cursor(id, std::move(cursor));
  if (!batch_status.ok()) co_return batch_status;
  co_return check_in_status;
}

}  // namespace waybill::router
