#pragma once

// Several nodes compile one command, at different times. A first field in its `let` document gives
// $$NOW, $$CLUSTER_TIME and each variable that calls $rand the same value on all of them.

#include <string>

#include "query/query_context.h"

namespace waybill::query {

// Returns context.let_variables after a field with the times and the seed of `context`.
std::string pin_variables(const QueryContext& context);

// Returns `context` with the times and the seed of such a field, if its `let` starts with one.
QueryContext get_pinned_context(QueryContext context);
// Returns the pinned `variables` with the specification of a text index in that field.
std::string pin_text_index(DocumentView variables, DocumentView index);
// Returns that specification, or the empty document.
DocumentView get_pinned_text_index(DocumentView variables);
// True for the name of that field, which no client's variable can have.
bool is_pinned_field(std::string_view name);

}  // namespace waybill::query
