#include <algorithm>
#include <set>

#include "document/path.h"
#include "query/expression/operator.h"
#include "query/pinned_variables.h"
#include "query/work_budget.h"

namespace waybill::query {
namespace {

using Kind = Expression::Kind;

Expression make_constant(ValueView value) { return {.constant = Value(value)}; }

bool is_constant(const Expression& expression) {
  return expression.kind == Kind::constant || expression.kind == Kind::omitted;
}

// Replaces an expression of constants by its value.
Result<Expression> fold_constants(Expression expression, const QueryContext& context) {
  if (!std::ranges::all_of(expression.children, is_constant)) return expression;
  Scope scope;
  Result<Value> value = evaluate_value(expression, scope);
  if (value.ok()) return Expression{.constant = *std::move(value)};
  if (context.defers_constant_errors && !WorkBudget::is_exhausted()) return expression;
  return std::move(value).error();
}

// Only the names of system variables, which a query may read but not define, start in upper case.
Status validate_variable_name(std::string_view name, bool allows_system_variable = false) {
  const auto is_name_byte = [](unsigned char byte) {
    return std::isalnum(byte) != 0 || byte == '_' || byte >= 0x80;
  };
  const auto first = static_cast<unsigned char>(name.empty() ? 0 : name.front());
  const bool is_letter = (allows_system_variable ? std::isalpha(first) : std::islower(first)) != 0;
  if ((is_letter || first >= 0x80) && std::ranges::all_of(name, is_name_byte)) return {};
  return make_error(ErrorCode::failed_to_parse, "'{}' is not a valid user variable name", name);
}

Result<std::vector<ValueView>> get_argument_values(const Operator& definition, ValueView operand) {
  const bool is_named = !definition.parameters.front().name.empty() && operand.is_document() &&
                        !operand.as_document().get_first_field().name.starts_with('$');
  if (definition.max_count == 0 || is_named) return match_parameters(definition, operand);
  std::vector<ValueView> values;
  if (!operand.is_array()) values.push_back(operand);
  for (const Field& element : operand.is_array() ? operand.as_document() : DocumentView()) {
    values.push_back(element.value);
  }
  if (values.size() >= definition.min_count && values.size() <= definition.max_count) return values;
  int code = definition.min_count == definition.max_count ? 16020 : 28667;
  if (definition.wrong_count_code != 0) code = definition.wrong_count_code;
  return make_error(ErrorCode{code}, "Expression {} does not take {} arguments", definition.name,
                    values.size());
}

class ExpressionParser {
 public:
  explicit ExpressionParser(const QueryContext& context)
      : context_(context), pinned_context_(get_pinned_context(context)) {}

  // Each `let` variable can use those before it.
  Status evaluate_command_variables() {
    bool is_first = true;
    for (const auto& [name, specification] : context_.let_variables) {
      if (std::exchange(is_first, false) && is_pinned_field(name)) continue;
      RETURN_IF_ERROR(validate_variable_name(name));
      ASSIGN_OR_RETURN(const Expression expression, parse(specification));
      if (reads_document_) {
        return make_error(ErrorCode{4890500}, "the let variable '{}' cannot access a field", name);
      }
      Scope scope;
      ASSIGN_OR_RETURN(Value value, evaluate_value(expression, scope));
      command_variables_.emplace_back(name, std::move(value));
    }
    context_.random_count = std::max(context_.random_count, pinned_context_.random_count);
    random_source_ = &context_;
    return {};
  }

  Result<Expression> parse(ValueView specification) {
    if (specification.is_missing()) return Expression{.kind = Kind::omitted};
    if (specification.is_string() && specification.as_string().starts_with('$')) {
      return parse_path(specification.as_string().substr(1));
    }
    if (specification.is_string() &&
        specification.as_string().size() >= document::max_document_bytes) {
      return make_error(ErrorCode{16493}, "a string constant must have fewer than {} bytes",
                        document::max_document_bytes);
    }
    if (!specification.is_container()) return make_constant(specification);
    const DocumentView document = specification.as_document();
    if (specification.is_array() || !document.get_first_field().name.starts_with('$')) {
      return parse_container(specification);
    }
    if (document.count_fields() != 1) {
      return make_error(ErrorCode{15983},
                        "An object representing an expression must have exactly one field");
    }
    return parse_call(document.get_first_field().name, document.get_first_field().value);
  }

 private:
  Result<Expression> parse_path(std::string_view text) {
    if (text.empty()) return make_error(ErrorCode{16872}, "'$' by itself is not a valid FieldPath");
    const auto [variable, path] = text.starts_with('$') ? document::split_path(text.substr(1))
                                                        : document::PathSplit{"CURRENT", text};
    if (path) RETURN_IF_ERROR(validate_field_path(*path));
    Expression expression{.kind = Kind::variable_path, .path = std::string(path.value_or(""))};
    const auto bound = std::find(bound_names_.rbegin(), bound_names_.rend(), variable);
    if (bound != bound_names_.rend()) {
      expression.slot = static_cast<std::size_t>(bound_names_.rend() - bound - 1);
      return expression;
    }
    if (variable == "CURRENT" || variable == "ROOT") {
      reads_document_ = true;
      expression.kind = Kind::field_path;
      return expression;
    }
    RETURN_IF_ERROR(validate_variable_name(variable, /*allows_system_variable=*/true));
    ASSIGN_OR_RETURN(const Value value, get_command_variable(variable));
    Scope scope{.variables = {value.view()}};
    ASSIGN_OR_RETURN(const Value field, evaluate_value(expression, scope));
    return make_constant(field);
  }

  Result<Value> get_command_variable(std::string_view name) const {
    if (name == "REMOVE") return Value();
    if (name == "NOW") return Value::make_date(pinned_context_.now_ms);
    if (name == "CLUSTER_TIME") return Value::make_timestamp(pinned_context_.cluster_time);
    // The variables of a $lookup follow those of its parent, and hide them.
    const auto found = std::find_if(command_variables_.rbegin(), command_variables_.rend(),
                                    [&](const auto& variable) { return variable.first == name; });
    if (found != command_variables_.rend()) return found->second;
    return make_error(ErrorCode{17276}, "Use of undefined variable: {}", name);
  }

  Result<Expression> parse_container(ValueView specification) {
    Expression container{.kind = specification.is_array() ? Kind::array : Kind::document};
    std::set<std::string_view> names;
    for (const auto& [name, value] : specification.as_document()) {
      if (specification.is_document()) {
        if (name.find('.') != std::string_view::npos) {
          return make_error(ErrorCode{16412}, "FieldPath field names may not contain '.': {}",
                            name);
        }
        if (name.empty()) return make_error(ErrorCode{15998}, "field names may not be empty");
        RETURN_IF_ERROR(validate_field_path(name));
        if (!names.insert(name).second) {
          return make_error(ErrorCode{16406}, "duplicate field name in object literal: {}", name);
        }
      }
      ASSIGN_OR_RETURN(container.children.emplace_back(), parse(value));
      container.children.back().field_name = name;
    }
    return fold_constants(std::move(container), context_);
  }

  Result<Expression> parse_call(std::string_view name, ValueView operand) {
    if (name == "$literal" || name == "$const") return make_constant(operand);
    if (name == "$rand") {
      if (!operand.is_container() || !operand.as_document().empty()) {
        return make_error(ErrorCode{operand.is_container() ? 3040501 : 10065},
                          "$rand does not accept arguments");
      }
      const bool is_repeatable = random_source_ == &context_ && context_.repeats_random_values;
      return Expression{
          .kind = is_repeatable ? Kind::repeatable_random : Kind::random,
          .random_state = random_source_->random_seed + ++random_source_->random_count};
    }
    Expression call{
        .kind = Kind::call, .collation = context_.collation, .definition = find_operator(name)};
    if (call.definition == nullptr) {
      return make_error(ErrorCode::invalid_pipeline_operator,
                        "Unrecognized or unsupported expression '{}'", name);
    }
    ASSIGN_OR_RETURN(std::vector<ValueView> values, get_argument_values(*call.definition, operand));
    if (name == "$let" || name == "$map" || name == "$filter" || name == "$reduce") {
      RETURN_IF_ERROR(parse_binding_arguments(call, values));
    } else {
      const Value current = Value::make_string("$$CURRENT");
      if (name == "$getField" && (values.size() == 1 || values[1].is_missing())) {
        values = {values[0], current};
      }
      if (name == "$switch") {
        ASSIGN_OR_RETURN(values, flatten_branches(values[0], values[1]));
      }
      RETURN_IF_ERROR(parse_children(call, values));
    }
    return fold_constants(std::move(call), context_);
  }

  Status parse_children(Expression& call, std::span<const ValueView> values) {
    for (const ValueView value : values) {
      const Parameters& parameters = call.definition->parameters;
      const std::size_t index = call.children.size();
      const bool is_literal =
          index < parameters.size() && parameters[index].is_literal && !value.is_missing();
      ASSIGN_OR_RETURN(call.children.emplace_back(),
                       is_literal ? make_constant(value) : parse(value));
    }
    return {};
  }

  // Returns each branch's `case` and `then`, followed by `fallback`.
  static Result<std::vector<ValueView>> flatten_branches(ValueView branches, ValueView fallback) {
    static constexpr Operator branch = define_named_operator(
        "a $switch branch", nullptr, {{{"case", 40064}, {"then", 40065}}}, 40062, 40063);
    if (!branches.is_array()) {
      return make_error(ErrorCode{40061}, "$switch expected an array for 'branches'");
    }
    std::vector<ValueView> values;
    for (const Field& element : branches.as_document()) {
      ASSIGN_OR_RETURN(const std::vector<ValueView> parts, match_parameters(branch, element.value));
      values.insert(values.end(), parts.begin(), parts.end());
    }
    if (values.empty()) return make_error(ErrorCode{40068}, "$switch requires at least one branch");
    values.push_back(fallback);
    return values;
  }

  // These operators list their body first. The children are the other arguments, then the body,
  // which alone sees the new variables.
  Status parse_binding_arguments(Expression& call, std::span<const ValueView> values) {
    std::vector<std::string_view> names;
    std::vector<ValueView> inputs;
    if (call.definition->name == "$let") {
      if (!values[1].is_document()) return make_error(ErrorCode{10065}, "vars must be an object");
      for (const auto& [name, value] : values[1].as_document()) {
        names.push_back(name);
        inputs.push_back(value);
      }
    } else if (call.definition->name == "$reduce") {
      names = {"value", "this"};
      inputs = {values[1], values[2]};
    } else {
      const std::string_view default_name = values[2].is_missing() ? "this" : "";
      names = {values[2].is_string() ? values[2].as_string() : default_name};
      inputs = {values[1], values.size() > 3 ? values[3] : ValueView()};
    }
    for (const std::string_view name : names) {
      RETURN_IF_ERROR(validate_variable_name(name, /*allows_system_variable=*/name == "CURRENT"));
    }
    RETURN_IF_ERROR(parse_children(call, inputs));
    bound_names_.insert(bound_names_.end(), names.begin(), names.end());
    RETURN_IF_ERROR(parse_children(call, values.first(1)));
    bound_names_.resize(bound_names_.size() - names.size());
    return {};
  }

  const QueryContext& context_;
  QueryContext pinned_context_;
  std::vector<std::pair<std::string_view, Value>> command_variables_;
  std::vector<std::string_view> bound_names_;
  // The `let` variables draw from pinned_context_, so each has one value in every expression.
  const QueryContext* random_source_ = &pinned_context_;
  bool reads_document_ = false;
};

}  // namespace

std::span<const Operator> list_operators() {
  static const std::vector<Operator> operators = [] {
    std::vector<Operator> all;
    for (const std::span<const Operator> group :
         {get_control_operators(), get_arithmetic_operators(), get_array_operators(),
          get_string_operators(), get_date_operators(), get_conversion_operators(),
          get_object_operators(), get_date_part_operators(), get_mathematical_operators(),
          get_regex_operators(), get_selection_operators(), get_geo_operators()}) {
      all.insert(all.end(), group.begin(), group.end());
    }
    std::ranges::sort(all, {}, &Operator::name);
    return all;
  }();
  return operators;
}

const Operator* find_operator(std::string_view name) {
  const std::span<const Operator> operators = list_operators();
  const auto definition = std::ranges::lower_bound(operators, name, {}, &Operator::name);
  return definition != operators.end() && definition->name == name ? &*definition : nullptr;
}

Result<std::vector<ValueView>> match_parameters(const Operator& definition, ValueView operand) {
  if (!operand.is_document()) {
    return make_error(ErrorCode{definition.not_document_code},
                      "{} requires a document of named arguments", definition.name);
  }
  const auto& parameters = definition.parameters;
  const auto end = std::ranges::find(parameters, "", &Parameter::name);
  std::vector<ValueView> values(static_cast<std::size_t>(end - parameters.begin()));
  for (const auto& [name, value] : operand.as_document()) {
    const auto parameter = std::ranges::find(parameters.begin(), end, name, &Parameter::name);
    if (parameter == end) {
      return make_error(ErrorCode{definition.unknown_parameter_code},
                        "Unrecognized parameter to {}: {}", definition.name, name);
    }
    values[static_cast<std::size_t>(parameter - parameters.begin())] = value;
  }
  for (std::size_t index = 0; index < values.size(); ++index) {
    if (!values[index].is_missing() || parameters[index].missing_code == 0) continue;
    return make_error(ErrorCode{parameters[index].missing_code}, "Missing '{}' parameter to {}",
                      parameters[index].name, definition.name);
  }
  return values;
}

Result<Expression> parse_expression(ValueView specification, const QueryContext& context) {
  const WorkBudget budget;
  ExpressionParser parser(context);
  RETURN_IF_ERROR(parser.evaluate_command_variables());
  return parser.parse(specification);
}

Status validate_variables(const QueryContext& context) {
  const WorkBudget budget;
  return ExpressionParser(context).evaluate_command_variables();
}

Status validate_field_path(std::string_view path) {
  if (path.empty()) {
    return make_error(ErrorCode{40352}, "FieldPath cannot be constructed with empty string");
  }
  if (path.ends_with('.'))
    return make_error(ErrorCode{40353}, "FieldPath must not end with a '.'.");
  if (path.find('\0') != std::string_view::npos) {
    return make_error(ErrorCode{16411}, "FieldPath field names may not contain a null byte");
  }
  if (std::ranges::count(path, '.') >= document::max_bson_depth) {
    return make_error(ErrorCode::overflow, "FieldPath is too long");
  }
  for (std::optional<std::string_view> remaining = path; remaining;) {
    const auto [name, tail] = document::split_path(*remaining);
    if (name.empty()) {
      return make_error(ErrorCode{15998}, "FieldPath field names may not be empty strings.");
    }
    if (name.starts_with('$') && !document::is_reference_field(name)) {
      return make_error(ErrorCode{16410}, "FieldPath field names may not start with '$': {}", path);
    }
    remaining = tail;
  }
  return {};
}

}  // namespace waybill::query
