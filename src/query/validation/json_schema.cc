#include "query/validation/json_schema.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "document/compare.h"
#include "document/decimal.h"
#include "document/key_encoding.h"
#include "query/expression/code_points.h"
#include "query/work_budget.h"

namespace waybill::query {
namespace {

using Kind = SchemaRule::Kind;
using Violation = std::optional<SchemaViolation>;

// Of encode_unordered_value, or of a pass over a string.
constexpr std::size_t bytes_per_match_step = 8;

bool applies_to_type(Kind kind, ValueView value) {
  if (kind >= Kind::items) return value.is_array();
  if (kind >= Kind::required) return value.is_document();
  if (kind >= Kind::min_length) return value.is_string();
  return kind < Kind::minimum || value.is_number();
}

bool is_within_limit(const SchemaRule& rule, ValueView value) {
  const int order = document::compare_values(value, rule.keyword.value);
  if (order == 0) return !rule.is_exclusive;
  if (document::is_nan(value) || document::is_nan(rule.keyword.value)) return false;
  return (order > 0) == (rule.kind == Kind::minimum);
}

bool is_multiple(ValueView value, ValueView divisor) {
  return (document::Decimal::from_number(value) % document::Decimal::from_number(divisor))
      .is_zero();
}

bool has_fields(DocumentView document, ValueView names) {
  return std::ranges::none_of(names.as_document(), [&](const Field& name) {
    return WorkBudget::get_remaining().match_steps < 0 ||
           WorkBudget::find_field(document, name.value.as_string()).is_missing();
  });
}

bool has_unique_elements(DocumentView array) {
  absl::flat_hash_set<std::string> keys;
  return std::ranges::all_of(array, [&](const Field& element) {
    return keys.insert(encode_unordered_value(element.value)).second;
  });
}

// Returns the violation of `schema` by a field of the current value.
Result<Violation> check_field(const JsonSchema& schema, const Field& field) {
  ASSIGN_OR_RETURN(Violation violation, find_schema_violation(schema, field.value));
  if (violation) {
    violation->path = violation->path.empty() ? std::string(field.name)
                                              : fmt::format("{}.{}", field.name, violation->path);
  }
  return violation;
}

// For additional_properties and additional_items, which may be `false`.
Result<Violation> check_additional_field(const SchemaRule& rule, const Field& field) {
  if (rule.schemas.empty()) return Violation({std::string(field.name), rule.keyword});
  return check_field(rule.schemas.front(), field);
}

Result<Violation> check_property(const SchemaRule& rule, const Field& field) {
  const bool is_additional = rule.kind == Kind::additional_properties;
  if (is_additional && std::ranges::binary_search(rule.keys, field.name)) return Violation();
  for (std::size_t index = 0; index < rule.patterns.size(); ++index) {
    ASSIGN_OR_RETURN(const bool is_match, rule.patterns[index].matches(field.name));
    if (!is_match) continue;
    if (is_additional) return Violation();
    ASSIGN_OR_RETURN(Violation violation, check_field(rule.schemas[index], field));
    if (violation) return violation;
  }
  return is_additional ? check_additional_field(rule, field) : Violation();
}

Result<Violation> check_element(const SchemaRule& rule, const Field& element, std::int64_t index) {
  if (rule.kind == Kind::items) return check_field(rule.schemas.front(), element);
  if (rule.kind == Kind::additional_items)
    return index < rule.count ? Violation() : check_additional_field(rule, element);
  if (index >= std::ssize(rule.schemas)) return Violation();
  return check_field(rule.schemas[static_cast<std::size_t>(index)], element);
}

// For the rules that visit each field or element of `container`.
Result<Violation> check_children(const SchemaRule& rule, ValueView container) {
  std::int64_t index = 0;
  for (const Field& child : container.as_document()) {
    RETURN_IF_ERROR(WorkBudget::charge_match_steps(1));
    ASSIGN_OR_RETURN(Violation violation, container.is_array() ? check_element(rule, child, index++)
                                                               : check_property(rule, child));
    if (violation) return violation;
  }
  return Violation();
}

// For properties and dependencies, whose schemas apply if the document has their field.
Result<Violation> check_named_fields(const SchemaRule& rule, ValueView document) {
  auto schema = rule.schemas.begin();
  for (const auto& [name, specification] : rule.keyword.value.as_document()) {
    const JsonSchema& field_schema = *schema++;
    const ValueView value = WorkBudget::find_field(document.as_document(), name);
    RETURN_IF_ERROR(WorkBudget::charge_match_steps(1));
    if (value.is_missing()) continue;
    if (specification.is_array() && !has_fields(document.as_document(), specification))
      return Violation({{}, rule.keyword});
    ASSIGN_OR_RETURN(Violation violation, rule.kind == Kind::properties
                                              ? check_field(field_schema, {name, value})
                                              : find_schema_violation(field_schema, document));
    if (violation) return violation;
  }
  return Violation();
}

Result<Violation> check_combination(const SchemaRule& rule, ValueView value) {
  std::size_t satisfied_count = 0;
  for (const JsonSchema& schema : rule.schemas) {
    ASSIGN_OR_RETURN(Violation violation, find_schema_violation(schema, value));
    if (violation && rule.kind == Kind::all_of) return violation;
    if (!violation && rule.kind == Kind::any_of) return violation;
    satisfied_count += violation ? 0 : 1;
  }
  const bool is_satisfied = rule.kind == Kind::all_of ||
                            (rule.kind == Kind::one_of && satisfied_count == 1) ||
                            (rule.kind == Kind::negation && satisfied_count == 0);
  return is_satisfied ? Violation() : Violation({{}, rule.keyword});
}

// For the rules without schemas.
Result<bool> satisfies_rule(const SchemaRule& rule, ValueView value) {
  if (rule.kind == Kind::type) return std::ranges::count(rule.types, value.type()) > 0;
  if (rule.kind == Kind::required) return has_fields(value.as_document(), rule.keyword.value);
  RETURN_IF_ERROR(WorkBudget::charge_match_steps(value.payload().size() / bytes_per_match_step));
  switch (rule.kind) {
    case Kind::enumeration:
      return std::ranges::binary_search(rule.keys, encode_unordered_value(value));
    case Kind::minimum:
    case Kind::maximum:
      return is_within_limit(rule, value);
    case Kind::multiple_of:
      return is_multiple(value, rule.keyword.value);
    case Kind::min_length:
      return std::cmp_greater_equal(count_code_points(value.as_string()), rule.count);
    case Kind::max_length:
      return std::cmp_less_equal(count_code_points(value.as_string()), rule.count);
    case Kind::pattern:
      return rule.patterns.front().matches(value.as_string());
    case Kind::min_properties:
    case Kind::min_items:
      return std::cmp_greater_equal(value.as_document().count_fields(), rule.count);
    case Kind::max_properties:
    case Kind::max_items:
      return std::cmp_less_equal(value.as_document().count_fields(), rule.count);
    default:
      return !rule.keyword.value.as_boolean() || has_unique_elements(value.as_document());
  }
}

Result<Violation> check_rule(const SchemaRule& rule, ValueView value) {
  switch (rule.kind) {
    case Kind::all_of:
    case Kind::any_of:
    case Kind::one_of:
    case Kind::negation:
      return check_combination(rule, value);
    case Kind::properties:
    case Kind::dependencies:
      return check_named_fields(rule, value);
    case Kind::pattern_properties:
    case Kind::additional_properties:
    case Kind::items:
    case Kind::positional_items:
    case Kind::additional_items:
      return check_children(rule, value);
    default: {
      ASSIGN_OR_RETURN(const bool is_satisfied, satisfies_rule(rule, value));
      return is_satisfied ? Violation() : Violation({{}, rule.keyword});
    }
  }
}

void append_unordered_value(ValueView value, std::string& key) {
  if (!value.is_container()) return document::append_key(key, value);
  std::vector<Field> fields;
  std::ranges::copy(value.as_document(), std::back_inserter(fields));
  if (value.is_document()) std::ranges::stable_sort(fields, {}, &Field::name);
  key.push_back(static_cast<char>(document::get_type_rank(value.type())));
  for (const auto& [name, child] : fields) {
    key.append(1, '\1').append(name).append(1, '\0');
    append_unordered_value(child, key);
  }
  key.push_back('\0');
}

}  // namespace

std::string encode_unordered_value(ValueView value) {
  std::string key;
  append_unordered_value(value, key);
  return key;
}

Result<Violation> find_schema_violation(const JsonSchema& schema, ValueView value) {
  RETURN_IF_ERROR(WorkBudget::charge_match_steps(1 + schema.rules.size()));
  for (const SchemaRule& rule : schema.rules) {
    if (!applies_to_type(rule.kind, value)) continue;
    ASSIGN_OR_RETURN(Violation violation, check_rule(rule, value));
    // An exhausted budget ends a search for fields as if one were absent.
    RETURN_IF_ERROR(WorkBudget::charge_match_steps(0));
    if (violation) return violation;
  }
  return Violation();
}

}  // namespace waybill::query
