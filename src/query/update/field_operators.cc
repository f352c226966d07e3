#include "document/compare.h"
#include "document/json.h"
#include "query/arithmetic.h"
#include "query/update/update_operators.h"

namespace waybill::query {
namespace {

Status prepare_current_date(UpdateNode& leaf) {
  if (leaf.operand.is_boolean()) return {};
  if (leaf.operand.is_document() && leaf.operand.as_document().count_fields() == 1) {
    const ValueView type = leaf.operand.as_document().get("$type");
    const std::string_view type_name = type.is_string() ? type.as_string() : "";
    if (type_name == "timestamp") leaf.kind = UpdateKind::current_timestamp;
    if (type_name == "timestamp" || type_name == "date") return {};
  }
  return make_error(ErrorCode::bad_value,
                    "$currentDate of '{}' needs a boolean, {{$type: 'date'}} or "
                    "{{$type: 'timestamp'}}",
                    leaf.path);
}

Status check_bitwise_operand(const UpdateNode& leaf) {
  bool is_valid = leaf.operand.is_document() && !leaf.operand.as_document().empty();
  for (const auto& [name, value] : is_valid ? leaf.operand.as_document() : DocumentView()) {
    is_valid = is_valid && value.is_integer() && (name == "and" || name == "or" || name == "xor");
  }
  if (is_valid) return {};
  return make_error(ErrorCode::bad_value,
                    "$bit of '{}' needs a document of 'and', 'or' or 'xor' with integers",
                    leaf.path);
}

Result<Value> apply_arithmetic(const UpdateNode& leaf, ValueView current) {
  const bool is_increment = leaf.kind == UpdateKind::increment;
  const std::string_view operator_name = is_increment ? "$inc" : "$mul";
  if (current.is_missing()) {
    if (is_increment) return Value(leaf.operand);
    return compute_widening(ArithmeticOperation::multiply, leaf.operand, Value::make_int32(0));
  }
  if (!current.is_number()) {
    return make_error(ErrorCode::type_mismatch,
                      "Cannot apply {} to a value of non-numeric type: the field '{}' has type {}",
                      operator_name, leaf.path, document::get_type_name(current.type()));
  }
  std::optional<Value> result =
      compute_exactly(is_increment ? ArithmeticOperation::add : ArithmeticOperation::multiply,
                      leaf.operand, current);
  if (!result) {
    return make_error(ErrorCode::bad_value,
                      "Failed to apply {} to the value {} of the field '{}': integer overflow",
                      operator_name, document::format_value(current), leaf.path);
  }
  // An equal result of the same type, such as 0.0 for -0.0, is not a modification.
  const bool is_unchanged = result->view().type() == current.type() && !current.is_integer() &&
                            !document::is_nan(current) &&
                            document::are_values_equal(*result, current);
  return is_unchanged ? Value(current) : *std::move(result);
}

Result<Value> apply_bitwise(const UpdateNode& leaf, ValueView current) {
  if (!current.is_missing() && !current.is_integer()) {
    return make_error(
        ErrorCode::bad_value,
        "Cannot apply $bit to a value of non-integral type: the field '{}' has type {}", leaf.path,
        document::get_type_name(current.type()));
  }
  std::int64_t bits = current.is_missing() ? 0 : current.to_int64();
  BsonType type = current.type();
  for (const auto& [name, value] : leaf.operand.as_document()) {
    type = get_wider_type(type, value.type());
    if (name == "and") bits &= value.to_int64();
    if (name == "or") bits |= value.to_int64();
    if (name == "xor") bits ^= value.to_int64();
  }
  return make_integer_of_type(type, bits);
}

}  // namespace

Status prepare_operator(UpdateNode& leaf) {
  switch (leaf.kind) {
    case UpdateKind::increment:
    case UpdateKind::multiply:
      if (leaf.operand.is_number()) return {};
      return make_error(ErrorCode::type_mismatch, "Cannot {} with non-numeric argument: {{{}: {}}}",
                        leaf.kind == UpdateKind::increment ? "increment" : "multiply", leaf.path,
                        document::format_value(leaf.operand));
    case UpdateKind::current_date:
      return prepare_current_date(leaf);
    case UpdateKind::bitwise:
      return check_bitwise_operand(leaf);
    default:
      return prepare_array_operator(leaf);
  }
}

Status apply_operator(const UpdateNode& leaf, std::string_view name, ValueView current,
                      const UpdateInput& input, document::Builder& output) {
  switch (leaf.kind) {
    case UpdateKind::set:
      output.append_value(name, leaf.operand);
      return {};
    case UpdateKind::set_on_insert:
      output.append_value(name, input.is_insert ? leaf.operand : current);
      return {};
    case UpdateKind::minimum:
    case UpdateKind::maximum: {
      const int replacing_order = leaf.kind == UpdateKind::minimum ? -1 : 1;
      const bool replaces =
          current.is_missing() ||
          document::compare_values(leaf.operand, current, leaf.collation) == replacing_order;
      output.append_value(name, replaces ? leaf.operand : current);
      return {};
    }
    case UpdateKind::current_date:
      output.append_date(name, input.now_ms);
      return {};
    case UpdateKind::current_timestamp:
      output.append_timestamp(name, input.timestamp);
      return {};
    case UpdateKind::increment:
    case UpdateKind::multiply:
    case UpdateKind::bitwise: {
      ASSIGN_OR_RETURN(const Value result, leaf.kind == UpdateKind::bitwise
                                               ? apply_bitwise(leaf, current)
                                               : apply_arithmetic(leaf, current));
      output.append_value(name, result);
      return {};
    }
    default:
      return apply_array_operator(leaf, name, current, output);
  }
}

}  // namespace waybill::query
