#pragma once

#include <cstdint>

#include "base/result.h"
#include "document/bson.h"
#include "document/collation.h"
#include "document/value.h"

namespace waybill::query {

using document::BsonType;
using document::Collation;
using document::DocumentView;
using document::Field;
using document::Value;
using document::ValueView;

// What a command supplies to its filters, updates, projections and pipelines. Compiled objects
// copy what they need, so neither the context nor the BSON they were compiled from must outlive
// them. They are movable, and their const methods may run on any one thread at a time.
struct QueryContext {
  // The command's `let` document, unevaluated.
  DocumentView let_variables;
  // Wall-clock time in Unix milliseconds: $$NOW and $currentDate.
  std::int64_t now_ms = 0;
  // The BSON timestamp of $$CLUSTER_TIME.
  std::uint64_t cluster_time = 0;
  // Seeds $sample and $rand.
  std::uint64_t random_seed = 0;
  // How many $rand were compiled with this context; each has its own sequence.
  mutable std::uint64_t random_count = 0;
  // $rand then depends only on random_seed and the document's `_id`, so a filter gives the same
  // result whenever a write evaluates it again.
  bool repeats_random_values = false;
  // An expression of constants then fails only if it is evaluated, as in an update's pipeline.
  bool defers_constant_errors = false;
  Collation collation;
};

// The most paths of one update or projection.
inline constexpr std::size_t max_path_count = 10'000;
// Among more paths with one parent, a field's name is found by its hash.
inline constexpr std::size_t max_linear_search_count = 16;

// As in MongoDB, the result of a pipeline, such as a change event, may exceed a stored document.
inline constexpr std::size_t max_returned_document_bytes =
    document::max_document_bytes + 16 * kibibyte;

// Fails if a computed document is too large to return.
inline Status check_result_size(std::string_view result,
                                std::size_t max_bytes = document::max_document_bytes) {
  if (result.size() <= max_bytes) return {};
  return make_error(ErrorCode::bson_object_too_large,
                    "a result of {} bytes exceeds the limit of {}", result.size(), max_bytes);
}

}  // namespace waybill::query
