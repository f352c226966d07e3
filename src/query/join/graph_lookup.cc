// $graphLookup. The rounds of a batch fetch all that any of its documents can reach, breadth first.
// Each document's own search then runs in memory.

#include <absl/container/flat_hash_set.h>

#include "document/key_encoding.h"
#include "query/aggregation/stage.h"
#include "query/expression/expression.h"
#include "query/join/foreign_table.h"
#include "query/match/match_node.h"
#include "query/path_values.h"

namespace waybill::query {
namespace {

constexpr ErrorCode results_too_large{40099};
constexpr ErrorCode missing_id{40271};

struct GraphSpecification {
  std::string_view collection;
  Expression start;
  std::string from_path;
  std::string to_path;
  std::string output_path;
  std::string depth_path;
  std::int64_t max_depth = INT64_MAX;
  DocumentView filter;
  Collation collation;
};

class GraphLookup final : public Join {
 public:
  GraphLookup(GraphSpecification specification, const QueryContext& context)
      : specification_(std::move(specification)),
        table_(context, specification_.to_path, std::exchange(specification_.filter, {})) {
    set_collection(std::exchange(specification_.collection, {}));
  }

  Result<std::optional<Subquery>> take_subquery() override { return table_.take_subquery(); }

  Status add_result(std::size_t subquery_id, DocumentView document) override {
    ASSIGN_OR_RETURN(const DocumentView row, table_.add_result(subquery_id, document));
    if (depth_ < specification_.max_depth) round_rows_.push_back(row);
    return {};
  }

  bool begin_next_round() override {
    ++depth_;
    bool has_request = false;
    for (const DocumentView row : std::exchange(round_rows_, {})) {
      for (const ValueView value : list_leaf_values(row, specification_.from_path))
        has_request |= table_.request_value(value);
    }
    return has_request;
  }

  Error make_memory_error(std::size_t limit_bytes) const override {
    return make_error(results_too_large,
                      "the documents that $graphLookup reaches from one document exceed {} bytes",
                      limit_bytes);
  }

 private:
  Status request_results(DocumentView input) override {
    Value storage;
    ASSIGN_OR_RETURN(const ValueView start,
                     evaluate_expression(specification_.start, input, storage));
    start_bytes_ += start.payload().size();
    for (const ValueView value : list_start_values(starts_.emplace_back(start)))
      table_.request_value(value);
    return {};
  }

  Status emit_results(DocumentView input, std::vector<std::string>& output) override {
    std::vector<ValueView> frontier = list_start_values(starts_.front());
    absl::flat_hash_set<std::string> known_values;
    absl::flat_hash_set<std::string> known_ids;
    std::deque<std::string> rows_with_depth;
    std::vector<std::string_view> rows;
    std::size_t row_bytes = 0;
    const auto visit_row = [&](DocumentView row, std::int64_t depth) {
      if (!known_ids.insert(document::encode_key(row.get("_id"))).second) return;
      std::ranges::copy(list_leaf_values(row, specification_.from_path),
                        std::back_inserter(frontier));
      rows.push_back(specification_.depth_path.empty()
                         ? row.bytes()
                         : rows_with_depth.emplace_back(replace_path_value(
                               row, specification_.depth_path, Value::make_int64(depth))));
      row_bytes += rows.back().size();
    };
    for (std::int64_t depth = 0; !frontier.empty() && depth <= specification_.max_depth; ++depth) {
      for (const ValueView value : std::exchange(frontier, {})) {
        if (!known_values.insert(document::encode_key(value, specification_.collation)).second)
          continue;
        for (const std::string_view row : table_.get_value_rows(value)) {
          if (!is_connected(DocumentView(row), value)) continue;
          if (DocumentView(row).get("_id").is_missing()) {
            return make_error(missing_id, "$graphLookup needs an _id in each document of '{}'",
                              get_collection());
          }
          visit_row(DocumentView(row), depth);
          if (row_bytes > max_output_document_bytes)
            return make_memory_error(max_output_document_bytes);
        }
      }
    }
    ASSIGN_OR_RETURN(std::string result,
                     attach_rows(input, specification_.output_path, rows, results_too_large));
    output.push_back(std::move(result));
    starts_.pop_front();
    return {};
  }

  void clear_results() override {
    table_.clear();
    starts_.clear();
    round_rows_.clear();
    start_bytes_ = 0;
    depth_ = 0;
  }

  std::size_t get_result_bytes() const override { return table_.get_memory_bytes() + start_bytes_; }

  static std::vector<ValueView> list_start_values(ValueView start) {
    if (start.is_missing()) return {};
    if (!start.is_array()) return {start};
    std::vector<ValueView> values;
    for (const Field& element : start.as_document()) values.push_back(element.value);
    return values;
  }

  // Unlike an equality, null does not lead to the documents that lack the field.
  bool is_connected(DocumentView row, ValueView value) const {
    if (!value.is_null()) return true;
    const Result<bool> exists = MatchEvaluator().match_document(
        {.kind = MatchKind::exists, .path = specification_.to_path}, row);
    return exists.ok() && *exists;
  }

  GraphSpecification specification_;
  ForeignTable table_;
  // The value of startWith for each input document.
  std::deque<Value> starts_;
  std::size_t start_bytes_ = 0;
  // Of the current round, and its results if they can be followed.
  std::int64_t depth_ = 0;
  std::vector<DocumentView> round_rows_;
};

Status parse_max_depth(ValueView value, GraphSpecification& specification) {
  const std::optional<std::int64_t> depth = value.to_exact_int64();
  if (depth >= 0) {
    specification.max_depth = *depth;
    return {};
  }
  int code = 40100;
  if (value.is_number()) code = value.to_int64() < 0 ? 40101 : 40102;
  return make_error(ErrorCode{code}, "$graphLookup.maxDepth must be a non-negative integer");
}

Status parse_argument(const Field& argument, const QueryContext& context,
                      GraphSpecification& specification) {
  const auto& [name, value] = argument;
  if (name == "startWith") {
    ASSIGN_OR_RETURN(specification.start, parse_expression(value, context));
    return {};
  }
  if (name == "maxDepth") return parse_max_depth(value, specification);
  if (name == "restrictSearchWithMatch") {
    if (!value.is_document())
      return make_error(ErrorCode{40185}, "$graphLookup.{} must be an object", name);
    specification.filter = value.as_document();
    RETURN_IF_ERROR(parse_filter(specification.filter, {&context}));
    return {};
  }
  if (name == "from") {
    if (!value.is_string())
      return make_error(ErrorCode::failed_to_parse, "$graphLookup.from must be a string");
    specification.collection = value.as_string();
    if (!specification.collection.empty()) return {};
    return make_error(ErrorCode::invalid_namespace, "$graphLookup.from is empty");
  }
  std::string* path = nullptr;
  if (name == "as") path = &specification.output_path;
  if (name == "connectFromField") path = &specification.from_path;
  if (name == "connectToField") path = &specification.to_path;
  if (name == "depthField") path = &specification.depth_path;
  if (path == nullptr)
    return make_error(ErrorCode{40104}, "unknown argument to $graphLookup: {}", name);
  if (!value.is_string())
    return make_error(ErrorCode{40103}, "$graphLookup.{} must be a string", name);
  *path = value.as_string();
  return path->empty() && name != "depthField" ? Status() : validate_field_path(*path);
}

}  // namespace

Result<std::unique_ptr<Join>> compile_graph_lookup(ValueView operand, const QueryContext& context) {
  if (!operand.is_document())
    return make_error(ErrorCode::failed_to_parse, "$graphLookup requires an object");
  GraphSpecification specification{.collation = context.collation};
  for (const Field& argument : operand.as_document())
    RETURN_IF_ERROR(parse_argument(argument, context, specification));
  if (specification.collection.empty())
    return make_error(ErrorCode::failed_to_parse, "$graphLookup requires 'from'");
  if (operand.as_document().get("startWith").is_missing() || specification.output_path.empty() ||
      specification.from_path.empty() || specification.to_path.empty()) {
    return make_error(
        ErrorCode{40105},
        "$graphLookup requires 'as', 'startWith', 'connectFromField' and 'connectToField'");
  }
  return std::make_unique<GraphLookup>(std::move(specification), context);
}

}  // namespace waybill::query
