#pragma once

#include <string_view>

#include "query/query_context.h"
#include "runtime/runtime.h"

namespace waybill::messages {

// Returns the context in which a router or a shard evaluates a request. `let_variables` is BSON.
inline query::QueryContext make_query_context(Runtime& runtime, std::string_view let_variables) {
  return {.let_variables = document::DocumentView(let_variables),
          .now_ms = to_milliseconds(runtime.get_wall_time().time_since_epoch()),
          .cluster_time = to_underlying(runtime.get_hybrid_clock().get_time()),
          .random_seed = runtime.generate_random()};
}

}  // namespace waybill::messages
