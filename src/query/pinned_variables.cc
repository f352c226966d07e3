#include "query/pinned_variables.h"

#include "document/builder.h"

namespace waybill::query {
namespace {

constexpr std::string_view pinned_field = "$context";

}  // namespace

std::string pin_variables(const QueryContext& context) {
  return document::Builder()
      .begin_document(pinned_field)
      .append_int64("now_ms", context.now_ms)
      .append_int64("cluster_time", static_cast<std::int64_t>(context.cluster_time))
      .append_int64("random_seed", static_cast<std::int64_t>(context.random_seed))
      .end_nested()
      .append_fields(context.let_variables)
      .finish();
}

QueryContext get_pinned_context(QueryContext context) {
  context.random_count = 0;
  const auto [name, value] = context.let_variables.get_first_field();
  if (!is_pinned_field(name) || !value.is_document()) return context;
  const auto get_number = [fields = value.as_document()](std::string_view field) {
    return fields.get(field).to_exact_int64().value_or(0);
  };
  context.now_ms = get_number("now_ms");
  context.cluster_time = static_cast<std::uint64_t>(get_number("cluster_time"));
  context.random_seed = static_cast<std::uint64_t>(get_number("random_seed"));
  return context;
}

std::string pin_text_index(DocumentView variables, DocumentView index) {
  document::Builder result;
  for (const Field& variable : variables) {
    if (!is_pinned_field(variable.name) || !variable.value.is_document()) {
      result.append_field(variable);
      continue;
    }
    // The first field of a name hides that of an enclosing query.
    result.begin_document(pinned_field).append_document("text_index", index);
    result.append_fields(variable.value.as_document()).end_nested();
  }
  return result.finish();
}

DocumentView get_pinned_text_index(DocumentView variables) {
  const auto [name, value] = variables.get_first_field();
  const ValueView index = is_pinned_field(name) && value.is_document()
                              ? value.as_document().get("text_index")
                              : ValueView();
  return index.is_document() ? index.as_document() : DocumentView();
}

bool is_pinned_field(std::string_view name) { return name == pinned_field; }

}  // namespace waybill::query
