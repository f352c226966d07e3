#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "router/context.h"
#include "router/read/cursor.h"

namespace waybill::router {

inline constexpr std::string_view first_batch_field = "firstBatch";
inline constexpr std::string_view next_batch_field = "nextBatch";

// Open and close the reply field `cursor`, between which the caller appends documents.
void begin_batch(document::Builder& reply, std::string_view batch_field);
void finish_batch(document::Builder& reply, std::int64_t cursor_id,
                  std::string_view collection_name, std::string_view resume_token = {},
                  bool is_partial = false);

struct CursorOptions {
  std::optional<std::uint64_t> batch_size;
  bool is_single_batch = false;
  bool can_time_out = true;
};

// Reads the argument `cursor` of aggregate, listCollections or listIndexes.
Result<CursorOptions> read_cursor_options(Arguments& arguments);

// Appends the first batch, and registers the cursor under request.collection_name if it has more.
Task<Status> reply_with_cursor(Context& context, std::unique_ptr<Cursor> cursor,
                               CursorOptions options);

// Appends the next batch of the registered cursor `id`. A failure closes the cursor.
Task<Status> reply_with_next_batch(Context& context, std::int64_t id,
                                   std::optional<std::uint64_t> batch_size);

}  // namespace waybill::router
