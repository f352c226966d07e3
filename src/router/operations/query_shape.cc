#include "router/operations/query_shape.h"

#include <algorithm>
#include <array>

#include "document/text.h"

namespace waybill::router {
namespace {

constexpr std::size_t max_shape_bytes = 512;
constexpr auto query_fields = std::to_array<std::string_view>(
    {"filter", "query", "sort", "projection", "pipeline", "update"});
// The operand of these is data, including its field names.
constexpr auto literal_operators = std::to_array<std::string_view>(
    {"$eq", "$ne", "$gt", "$gte", "$lt", "$lte", "$in", "$nin", "$literal", "$each"});

class ShapeWriter {
 public:
  void append_field(std::string_view name, ValueView value, bool is_sort = false) {
    if (!text_.ends_with('{')) text_ += ", ";
    text_ += name.substr(0, max_shape_bytes);
    text_ += ": ";
    if (is_sort && (value.to_exact_int64() == 1 || value.to_exact_int64() == -1)) {
      text_ += std::to_string(value.to_int64());
    } else if (!value.is_container() || std::ranges::count(literal_operators, name) > 0) {
      text_ += value.is_array() ? "[?]" : "?";
    } else if (value.is_array()) {
      append_array(value.as_document());
    } else {
      append_document(value.as_document(), name == "sort" || name == "$sort");
    }
  }

  std::string finish() {
    text_ += '}';
    if (is_full()) text_.replace(max_shape_bytes, std::string::npos, "...");
    return document::sanitize_text(text_);
  }

 private:
  bool is_full() const { return text_.size() > max_shape_bytes; }

  void append_document(DocumentView document, bool is_sort) {
    text_ += '{';
    for (const auto& [name, value] : document) {
      if (is_full()) return;
      append_field(name, value, is_sort);
    }
    text_ += '}';
  }

  // Lists the leading documents, which are stages or clauses.
  void append_array(DocumentView array) {
    text_ += '[';
    for (const auto& [index, element] : array) {
      if (is_full()) return;
      if (!text_.ends_with('[')) text_ += ", ";
      if (!element.is_document()) {
        text_ += '?';
        break;
      }
      append_document(element.as_document(), false);
    }
    text_ += ']';
  }

  std::string text_ = "{";
};

DocumentView get_first_statement(const Request& request) {
  for (wire::DocumentSequence sequence : request.sequences) {
    if (!sequence.documents.empty()) return DocumentView(wire::take_document(sequence.documents));
  }
  const ValueView statements = request.body.get(request.name == "update" ? "updates" : "deletes");
  if (!statements.is_array()) return {};
  const ValueView first = statements.as_document().get_first_field().value;
  return first.is_document() ? first.as_document() : DocumentView();
}

}  // namespace

std::string format_query_shape(const Request& request) {
  ShapeWriter writer;
  if (request.name == "update" || request.name == "delete") {
    const DocumentView statement = get_first_statement(request);
    writer.append_field("q", statement.get("q"));
    if (request.name == "update") writer.append_field("u", statement.get("u"));
    return writer.finish();
  }
  for (const std::string_view name : query_fields) {
    const ValueView value = request.body.get(name);
    if (value.is_container()) writer.append_field(name, value);
  }
  return writer.finish();
}

}  // namespace waybill::router
