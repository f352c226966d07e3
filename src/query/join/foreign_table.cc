#include "query/join/foreign_table.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "document/key_encoding.h"
#include "document/validation.h"
#include "query/aggregation/stage.h"
#include "query/expression/expression.h"
#include "query/path_values.h"
#include "query/pinned_variables.h"

namespace waybill::query {
namespace {

// Of the values in one subquery.
constexpr std::size_t max_value_list_bytes = mebibyte;
// Of a hash table's slot and an empty list.
constexpr std::size_t entry_overhead_bytes = 96;

// True if a document matches the equality exactly if `value` is one of its keys at `path`.
bool is_key_equality(std::string_view path, ValueView value) {
  return !value.is_nullish() && !value.is_array() && is_in_operand(value) &&
         !has_numeric_component(path);
}

// Returns `variables` with constants as definitions, so that none refers to another.
Result<std::string> evaluate_variables(DocumentView variables, QueryContext context) {
  context.let_variables = variables;
  document::Builder references;
  for (const Field& variable : variables) {
    if (!is_pinned_field(variable.name))
      references.append_string(variable.name, fmt::format("$${}", variable.name));
  }
  const std::string specification = references.finish();
  ASSIGN_OR_RETURN(const Expression expression,
                   parse_expression(DocumentView(specification).as_value(), context));
  Value storage;
  ASSIGN_OR_RETURN(const ValueView values, evaluate_expression(expression, {}, storage));
  document::Builder constants;
  for (const Field& variable : variables) {
    if (is_pinned_field(variable.name)) {
      constants.append_field(variable);
    } else {
      append_constant_variable(constants, variable.name, values.as_document().get(variable.name));
    }
  }
  return constants.finish();
}

}  // namespace

bool is_in_operand(ValueView value) {
  return value.type() != BsonType::regex &&
         !(value.is_document() && value.as_document().get_first_field().name.starts_with('$'));
}

void append_constant_variable(document::Builder& variables, std::string_view name,
                              ValueView value) {
  if (value.is_missing()) {
    variables.append_string(name, "$$REMOVE");
  } else {
    variables.begin_document(name).append_value("$literal", value).end_nested();
  }
}

ForeignTable::ForeignTable(const QueryContext& context, std::string_view path, DocumentView filter)
    : let_variables_(context.let_variables.empty() ? "" : context.let_variables.bytes()),
      context_(context),
      path_(path),
      filter_(filter.bytes()) {
  context_.let_variables = {};
}

std::size_t ForeignTable::add_list() {
  memory_bytes_ += entry_overhead_bytes;
  lists_.emplace_back();
  return lists_.size() - 1;
}

std::string ForeignTable::make_match_stages(DocumentView condition) const {
  document::Builder stages = document::Builder::make_array();
  stages.begin_document("").begin_document("$match");
  stages.append_document(path_, condition);
  if (!DocumentView(filter_).empty())
    stages.begin_array("$and").append_document("", DocumentView(filter_)).end_nested();
  return stages.end_nested().end_nested().finish();
}

void ForeignTable::close_value_request() {
  if (!open_request_id_) return;
  const std::string values = open_values_.finish();
  requests_[*std::exchange(open_request_id_, {})].condition =
      document::Builder().append_array("$in", DocumentView(values)).finish();
}

bool ForeignTable::request_value(ValueView value) {
  const auto [entry, is_new] = values_.try_emplace(document::encode_key(value, context_.collation));
  if (!is_new) return false;
  memory_bytes_ += entry->first.size() + value.payload().size();
  if (!is_key_equality(path_, value)) {
    entry->second = {add_list(), requests_.size()};
    requests_.push_back({.list_id = entry->second.list_id,
                         .condition = document::Builder().append_value("$eq", value).finish()});
    memory_bytes_ += sizeof(Request);
    return true;
  }
  if (!open_request_id_) {
    open_request_id_ = requests_.size();
    requests_.emplace_back();
    open_values_ = document::Builder::make_array();
  }
  entry->second = {add_list(), *open_request_id_};
  if (open_values_.append_value("", value).size() >= max_value_list_bytes) close_value_request();
  return true;
}

ForeignTable::Rows ForeignTable::get_value_rows(ValueView value) const {
  return lists_[values_.at(document::encode_key(value, context_.collation)).list_id];
}

std::vector<std::string_view> ForeignTable::list_matching_rows(
    std::span<const ValueView> values) const {
  if (values.size() == 1) {
    const Rows rows = get_value_rows(values.front());
    return {rows.begin(), rows.end()};
  }
  std::vector<std::string_view> rows;
  absl::flat_hash_set<std::size_t> known_list_ids;
  // The lists of one subquery share a stored row. Each subquery that has a document has all copies.
  absl::flat_hash_set<const char*> known_rows;
  absl::flat_hash_map<std::string_view, std::size_t> subquery_ids;
  for (const ValueView value : values) {
    const auto [list_id, subquery_id] = values_.at(document::encode_key(value, context_.collation));
    if (!known_list_ids.insert(list_id).second) continue;
    for (const std::string_view row : lists_[list_id]) {
      if (known_rows.insert(row.data()).second &&
          subquery_ids.try_emplace(row, subquery_id).first->second == subquery_id) {
        rows.push_back(row);
      }
    }
  }
  return rows;
}

Result<std::size_t> ForeignTable::request_pipeline(std::string stages, DocumentView variables,
                                                   bool is_repeatable) {
  if (is_repeatable) {
    const auto [entry, is_new] =
        pipeline_lists_.try_emplace(stages + std::string(variables.bytes()), lists_.size());
    if (!is_new) return entry->second;
    memory_bytes_ += entry->first.size();
  }
  std::string let_variables = let_variables_;
  if (!variables.empty()) {
    // Of two definitions of a name, a shard of release 0.2.0 would use the outer one.
    const auto is_hidden = [&](const Field& outer) {
      return !variables.get(outer.name).is_missing();
    };
    if (!has_literal_variables_ && std::ranges::any_of(DocumentView(let_variables_), is_hidden)) {
      ASSIGN_OR_RETURN(let_variables_, evaluate_variables(DocumentView(let_variables_), context_));
      has_literal_variables_ = true;
    }
    document::Builder visible;
    for (const Field& outer : DocumentView(let_variables_)) {
      if (!is_hidden(outer)) visible.append_field(outer);
    }
    let_variables = visible.append_fields(variables).finish();
  }
  memory_bytes_ += sizeof(Request) + stages.size() + let_variables.size();
  const std::size_t list_id = add_list();
  requests_.push_back({std::move(stages), std::move(let_variables), list_id});
  return list_id;
}

Result<std::optional<Subquery>> ForeignTable::take_subquery() {
  close_value_request();
  if (taken_count_ == requests_.size()) return std::nullopt;
  Request& request = requests_[taken_count_];
  if (const std::string condition = std::exchange(request.condition, {}); !condition.empty()) {
    request.stages = make_match_stages(DocumentView(condition));
    request.let_variables = let_variables_;
  }
  Subquery subquery{.let_variables = std::move(request.let_variables), .id = taken_count_++};
  QueryContext context = context_;
  context.let_variables = DocumentView(subquery.let_variables);
  const std::string stages = std::move(request.stages);
  ASSIGN_OR_RETURN(subquery.plan, split_pipeline(DocumentView(stages), context));
  return std::optional(std::move(subquery));
}

Result<DocumentView> ForeignTable::add_result(std::size_t subquery_id, DocumentView document) {
  const std::string_view row = documents_.emplace_back(document.bytes());
  std::size_t byte_count = sizeof(std::string) + row.size();
  const auto add_row = [&](std::size_t list_id) {
    std::vector<std::string_view>& list = lists_[list_id];
    if (!list.empty() && list.back().data() == row.data()) return;
    list.push_back(row);
    byte_count += sizeof(std::string_view);
  };
  if (const std::optional<std::size_t> list_id = requests_[subquery_id].list_id) {
    add_row(*list_id);
  } else {
    const std::string_view path = path_;
    ASSIGN_OR_RETURN(const PathValues keys, extract_path_values(document, {&path, 1}));
    for (const ValueView key : keys.cells) {
      if (key.is_nullish()) continue;
      const auto entry = values_.find(document::encode_key(key, context_.collation));
      if (entry != values_.end() && entry->second.subquery_id == subquery_id)
        add_row(entry->second.list_id);
    }
  }
  row_bytes_ += byte_count;
  memory_bytes_ += byte_count;
  return DocumentView(row);
}

void ForeignTable::clear_rows() {
  for (std::vector<std::string_view>& list : lists_) list = {};
  documents_.clear();
  memory_bytes_ -= std::exchange(row_bytes_, 0);
}

void ForeignTable::clear() {
  requests_.clear();
  open_request_id_.reset();
  values_.clear();
  pipeline_lists_.clear();
  documents_.clear();
  lists_.clear();
  taken_count_ = row_bytes_ = memory_bytes_ = 0;
}

Result<std::string> attach_rows(DocumentView input, std::string_view path, ForeignTable::Rows rows,
                                ErrorCode code) {
  document::Builder array = document::Builder::make_array();
  for (const std::string_view row : rows) {
    if (array.size() + row.size() > max_output_document_bytes) {
      return make_error(code, "the documents that match one input document exceed {} bytes",
                        max_output_document_bytes);
    }
    array.append_document("", DocumentView(row));
  }
  std::string result =
      replace_path_value(input, path, DocumentView(array.finish()).as_array_value());
  RETURN_IF_ERROR(document::validate_result_depth(DocumentView(result)));
  return result;
}

}  // namespace waybill::query
