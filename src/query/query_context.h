#pragma once

#include <cstdint>

#include "document/bson.h"

namespace waybill::query {

using document::BsonType;
using document::DocumentView;
using document::Field;
using document::ValueView;

// What a command supplies to its filters, updates, projections and pipelines. Compiled objects
// copy what they need, so neither the context nor the BSON they were compiled from must outlive
// them. They are movable, and their const methods may run on any one thread at a time.
struct QueryContext {
  // The command's `let` document, unevaluated.
  DocumentView let_variables;
  // Wall-clock time in Unix milliseconds: $$NOW and $currentDate.
  std::int64_t now_ms = 0;
  // The BSON timestamp of $$CLUSTER_TIME and of $currentDate with $type "timestamp".
  std::uint64_t cluster_time = 0;
  // Seeds $sample and $rand.
  std::uint64_t random_seed = 0;
};

}  // namespace waybill::query
