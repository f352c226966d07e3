#pragma once

#include <algorithm>
#include <string>

#include "query/pinned_variables.h"
#include "router/context.h"
#include "router/evaluation.h"

namespace waybill::router {

// Returns `variables` with the times and the random seed of the current command.
inline std::string pin_let_variables(Context& context, DocumentView variables) {
  const query::QueryContext query_context = context.make_query_context(variables);
  context.pinned_clock_offset = AgreedClock::get_offset(
      WallTime(query_context.now_ms * 1ms), context.services.runtime.get_monotonic_time());
  return query::pin_variables(query_context);
}

// Returns the `let` document (or no bytes) that the shards and the router compile the current
// command with, given the client's.
inline std::string make_let_variables(Context& context, DocumentView variables) {
  const auto has_variable = [](std::string_view bytes) {
    // Pinning is always correct, and cheaper than a long search.
    return bytes.size() > max_inline_bytes || bytes.find("$$") != std::string_view::npos;
  };
  const Request& request = context.request;
  const bool needs_pinning =
      !variables.empty() || has_variable(request.body.bytes()) ||
      std::ranges::any_of(request.sequences, has_variable, &wire::DocumentSequence::documents);
  return needs_pinning ? pin_let_variables(context, variables) : "";
}

}  // namespace waybill::router
