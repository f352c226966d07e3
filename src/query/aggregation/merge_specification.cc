#include "query/aggregation/merge_specification.h"

#include <algorithm>

#include "document/builder.h"
#include "document/path.h"
#include "query/aggregation/transformation.h"
#include "query/name_table.h"

namespace waybill::query {
namespace {

using document::Builder;
using MatchedAction = MergeSpecification::MatchedAction;
using UnmatchedAction = MergeSpecification::UnmatchedAction;

constexpr auto matched_actions =
    make_name_table<MatchedAction>({{"merge", MatchedAction::merge},
                                    {"replace", MatchedAction::replace},
                                    {"keepExisting", MatchedAction::keep_existing},
                                    {"fail", MatchedAction::fail}});
constexpr auto unmatched_actions =
    make_name_table<UnmatchedAction>({{"insert", UnmatchedAction::insert},
                                      {"discard", UnmatchedAction::discard},
                                      {"fail", UnmatchedAction::fail}});

template <typename Table, typename Action>
Status parse_action(const Table& actions, const Field& argument, Action& action) {
  if (!argument.value.is_string())
    return make_error(ErrorCode::type_mismatch, "$merge.{} has the wrong type", argument.name);
  const Action* const found = find_by_name(actions, argument.value.as_string());
  if (found == nullptr) {
    return make_error(ErrorCode::bad_value, "'{}' is not a valid value of $merge.{}",
                      argument.value.as_string(), argument.name);
  }
  action = *found;
  return {};
}

// Copies a part of a pipeline, with a constant in place of each use of one of `variables`. A
// statement has no variables of its own.
class VariableSubstitution {
 public:
  explicit VariableSubstitution(DocumentView variables) : variables_(variables) {}

  Status append_field(const Field& field, Builder& output) const {
    const auto& [name, value] = field;
    if (output.size() > document::max_document_bytes) {
      return make_error(ErrorCode::bson_object_too_large,
                        "the pipeline of $merge exceeds {} bytes with its variables",
                        document::max_document_bytes);
    }
    const bool is_literal = name == "$literal";
    if (!is_literal && value.is_string() && value.as_string().starts_with("$$"))
      return append_use(field, output);
    if (is_literal || !value.is_container()) {
      output.append_field(field);
      return {};
    }
    if (value.is_document()) RETURN_IF_ERROR(check_bindings(field));
    output.begin_nested(name, value.type());
    for (const Field& child : value.as_document()) RETURN_IF_ERROR(append_field(child, output));
    output.end_nested();
    return {};
  }

 private:
  // Each of variables_ is an array of its value, which is empty if that is missing.
  Status append_use(const Field& field, Builder& output) const {
    const auto [variable, path] = document::split_path(field.value.as_string().substr(2));
    const ValueView holder = variables_.get(variable);
    if (holder.is_missing()) {
      output.append_field(field);
      return {};
    }
    if (path) RETURN_IF_ERROR(validate_field_path(*path));
    const std::string input =
        Builder().append_value("value", holder.as_document().get_first_field().value).finish();
    const Expression read{.kind = Expression::Kind::field_path,
                          .path = path ? fmt::format("value.{}", *path) : "value"};
    Value storage;
    ASSIGN_OR_RETURN(const ValueView value,
                     evaluate_expression(read, DocumentView(input), storage));
    if (value.is_missing()) {
      output.append_string(field.name, "$$REMOVE");
    } else {
      output.begin_document(field.name).append_value("$literal", value).end_nested();
    }
    return {};
  }

  Status check_bindings(const Field& call) const {
    const DocumentView arguments = call.value.as_document();
    std::vector<std::string_view> names;
    if (call.name == "$reduce") names = {"this", "value"};
    if (call.name == "$map" || call.name == "$filter")
      names = {arguments.get("as").is_string() ? arguments.get("as").as_string() : "this"};
    if (call.name == "$let" && arguments.get("vars").is_document()) {
      for (const Field& variable : arguments.get("vars").as_document())
        names.push_back(variable.name);
    }
    for (const std::string_view name : names) {
      if (variables_.get(name).is_missing()) continue;
      return make_error(ErrorCode::not_implemented,
                        "{} may not bind '{}', which is a variable of $merge", call.name, name);
    }
    return {};
  }

  DocumentView variables_;
};

Result<ValueView> get_key_value(DocumentView document, std::string_view path) {
  ValueView value = document.as_value();
  for (std::optional<std::string_view> rest = path; rest && !value.is_array();) {
    const auto [name, tail] = document::split_path(*rest);
    value = value.is_document() ? value.as_document().get(name) : ValueView();
    rest = tail;
  }
  if (!value.is_nullish() && !value.is_array()) return value;
  return make_error(ErrorCode{value.is_array() ? 51185 : 51132},
                    "the field '{}' of $merge.on cannot be missing, null, undefined or an array",
                    path);
}

}  // namespace

Status MergeSpecification::parse_target(ValueView value) {
  if (value.is_string()) {
    collection = value.as_string();
    return {};
  }
  if (!value.is_document())
    return make_error(ErrorCode{51178}, "$merge.into must be a name, or {{db, coll}} with names");
  for (const auto& [name, part] : value.as_document()) {
    if (name != "db" && name != "coll")
      return make_error(ErrorCode{40415}, "BSON field '$merge.into.{}' is an unknown field.", name);
    if (part.is_nullish()) continue;
    if (!part.is_string())
      return make_error(ErrorCode::type_mismatch, "$merge.into.{} must be a string", name);
    if (name == "db") database = part.as_string();
    if (name == "coll") collection = part.as_string();
  }
  if (value.as_document().get("coll").is_string()) return {};
  return make_error(ErrorCode{5786801}, "$merge.into.coll is required");
}

Status MergeSpecification::parse_paths(ValueView value) {
  if (value.is_string()) {
    paths.emplace_back(value.as_string());
  } else if (!value.is_array()) {
    return make_error(ErrorCode{51186}, "$merge.on must be a string or an array of strings");
  }
  for (const auto& [index, path] : value.is_array() ? value.as_document() : DocumentView()) {
    if (!path.is_string()) return make_error(ErrorCode{51134}, "$merge.on must hold strings");
    paths.emplace_back(path.as_string());
  }
  if (paths.empty()) return make_error(ErrorCode{51187}, "$merge.on must not be empty");
  for (const std::string& path : paths) RETURN_IF_ERROR(validate_field_path(path));
  std::ranges::sort(paths);
  if (std::ranges::adjacent_find(paths) == paths.end()) return {};
  return make_error(ErrorCode{31465}, "$merge.on names a field twice");
}

Status MergeSpecification::parse_argument(const Field& argument) {
  const auto& [name, value] = argument;
  if (name == "into") return parse_target(value);
  if (name == "on") return parse_paths(value);
  if (name == "whenNotMatched")
    return value.is_null() ? Status() : parse_action(unmatched_actions, argument, unmatched_action);
  if (name == "let") {
    if (value.is_document() || value.is_null()) return {};
    return make_error(ErrorCode::type_mismatch, "$merge.let must be an object");
  }
  if (name != "whenMatched")
    return make_error(ErrorCode{40415}, "BSON field '$merge.{}' is an unknown field.", name);
  if (value.is_string()) return parse_action(matched_actions, argument, matched_action);
  if (!value.is_array())
    return make_error(ErrorCode{51191}, "$merge.whenMatched must be a string or an array");
  matched_action = MatchedAction::pipeline;
  stages_ = value.payload();
  return {};
}

Status MergeSpecification::parse_variables(DocumentView variables, const QueryContext& context) {
  const Value root = Value::make_string("$$ROOT");
  Builder all_variables;
  all_variables.append_fields(variables);
  if (variables.get("new").is_missing()) {
    all_variables.append_value("new", root);
  } else if (!variables.get("new").is_identical(root)) {
    return make_error(ErrorCode{51273}, "the variable 'new' of $merge can only be '$$ROOT'");
  }
  const std::string definitions = all_variables.finish();
  // The pipeline is checked with arbitrary values.
  Builder let_variables;
  let_variables.append_fields(context.let_variables);
  for (const auto& [name, value] : DocumentView(definitions)) {
    ASSIGN_OR_RETURN(variables_.emplace_back(), parse_expression(value, context));
    variables_.back().field_name = name;
    let_variables.append_int32(name, 1);
  }
  const std::string let_bytes = let_variables.finish();
  QueryContext pipeline_context = context;
  pipeline_context.let_variables = DocumentView(let_bytes);
  RETURN_IF_ERROR(validate_variables(pipeline_context));
  RETURN_IF_ERROR(parse_update_pipeline(DocumentView(stages_), pipeline_context));
  return {};
}

Result<MergeSpecification> MergeSpecification::parse(ValueView operand,
                                                     const QueryContext& context) {
  MergeSpecification result;
  if (operand.is_string()) {
    result.collection = operand.as_string();
    return result;
  }
  if (!operand.is_document())
    return make_error(ErrorCode::type_mismatch, "$merge requires a string or an object");
  const DocumentView arguments = operand.as_document();
  for (const Field& argument : arguments) RETURN_IF_ERROR(result.parse_argument(argument));
  if (arguments.get("into").is_missing())
    return make_error(ErrorCode{40414}, "BSON field '$merge.into' is missing but required");
  if (result.unmatched_action != UnmatchedAction::insert &&
      (result.matched_action == MatchedAction::keep_existing ||
       result.matched_action == MatchedAction::fail)) {
    return make_error(ErrorCode{51181},
                      "this value of $merge.whenMatched requires whenNotMatched: 'insert'");
  }
  if (result.matched_action == MatchedAction::pipeline) {
    RETURN_IF_ERROR(result.parse_variables(arguments.get("let").as_document(), context));
  } else if (!arguments.get("let").is_nullish()) {
    return make_error(ErrorCode{51199}, "$merge.let requires a pipeline in whenMatched");
  }
  return result;
}

Result<std::string> MergeSpecification::make_pipeline(DocumentView document) const {
  Builder values;
  for (const Expression& variable : variables_) {
    Value storage;
    ASSIGN_OR_RETURN(const ValueView value, evaluate_expression(variable, document, storage));
    values.begin_array(variable.field_name).append_value("", value).end_nested();
    if (values.size() > 4 * document::max_document_bytes)
      return make_error(ErrorCode::bson_object_too_large, "the variables of $merge are too large");
  }
  const std::string variables = values.finish();
  const VariableSubstitution substitution{DocumentView(variables)};
  Builder stages = Builder::make_array();
  for (const Field& stage : DocumentView(stages_))
    RETURN_IF_ERROR(substitution.append_field(stage, stages));
  return stages.finish();
}

Result<MergeSpecification::Update> MergeSpecification::make_update(DocumentView document) const {
  Builder filter;
  for (const std::string& path : paths) {
    ASSIGN_OR_RETURN(const ValueView value, get_key_value(document, path));
    filter.begin_document(path).append_value("$eq", value).end_nested();
  }
  Update update{filter.finish()};
  if (matched_action == MatchedAction::pipeline) {
    ASSIGN_OR_RETURN(update.change, make_pipeline(document));
  } else if (matched_action == MatchedAction::merge) {
    update.change = Builder().append_document("$set", document).finish();
  } else if (matched_action == MatchedAction::replace) {
    update.change = document.bytes();
    if (const std::string_view name = document.get_first_field().name; name.starts_with('$'))
      return make_error(ErrorCode::bad_value, "a result of $merge starts with the field '{}'",
                        name);
  } else {
    update.change = Builder().append_document("$set", {}).finish();
  }
  return update;
}

}  // namespace waybill::query
