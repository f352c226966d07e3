#include "router/read/cursor_reply.h"

#include "router/auth/auth.h"
#include "router/transaction/transaction_commands.h"

namespace waybill::router {
namespace {

constexpr std::uint64_t default_first_batch_count = 101;
constexpr Duration default_await_time = 1s;

std::size_t get_max_batch_bytes(const Context& context, bool is_size_requested) {
  return is_size_requested ? document::max_document_bytes
                           : context.services.options.default_batch_bytes;
}

CursorOwner make_owner(const Context& context) {
  const auto& user = context.connection.login.user;
  return {context.request.collection_name,
          context.connection.user_name,
          std::string(context.request.session_id),
          context.connection.get_client_id(),
          context.connection.id,
          user ? user->user.id() : std::string()};
}

Status authorize_cursor(const Context& context, const CursorOrigin& origin) {
  for (const auto& [privilege, database] : origin.required_privileges) {
    RETURN_IF_ERROR(auth::authorize(context, privilege, database));
  }
  return {};
}

// Returns the `status` of a stream's batch. No shard checks the user of a stream, which waits as
// long as the client asks, and a stage's error can quote an event.
Task<Status> authorize_events(Context& context, Status status, bool has_events) {
  if (status.ok() ? has_events : !is_internal_code(status.error().code))
    CO_RETURN_IF_ERROR(co_await auth::refresh_authorization(context));
  co_return status;
}

void deduct_elapsed_time(const Context& context, CursorOrigin& origin) {
  if (!origin.remaining_time) return;
  *origin.remaining_time -= context.services.runtime.get_monotonic_time() - context.start_time;
}

}  // namespace

void begin_batch(document::Builder& reply, std::string_view batch_field) {
  reply.begin_document("cursor").begin_array(batch_field);
}

void finish_batch(document::Builder& reply, std::int64_t cursor_id,
                  std::string_view collection_name, std::string_view resume_token,
                  bool is_partial) {
  reply.end_nested();
  if (is_partial) reply.append_boolean("partialResultsReturned", true);
  if (!resume_token.empty())
    reply.append_document("postBatchResumeToken", DocumentView(resume_token));
  reply.append_int64("id", cursor_id).append_string("ns", collection_name).end_nested();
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
  const std::size_t empty_reply_bytes = context.reply.size();
  Status status = co_await cursor->append_batch(context, context.reply, max_count, max_bytes,
                                                options.is_single_batch);
  if (cursor->is_tailable()) {
    status = co_await authorize_events(context, std::move(status),
                                       context.reply.size() > empty_reply_bytes);
  }
  CO_RETURN_IF_ERROR(std::move(status));
  const std::string resume_token = cursor->get_resume_token();
  const bool is_partial = cursor->is_partial();
  std::int64_t id = 0;
  if (!cursor->is_exhausted() && !options.is_single_batch) {
    cursor->get_origin() = {
        context.format_shape(), cursor->is_tailable() ? std::nullopt : context.request.max_time,
        context.required_privileges, context.request.body.bytes().size(), context.transaction};
    deduct_elapsed_time(context, cursor->get_origin());
    CO_ASSIGN_OR_RETURN(id, context.services.cursors.add_cursor(
                                std::move(cursor), make_owner(context), options.can_time_out));
  }
  finish_batch(context.reply, id, context.request.collection_name, resume_token, is_partial);
  co_return {};
}

Task<Status> reply_with_next_batch(Context& context, std::int64_t id,
                                   std::optional<std::uint64_t> batch_size) {
  CO_ASSIGN_OR_RETURN(CursorRegistry::Checkout checkout,
                      context.services.cursors.check_out_cursor(id, make_owner(context)));
  Cursor& cursor = checkout.get_cursor();
  CursorOrigin& origin = cursor.get_origin();
  context.cursor_shape = origin.shape;
  CO_RETURN_IF_ERROR(authorize_cursor(context, origin));
  CO_RETURN_IF_ERROR(continue_snapshot(context, origin.transaction));
  if (cursor.is_tailable()) {
    context.await_time = std::exchange(context.request.max_time, {}).value_or(default_await_time);
  }
  if (origin.remaining_time) {
    if (*origin.remaining_time <= Duration::zero()) {
      co_return make_error(ErrorCode::max_time_ms_expired, "operation exceeded time limit");
    }
    std::optional<Duration>& max_time = context.request.max_time;
    max_time = std::min(max_time.value_or(Duration::max()), *origin.remaining_time);
  }
  const std::size_t max_bytes = get_max_batch_bytes(context, batch_size.has_value());
  begin_batch(context.reply, next_batch_field);
  const std::size_t empty_reply_bytes = context.reply.size();
  Status status = co_await cursor.append_batch(context, context.reply, batch_size, max_bytes);
  if (cursor.is_tailable()) {
    status = co_await authorize_events(context, std::move(status),
                                       context.reply.size() > empty_reply_bytes);
  }
  CO_RETURN_IF_ERROR(std::move(status));
  finish_batch(context.reply, cursor.is_exhausted() ? 0 : id, context.request.collection_name,
               cursor.get_resume_token(), cursor.is_partial());
  deduct_elapsed_time(context, origin);
  co_return checkout.check_in();
}

}  // namespace waybill::router
