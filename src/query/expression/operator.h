#pragma once

// What the definitions of expression operators share.

#include <absl/container/inlined_vector.h>

#include <array>
#include <limits>
#include <span>
#include <vector>

#include "document/builder.h"
#include "query/expression/expression.h"
#include "query/expression/local_time.h"
#include "query/work_budget.h"

namespace waybill::query {

// The largest value that an expression may build.
inline constexpr std::size_t max_value_bytes = 64 * mebibyte;

// The state of one evaluation.
struct Scope {
  DocumentView document;
  // The values of the enclosing variables, outermost first.
  absl::InlinedVector<ValueView, 4> variables;
  WorkBudget budget;
  // How many repeatable values of $rand this evaluation has drawn.
  std::uint64_t random_count = 0;
};

// Returns a view into the scope's values, into `expression` or into `storage`.
Result<ValueView> evaluate_view(const Expression& expression, Scope& scope, Value& storage);
Result<Value> evaluate_value(const Expression& expression, Scope& scope);

// The evaluated arguments of a call. Named arguments are in the order of Operator::parameters.
class Arguments {
 public:
  Arguments(const Expression& call, std::span<const ValueView> values)
      : call_(call), values_(values) {}

  std::string_view get_operator_name() const;
  Collation get_collation() const { return call_.collation; }
  std::size_t size() const { return values_.size(); }
  auto begin() const { return values_.begin(); }
  auto end() const { return values_.end(); }
  ValueView operator[](std::size_t index) const { return values_[index]; }
  bool is_given(std::size_t index) const {
    return index < size() && call_.children[index].kind != Expression::Kind::omitted;
  }
  bool is_constant(std::size_t index) const {
    return call_.children[index].kind == Expression::Kind::constant;
  }
  // True if the argument was written as an array, and not as an expression that yields one.
  bool is_array_literal(std::size_t index) const {
    return values_[index].is_array() &&
           (is_constant(index) || call_.children[index].kind == Expression::Kind::array);
  }
  // True if a given argument is null, undefined or missing.
  bool has_nullish() const;

  // Returns "<operator> requires <requirement>, found <value>" with MongoDB's numeric `code`.
  Error make_argument_error(int code, std::string_view requirement, ValueView value) const;

 private:
  const Expression& call_;
  std::span<const ValueView> values_;
};

struct Parameter {
  std::string_view name;
  // The error code if the argument is absent, or zero if it is optional.
  int missing_code = 0;
  // The argument is a value, and not an expression.
  bool is_literal = false;
};
using Parameters = std::array<Parameter, 11>;

struct Operator {
  static constexpr std::size_t any_count = std::numeric_limits<std::size_t>::max();

  std::string_view name;
  // Exactly one is set: `compute` gets evaluated arguments; `control` evaluates what it needs.
  Result<Value> (*compute)(const Arguments& arguments) = nullptr;
  Result<Value> (*control)(const Expression& call, Scope& scope) = nullptr;
  // For an array of arguments. Zero for max_count means that only named arguments are accepted.
  std::size_t min_count = 0;
  std::size_t max_count = 0;
  // For a document of named arguments, with the codes for a non-document and an unknown name.
  Parameters parameters{};
  int not_document_code = 0;
  int unknown_parameter_code = 0;
  // For a number of arguments outside [min_count, max_count]. Zero: the usual code.
  int wrong_count_code = 0;
};

constexpr Operator define_operator(std::string_view name, decltype(Operator::compute) compute,
                                   std::size_t min_count, std::size_t max_count) {
  return {name, compute, nullptr, min_count, max_count};
}

constexpr Operator define_named_operator(std::string_view name, decltype(Operator::compute) compute,
                                         Parameters parameters, int not_document_code,
                                         int unknown_parameter_code) {
  return {name, compute, nullptr, 0, 0, parameters, not_document_code, unknown_parameter_code};
}

// Returns every operator, in the order of their names.
std::span<const Operator> list_operators();
// Returns null for an unknown name.
const Operator* find_operator(std::string_view name);
// Returns the named arguments of a call, in the order of the operator's parameters.
Result<std::vector<ValueView>> match_parameters(const Operator& definition, ValueView operand);

std::span<const Operator> get_arithmetic_operators();
std::span<const Operator> get_array_operators();
std::span<const Operator> get_control_operators();
std::span<const Operator> get_conversion_operators();
std::span<const Operator> get_date_operators();
std::span<const Operator> get_date_part_operators();
std::span<const Operator> get_geo_operators();
std::span<const Operator> get_mathematical_operators();
std::span<const Operator> get_object_operators();
std::span<const Operator> get_regex_operators();
std::span<const Operator> get_selection_operators();
std::span<const Operator> get_string_operators();

// Fails if a value of `byte_count` bytes is larger than max_value_bytes.
Status check_value_size(std::size_t byte_count);
// Appends an array element: null if `value` is missing. Fails like check_value_size.
Status append_element(document::Builder& array, ValueView value);
// Finishes a document or an array, and checks its nesting depth.
Result<Value> finish_container(document::Builder& builder, BsonType type);

// Returns up to `count` elements from the index `start`, which counts from the end if negative.
Value slice_array(DocumentView array, std::int64_t start, std::int64_t count);
// Returns the optional third and fourth arguments of the $indexOf operators: start and end.
Result<std::pair<std::size_t, std::size_t>> get_search_range(const Arguments& arguments);
// Returns the fields of all `documents`; a later value of a name replaces an earlier one in place.
Result<Value> merge_documents(std::span<const ValueView> documents);

// Returns the text of a string, a number, a date or a timestamp, and "" for a nullish value.
Result<std::string> coerce_to_string(ValueView value);
// Returns the Unix milliseconds of a date, a timestamp or an ObjectId.
Result<std::int64_t> coerce_to_date(ValueView value);
// Returns the zone that the argument at `index` names, or UTC if it is not given.
Result<TimeZone> get_zone(const Arguments& arguments, std::size_t index);
// Formats as 2024-01-31T12:00:00.000Z.
Result<std::string> format_iso_date(std::int64_t unix_ms);

}  // namespace waybill::query
