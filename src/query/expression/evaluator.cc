#include <algorithm>

#include "document/json.h"
#include "document/path.h"
#include "document/validation.h"
#include "query/expression/operator.h"
#include "query/random.h"

namespace waybill::query {
namespace {

using Kind = Expression::Kind;

// Applies the rest of a path to each document of an array; components are never indexes.
ValueView follow_path(ValueView value, std::string_view path, Value& storage,
                      std::size_t& search_cost) {
  constexpr std::size_t element_search_cost = 16;
  for (std::optional<std::string_view> remaining = path; remaining;) {
    if (value.is_array()) {
      document::Builder results = document::Builder::make_array();
      for (const Field& element : value.as_document()) {
        search_cost += element_search_cost;
        if (!element.value.is_document()) continue;
        results.append_value("", follow_path(element.value, *remaining, storage, search_cost));
      }
      search_cost += results.size();
      storage = Value::make_array(results.finish());
      return storage;
    }
    if (!value.is_document()) return {};
    const auto [child, tail] =
        document::find_first_component(value.as_document(), *remaining, search_cost);
    value = child;
    remaining = tail;
  }
  return value;
}

Result<Value> evaluate_container(const Expression& expression, Scope& scope) {
  const BsonType type = expression.kind == Kind::array ? BsonType::array : BsonType::document;
  document::Builder builder(std::string(), type);
  Value storage;
  for (const Expression& child : expression.children) {
    ASSIGN_OR_RETURN(const ValueView value, evaluate_view(child, scope, storage));
    builder.append_value(child.field_name, value.is_missing() && type == BsonType::array
                                               ? document::null_value
                                               : value);
    RETURN_IF_ERROR(check_value_size(builder.size()));
  }
  return finish_container(builder, type);
}

// An array is built element by element, and most other large values by one copy.
void charge_result(ValueView result) {
  const std::size_t byte_count = result.payload().size();
  WorkBudget::charge_bytes(result.is_array() ? byte_count * 4 : byte_count / 2);
}

Result<Value> evaluate_call(const Expression& call, Scope& scope) {
  if (call.definition->control != nullptr) return call.definition->control(call, scope);
  absl::InlinedVector<Value, 3> storage(call.children.size());
  absl::InlinedVector<ValueView, 5> values;
  std::size_t stored_bytes = 0;
  for (const Expression& child : call.children) {
    Value& child_storage = storage[values.size()];
    ASSIGN_OR_RETURN(values.emplace_back(), evaluate_view(child, scope, child_storage));
    stored_bytes += child_storage.view().payload().size();
    RETURN_IF_ERROR(check_value_size(stored_bytes));
  }
  for (const ValueView value : values) WorkBudget::charge_bytes(value.payload().size());
  // An attempt on the loop thread must not build a large result that it then discards.
  if (!WorkBudget::charge_attempt(0)) return Error{ErrorCode::cancelled};
  return call.definition->compute(Arguments(call, values));
}

}  // namespace

Result<ValueView> evaluate_view(const Expression& expression, Scope& scope, Value& storage) {
  if (--WorkBudget::get_remaining().expression_steps < 0) {
    return make_error(ErrorCode::operation_failed,
                      "expressions exceeded the limit of {} steps for one document",
                      WorkBudget::max_expression_steps);
  }
  switch (expression.kind) {
    case Kind::constant:
    case Kind::omitted:
      return expression.constant.view();
    case Kind::field_path:
    case Kind::variable_path: {
      const ValueView root = expression.kind == Kind::field_path ? scope.document.as_value()
                                                                 : scope.variables[expression.slot];
      if (expression.path.empty()) return root;
      std::size_t search_cost = 0;
      const ValueView value = follow_path(root, expression.path, storage, search_cost);
      WorkBudget::charge_bytes(search_cost);
      return value;
    }
    case Kind::random:
      storage = Value::make_double(draw_fraction(expression.random_state));
      return storage.view();
    case Kind::repeatable_random: {
      const std::string_view id = WorkBudget::find_field(scope.document, "_id").payload();
      WorkBudget::charge_bytes(id.size());
      std::uint64_t state = compute_checksum(id, expression.random_state) + ++scope.random_count;
      storage = Value::make_double(draw_fraction(state));
      return storage.view();
    }
    default:
      ASSIGN_OR_RETURN(storage, expression.kind == Kind::call
                                    ? evaluate_call(expression, scope)
                                    : evaluate_container(expression, scope));
      charge_result(storage);
      return storage.view();
  }
}

Result<Value> evaluate_value(const Expression& expression, Scope& scope) {
  Value storage;
  ASSIGN_OR_RETURN(const ValueView value, evaluate_view(expression, scope, storage));
  if (value.payload().data() == storage.view().payload().data()) return storage;
  WorkBudget::charge_bytes(value.payload().size());
  return Value(value);
}

Result<ValueView> evaluate_expression(const Expression& expression, DocumentView document,
                                      Value& storage) {
  Scope scope{document};
  return evaluate_view(expression, scope, storage);
}

Result<bool> evaluate_condition(const Expression& expression, DocumentView document) {
  Value storage;
  ASSIGN_OR_RETURN(const ValueView value, evaluate_expression(expression, document, storage));
  return value.is_truthy();
}

std::string_view Arguments::get_operator_name() const { return call_.definition->name; }

bool Arguments::has_nullish() const {
  for (std::size_t index = 0; index < size(); ++index) {
    if (values_[index].is_nullish() && is_given(index)) return true;
  }
  return false;
}

Error Arguments::make_argument_error(int code, std::string_view requirement,
                                     ValueView value) const {
  return make_error(ErrorCode{code}, "{} requires {}, found {}", get_operator_name(), requirement,
                    document::format_value(value));
}

Status check_value_size(std::size_t byte_count) {
  if (byte_count <= max_value_bytes) return {};
  return make_error(ErrorCode::exceeded_memory_limit, "an expression's value exceeds {} bytes",
                    max_value_bytes);
}

Status append_element(document::Builder& array, ValueView value) {
  array.append_value("", value.is_missing() ? document::null_value : value);
  return check_value_size(array.size());
}

Result<Value> finish_container(document::Builder& builder, BsonType type) {
  Value container(type, builder.finish());
  RETURN_IF_ERROR(document::validate_stored_depth(container.view().as_document()));
  return container;
}

}  // namespace waybill::query
