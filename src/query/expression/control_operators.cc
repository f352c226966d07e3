// Logic, comparison, conditionals and the operators that bind variables.

#include <functional>

#include "document/compare.h"
#include "query/arithmetic.h"
#include "query/expression/operator.h"

namespace waybill::query {
namespace {

Result<bool> evaluate_truth(const Expression& expression, Scope& scope) {
  Value storage;
  ASSIGN_OR_RETURN(const ValueView value, evaluate_view(expression, scope, storage));
  return value.is_truthy();
}

// $or stops at the first true argument, and $and at the first false one.
template <bool deciding_value>
Result<Value> evaluate_logical(const Expression& call, Scope& scope) {
  for (const Expression& child : call.children) {
    ASSIGN_OR_RETURN(const bool is_true, evaluate_truth(child, scope));
    if (is_true == deciding_value) return Value::make_boolean(deciding_value);
  }
  return Value::make_boolean(!deciding_value);
}

Result<Value> compute_not(const Arguments& arguments) {
  return Value::make_boolean(!arguments[0].is_truthy());
}

Result<Value> compute_order(const Arguments& arguments) {
  return Value::make_int32(
      document::compare_values(arguments[0], arguments[1], arguments.get_collation()));
}

template <typename Comparison>
Result<Value> compute_comparison(const Arguments& arguments) {
  return Value::make_boolean(Comparison()(
      document::compare_values(arguments[0], arguments[1], arguments.get_collation()), 0));
}

// The children are pairs of a condition and its result, then the default. $cond has one pair.
Result<Value> evaluate_branches(const Expression& call, Scope& scope) {
  for (std::size_t index = 0; index + 1 < call.children.size(); index += 2) {
    ASSIGN_OR_RETURN(const bool is_true, evaluate_truth(call.children[index], scope));
    if (is_true) return evaluate_value(call.children[index + 1], scope);
  }
  if (call.children.back().kind == Expression::Kind::omitted) {
    return make_error(ErrorCode{40066},
                      "$switch could not find a matching branch, and no default was specified");
  }
  return evaluate_value(call.children.back(), scope);
}

Result<Value> evaluate_if_null(const Expression& call, Scope& scope) {
  Value value;
  for (const Expression& child : call.children) {
    ASSIGN_OR_RETURN(value, evaluate_value(child, scope));
    if (!value.view().is_nullish()) break;
  }
  return value;
}

// Evaluates the last child of `call` with `values` as its innermost variables.
Result<Value> evaluate_body(const Expression& call, Scope& scope,
                            std::span<const ValueView> values) {
  scope.variables.insert(scope.variables.end(), values.begin(), values.end());
  Result<Value> result = evaluate_value(call.children.back(), scope);
  scope.variables.resize(scope.variables.size() - values.size());
  return result;
}

Result<Value> evaluate_let(const Expression& call, Scope& scope) {
  std::vector<Value> storage(call.children.size() - 1);
  std::vector<ValueView> values(storage.size());
  std::size_t stored_bytes = 0;
  for (std::size_t index = 0; index < values.size(); ++index) {
    ASSIGN_OR_RETURN(values[index], evaluate_view(call.children[index], scope, storage[index]));
    stored_bytes += storage[index].view().payload().size();
    RETURN_IF_ERROR(check_value_size(stored_bytes));
  }
  return evaluate_body(call, scope, values);
}

// Returns the first argument, which must be an array or nullish.
Result<Value> evaluate_input(const Expression& call, Scope& scope, int code) {
  ASSIGN_OR_RETURN(Value input, evaluate_value(call.children.front(), scope));
  if (input.view().is_array() || input.view().is_nullish()) return input;
  return Arguments(call, {}).make_argument_error(code, "an array as input", input);
}

Result<Value> evaluate_map(const Expression& call, Scope& scope) {
  ASSIGN_OR_RETURN(const Value input, evaluate_input(call, scope, 16883));
  if (input.view().is_nullish()) return Value::make_null();
  document::Builder results = document::Builder::make_array();
  for (const Field& element : input.view().as_document()) {
    ASSIGN_OR_RETURN(const Value result, evaluate_body(call, scope, std::array{element.value}));
    RETURN_IF_ERROR(append_element(results, result));
  }
  return finish_container(results, BsonType::array);
}

Result<Value> evaluate_filter(const Expression& call, Scope& scope) {
  ASSIGN_OR_RETURN(const Value input, evaluate_input(call, scope, 28651));
  if (input.view().is_nullish()) return Value::make_null();
  if (input.view().as_document().empty()) return Value(input.view());
  ASSIGN_OR_RETURN(const Value limit, evaluate_value(call.children[1], scope));
  std::optional<std::int32_t> remaining_count =
      limit.view().is_nullish() ? std::numeric_limits<std::int32_t>::max() : to_exact_int32(limit);
  if (remaining_count.value_or(0) <= 0) {
    return Arguments(call, {}).make_argument_error(remaining_count ? 327392 : 327391,
                                                   "a positive limit", limit);
  }
  document::Builder results = document::Builder::make_array();
  for (const Field& element : input.view().as_document()) {
    ASSIGN_OR_RETURN(const Value result, evaluate_body(call, scope, std::array{element.value}));
    if (!result.view().is_truthy()) continue;
    results.append_field(element);
    if (--*remaining_count == 0) break;
  }
  return Value::make_array(results.finish());
}

Result<Value> evaluate_reduce(const Expression& call, Scope& scope) {
  ASSIGN_OR_RETURN(const Value input, evaluate_input(call, scope, 40080));
  if (input.view().is_nullish()) return Value::make_null();
  ASSIGN_OR_RETURN(Value value, evaluate_value(call.children[1], scope));
  for (const Field& element : input.view().as_document()) {
    ASSIGN_OR_RETURN(value, evaluate_body(call, scope, std::array{value.view(), element.value}));
  }
  return value;
}

constexpr auto operators = std::to_array<Operator>({
    define_operator("$eq", compute_comparison<std::equal_to<>>, 2, 2),
    define_operator("$ne", compute_comparison<std::not_equal_to<>>, 2, 2),
    define_operator("$lt", compute_comparison<std::less<>>, 2, 2),
    define_operator("$lte", compute_comparison<std::less_equal<>>, 2, 2),
    define_operator("$gt", compute_comparison<std::greater<>>, 2, 2),
    define_operator("$gte", compute_comparison<std::greater_equal<>>, 2, 2),
    define_operator("$cmp", compute_order, 2, 2),
    define_operator("$not", compute_not, 1, 1),
    {.name = "$and", .control = evaluate_logical<false>, .max_count = Operator::any_count},
    {.name = "$or", .control = evaluate_logical<true>, .max_count = Operator::any_count},
    {.name = "$ifNull",
     .control = evaluate_if_null,
     .min_count = 2,
     .max_count = Operator::any_count,
     .wrong_count_code = 1257300},
    {.name = "$cond",
     .control = evaluate_branches,
     .min_count = 3,
     .max_count = 3,
     .parameters = {{{"if", 17080}, {"then", 17081}, {"else", 17082}}},
     .unknown_parameter_code = 17083},
    {.name = "$switch",
     .control = evaluate_branches,
     .parameters = {{{"branches", 40068}, {"default"}}},
     .not_document_code = 40060,
     .unknown_parameter_code = 40067},
    {.name = "$let",
     .control = evaluate_let,
     .parameters = {{{"in", 16877}, {"vars", 16876}}},
     .not_document_code = 16874,
     .unknown_parameter_code = 16875},
    {.name = "$map",
     .control = evaluate_map,
     .parameters = {{{"in", 16882}, {"input", 16880}, {"as"}}},
     .not_document_code = 16878,
     .unknown_parameter_code = 16879},
    {.name = "$filter",
     .control = evaluate_filter,
     .parameters = {{{"cond", 28650}, {"input", 28648}, {"as"}, {"limit"}}},
     .not_document_code = 28646,
     .unknown_parameter_code = 28647},
    {.name = "$reduce",
     .control = evaluate_reduce,
     .parameters = {{{"in", 40079}, {"input", 40077}, {"initialValue", 40078}}},
     .not_document_code = 40075,
     .unknown_parameter_code = 40076},
});

}  // namespace

std::span<const Operator> get_control_operators() { return operators; }

}  // namespace waybill::query
