// Operators on arrays and on arrays treated as sets.

#include <algorithm>
#include <ranges>
#include <set>

#include "document/compare.h"
#include "document/path.h"
#include "query/arithmetic.h"
#include "query/element_sort.h"
#include "query/expression/operator.h"

namespace waybill::query {
namespace {

using ValueSet = std::set<ValueView, document::ValueLess>;

std::vector<ValueView> get_elements(ValueView array) {
  std::vector<ValueView> elements;
  for (const Field& element : array.as_document()) elements.push_back(element.value);
  return elements;
}

ValueSet get_element_set(ValueView array, Collation collation) {
  const std::vector<ValueView> elements = get_elements(array);
  // An insertion into a tree takes about as long as four operators.
  WorkBudget::get_remaining().expression_steps -= 4 * std::ssize(elements);
  return {elements.begin(), elements.end(), document::ValueLess{collation}};
}

Result<Value> build_array(auto&& elements) {
  document::Builder array = document::Builder::make_array();
  for (const ValueView element : elements) RETURN_IF_ERROR(append_element(array, element));
  return Value::make_array(array.finish());
}

// `type_code` is the code for a non-number; the next code is that for any other number.
Result<std::int64_t> get_int32_argument(const Arguments& arguments, std::size_t index,
                                        int type_code) {
  if (const auto integer = to_exact_int32(arguments[index])) return *integer;
  return arguments.make_argument_error(arguments[index].is_number() ? type_code + 1 : type_code,
                                       "a 32-bit integer", arguments[index]);
}

Result<Value> compute_size(const Arguments& arguments) {
  if (!arguments[0].is_array())
    return arguments.make_argument_error(17124, "an array", arguments[0]);
  return Value::make_int32(static_cast<std::int32_t>(arguments[0].as_document().count_fields()));
}

Result<Value> compute_is_array(const Arguments& arguments) {
  return Value::make_boolean(arguments[0].is_array());
}

// $arrayElemAt, or with one argument $first or $last.
template <std::int64_t default_index>
Result<Value> compute_element(const Arguments& arguments) {
  if (arguments.has_nullish()) return Value::make_null();
  if (!arguments[0].is_array())
    return arguments.make_argument_error(28689, "an array", arguments[0]);
  const DocumentView array = arguments[0].as_document();
  ASSIGN_OR_RETURN(std::int64_t index,
                   arguments.size() == 1 ? default_index : get_int32_argument(arguments, 1, 28690));
  if (index < 0) index += static_cast<std::int64_t>(array.count_fields());
  return Value(document::get_array_element(array, static_cast<std::size_t>(index)));
}

Result<Value> compute_concatenation(const Arguments& arguments) {
  document::Builder result = document::Builder::make_array();
  for (const ValueView array : arguments) {
    if (array.is_nullish()) return Value::make_null();
    if (!array.is_array()) return arguments.make_argument_error(28664, "arrays", array);
    RETURN_IF_ERROR(check_value_size(result.append_fields(array.as_document()).size()));
  }
  return Value::make_array(result.finish());
}

Result<Value> compute_in(const Arguments& arguments) {
  if (!arguments[1].is_array())
    return arguments.make_argument_error(40081, "an array", arguments[1]);
  return Value::make_boolean(
      std::ranges::any_of(arguments[1].as_document(), [&](const Field& field) {
        return document::are_values_equal(field.value, arguments[0], arguments.get_collation());
      }));
}

Result<Value> compute_index_of(const Arguments& arguments) {
  if (arguments[0].is_nullish()) return Value::make_null();
  if (!arguments[0].is_array())
    return arguments.make_argument_error(40090, "an array", arguments[0]);
  ASSIGN_OR_RETURN(const auto range, get_search_range(arguments));
  const std::vector<ValueView> elements = get_elements(arguments[0]);
  for (std::size_t index = range.first; index < std::min(range.second, elements.size()); ++index) {
    if (document::are_values_equal(elements[index], arguments[1], arguments.get_collation())) {
      return Value::make_int32(static_cast<std::int32_t>(index));
    }
  }
  return Value::make_int32(-1);
}

Result<Value> compute_slice(const Arguments& arguments) {
  if (arguments[0].is_nullish() || arguments[1].is_nullish()) return Value::make_null();
  if (!arguments[0].is_array())
    return arguments.make_argument_error(28724, "an array", arguments[0]);
  ASSIGN_OR_RETURN(std::int64_t start, get_int32_argument(arguments, 1, 28725));
  std::int64_t count = std::abs(start);
  if (arguments.size() == 2) {
    start = std::min<std::int64_t>(start, 0);
  } else {
    if (arguments[2].is_nullish()) return Value::make_null();
    ASSIGN_OR_RETURN(count, get_int32_argument(arguments, 2, 28727));
    if (count <= 0) return arguments.make_argument_error(28729, "a positive count", arguments[2]);
  }
  return slice_array(arguments[0].as_document(), start, count);
}

Result<Value> compute_reverse(const Arguments& arguments) {
  if (arguments.has_nullish()) return Value::make_null();
  if (!arguments[0].is_array())
    return arguments.make_argument_error(34435, "an array", arguments[0]);
  const std::vector<ValueView> elements = get_elements(arguments[0]);
  return build_array(std::vector(elements.rbegin(), elements.rend()));
}

// The arguments are input and sortBy.
Result<Value> compute_sort(const Arguments& arguments) {
  const ValueView sort = arguments[1];
  if (!is_valid_element_sort(sort)) {
    const int scalar_code = sort.is_number() ? 2942506 : 2942507;
    return arguments.make_argument_error(sort.is_document() ? 2942505 : scalar_code,
                                         "1, -1 or paths with those values as sortBy", sort);
  }
  if (arguments[0].is_nullish()) return Value::make_null();
  if (!arguments[0].is_array())
    return arguments.make_argument_error(2942504, "an array", arguments[0]);
  std::vector<ValueView> elements = get_elements(arguments[0]);
  sort_elements(sort, elements, arguments.get_collation());
  RETURN_IF_ERROR(WorkBudget::charge_match_steps(0));
  return build_array(elements);
}

// The arguments are inputs, useLongestLength and defaults.
Status check_zip_arguments(const Arguments& arguments) {
  if (!arguments.is_array_literal(0))
    return arguments.make_argument_error(34461, "an array of expressions as inputs", arguments[0]);
  if (arguments.is_given(1) && !arguments[1].is_boolean())
    return arguments.make_argument_error(34463, "a boolean useLongestLength", arguments[1]);
  if (arguments.is_given(2) && !arguments.is_array_literal(2))
    return arguments.make_argument_error(34462, "an array of expressions as defaults",
                                         arguments[2]);
  const DocumentView inputs = arguments[0].as_document();
  if (inputs.empty()) return arguments.make_argument_error(34465, "an input", arguments[0]);
  if (!arguments.is_given(2) || arguments[2].as_document().empty()) return {};
  if (!arguments[1].is_truthy())
    return arguments.make_argument_error(34466, "useLongestLength with defaults", arguments[1]);
  if (arguments[2].as_document().count_fields() == inputs.count_fields()) return {};
  return arguments.make_argument_error(34467, "one default for each input", arguments[2]);
}

Result<Value> compute_zip(const Arguments& arguments) {
  RETURN_IF_ERROR(check_zip_arguments(arguments));
  std::vector<std::vector<ValueView>> columns;
  for (const auto& [index, input] : arguments[0].as_document()) {
    if (input.is_nullish()) return Value::make_null();
    if (!input.is_array()) return arguments.make_argument_error(34468, "arrays as inputs", input);
    columns.push_back(get_elements(input));
  }
  std::vector<ValueView> defaults;
  if (arguments.is_given(2)) defaults = get_elements(arguments[2]);
  defaults.resize(columns.size());
  const auto [shortest, longest] =
      std::ranges::minmax_element(columns, {}, &std::vector<ValueView>::size);
  const std::size_t row_count = (arguments[1].is_truthy() ? longest : shortest)->size();
  document::Builder rows = document::Builder::make_array();
  for (std::size_t row = 0; row < row_count; ++row) {
    RETURN_IF_ERROR(WorkBudget::charge_match_steps(columns.size()));
    rows.begin_array("");
    for (std::size_t column = 0; column < columns.size(); ++column) {
      RETURN_IF_ERROR(append_element(
          rows, row < columns[column].size() ? columns[column][row] : defaults[column]));
    }
    rows.end_nested();
  }
  return finish_container(rows, BsonType::array);
}

Result<Value> compute_range(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const std::int64_t start, get_int32_argument(arguments, 0, 34443));
  ASSIGN_OR_RETURN(const std::int64_t end, get_int32_argument(arguments, 1, 34445));
  ASSIGN_OR_RETURN(const std::int64_t step,
                   arguments.size() == 2 ? 1 : get_int32_argument(arguments, 2, 34447));
  if (step == 0)
    return arguments.make_argument_error(34449, "a step other than zero", arguments[2]);
  constexpr std::int64_t element_bytes = 16;
  const std::int64_t count = std::max<std::int64_t>(0, (end - start) / step);
  RETURN_IF_ERROR(check_value_size(static_cast<std::size_t>(count * element_bytes)));
  document::Builder result = document::Builder::make_array();
  for (std::int64_t value = start; step > 0 ? value < end : value > end; value += step) {
    result.append_integer("", value);
  }
  return Value::make_array(result.finish());
}

template <bool requires_all>
Result<Value> compute_elements_true(const Arguments& arguments) {
  if (!arguments[0].is_array()) {
    return arguments.make_argument_error(requires_all ? 17040 : 17041, "an array", arguments[0]);
  }
  const std::vector<ValueView> elements = get_elements(arguments[0]);
  return Value::make_boolean(requires_all ? std::ranges::all_of(elements, &ValueView::is_truthy)
                                          : std::ranges::any_of(elements, &ValueView::is_truthy));
}

Result<Value> compute_union(const Arguments& arguments) {
  ValueSet result(document::ValueLess{arguments.get_collation()});
  for (const ValueView array : arguments) {
    if (array.is_nullish()) return Value::make_null();
    if (!array.is_array()) return arguments.make_argument_error(17043, "arrays", array);
    result.merge(get_element_set(array, arguments.get_collation()));
  }
  return build_array(result);
}

Result<Value> compute_intersection(const Arguments& arguments) {
  std::optional<ValueSet> result;
  for (const ValueView array : arguments) {
    if (array.is_nullish()) return Value::make_null();
    if (!array.is_array()) return arguments.make_argument_error(17047, "arrays", array);
    const ValueSet members = get_element_set(array, arguments.get_collation());
    if (!result) result = members;
    std::erase_if(*result, [&](ValueView value) { return !members.contains(value); });
  }
  return build_array(result.value_or(ValueSet()));
}

Result<Value> compute_difference(const Arguments& arguments) {
  if (arguments.has_nullish()) return Value::make_null();
  if (!arguments[0].is_array()) return arguments.make_argument_error(17048, "arrays", arguments[0]);
  if (!arguments[1].is_array()) return arguments.make_argument_error(17049, "arrays", arguments[1]);
  ValueSet excluded = get_element_set(arguments[1], arguments.get_collation());
  std::vector<ValueView> result;
  for (const Field& element : arguments[0].as_document()) {
    if (excluded.insert(element.value).second) result.push_back(element.value);
  }
  return build_array(result);
}

bool is_subset(ValueView subset, ValueView superset, Collation collation) {
  return std::ranges::includes(get_element_set(superset, collation),
                               get_element_set(subset, collation), document::ValueLess{collation});
}

Result<Value> compute_is_subset(const Arguments& arguments) {
  if (!arguments[0].is_array()) return arguments.make_argument_error(17046, "arrays", arguments[0]);
  if (!arguments[1].is_array()) return arguments.make_argument_error(17042, "arrays", arguments[1]);
  return Value::make_boolean(is_subset(arguments[0], arguments[1], arguments.get_collation()));
}

Result<Value> compute_set_equality(const Arguments& arguments) {
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    if (arguments.is_constant(index) && !arguments[index].is_array())
      return arguments.make_argument_error(5887502, "arrays", arguments[index]);
  }
  for (const ValueView array : arguments) {
    if (!array.is_array()) return arguments.make_argument_error(17044, "arrays", array);
    if (!is_subset(array, arguments[0], arguments.get_collation()) ||
        !is_subset(arguments[0], array, arguments.get_collation())) {
      return Value::make_boolean(false);
    }
  }
  return Value::make_boolean(true);
}

constexpr auto operators = std::to_array<Operator>({
    define_operator("$size", compute_size, 1, 1),
    define_operator("$isArray", compute_is_array, 1, 1),
    define_operator("$arrayElemAt", compute_element<0>, 2, 2),
    define_operator("$first", compute_element<0>, 1, 1),
    define_operator("$last", compute_element<-1>, 1, 1),
    define_operator("$concatArrays", compute_concatenation, 0, Operator::any_count),
    define_operator("$in", compute_in, 2, 2),
    define_operator("$indexOfArray", compute_index_of, 2, 4),
    define_operator("$slice", compute_slice, 2, 3),
    define_operator("$reverseArray", compute_reverse, 1, 1),
    define_named_operator("$sortArray", compute_sort,
                          {{{"input", 2942502}, {"sortBy", 2942503, true}}}, 2942500, 2942501),
    define_named_operator("$zip", compute_zip,
                          {{{"inputs", 34465}, {"useLongestLength", 0, true}, {"defaults"}}}, 34460,
                          34464),
    define_operator("$range", compute_range, 2, 3),
    define_operator("$allElementsTrue", compute_elements_true<true>, 1, 1),
    define_operator("$anyElementTrue", compute_elements_true<false>, 1, 1),
    define_operator("$setUnion", compute_union, 0, Operator::any_count),
    define_operator("$setIntersection", compute_intersection, 0, Operator::any_count),
    define_operator("$setDifference", compute_difference, 2, 2),
    define_operator("$setIsSubset", compute_is_subset, 2, 2),
    {.name = "$setEquals",
     .compute = compute_set_equality,
     .min_count = 2,
     .max_count = Operator::any_count,
     .wrong_count_code = 17045},
});

}  // namespace

std::span<const Operator> get_array_operators() { return operators; }

Value slice_array(DocumentView array, std::int64_t start, std::int64_t count) {
  if (start < 0) {
    start = std::max<std::int64_t>(0, start + static_cast<std::int64_t>(array.count_fields()));
  }
  document::Builder result = document::Builder::make_array();
  for (auto element = array.begin(); element != array.end() && count > 0; ++element) {
    if (start-- > 0) continue;
    result.append_field(*element);
    --count;
  }
  return Value::make_array(result.finish());
}

Result<std::pair<std::size_t, std::size_t>> get_search_range(const Arguments& arguments) {
  std::array<std::size_t, 2> range{0, std::numeric_limits<std::size_t>::max()};
  for (std::size_t index = 2; index < arguments.size(); ++index) {
    const std::optional<std::int32_t> bound = to_exact_int32(arguments[index]);
    if (bound.value_or(-1) < 0) {
      return arguments.make_argument_error(bound ? 40097 : 40096, "a non-negative integer",
                                           arguments[index]);
    }
    range[index - 2] = static_cast<std::size_t>(*bound);
  }
  return std::pair(range[0], range[1]);
}

}  // namespace waybill::query
