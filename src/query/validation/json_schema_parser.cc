#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "document/compare.h"
#include "query/name_table.h"
#include "query/validation/json_schema.h"

namespace waybill::query {
namespace {

using Kind = SchemaRule::Kind;

constexpr auto keyword_kinds = make_name_table<Kind>({
    {"type", Kind::type},
    {"bsonType", Kind::type},
    {"enum", Kind::enumeration},
    {"allOf", Kind::all_of},
    {"anyOf", Kind::any_of},
    {"oneOf", Kind::one_of},
    {"not", Kind::negation},
    {"minimum", Kind::minimum},
    {"maximum", Kind::maximum},
    {"multipleOf", Kind::multiple_of},
    {"minLength", Kind::min_length},
    {"maxLength", Kind::max_length},
    {"pattern", Kind::pattern},
    {"required", Kind::required},
    {"properties", Kind::properties},
    {"patternProperties", Kind::pattern_properties},
    {"additionalProperties", Kind::additional_properties},
    {"dependencies", Kind::dependencies},
    {"minProperties", Kind::min_properties},
    {"maxProperties", Kind::max_properties},
    {"items", Kind::items},
    {"additionalItems", Kind::additional_items},
    {"minItems", Kind::min_items},
    {"maxItems", Kind::max_items},
    {"uniqueItems", Kind::unique_items},
});

constexpr auto json_types = make_name_table<BsonType>({{"object", BsonType::document},
                                                       {"array", BsonType::array},
                                                       {"boolean", BsonType::boolean},
                                                       {"string", BsonType::string},
                                                       {"null", BsonType::null}});

Error make_keyword_error(ErrorCode code, const Field& keyword, std::string_view requirement) {
  return make_error(code, "$jsonSchema keyword '{}' must {}", keyword.name, requirement);
}

Status require_type(const Field& keyword, bool has_type, std::string_view description) {
  if (has_type) return {};
  return make_keyword_error(ErrorCode::type_mismatch, keyword, fmt::format("be {}", description));
}

Status require_value(const Field& keyword, bool is_valid, std::string_view requirement) {
  return is_valid ? Status() : make_keyword_error(ErrorCode::failed_to_parse, keyword, requirement);
}

// `names` is the keyword's value, or a part of it.
Status check_names(const Field& keyword, ValueView names) {
  RETURN_IF_ERROR(require_type(keyword, names.is_array(), "an array"));
  absl::flat_hash_set<std::string_view> known_names;
  for (const auto& [index, name] : names.as_document()) {
    RETURN_IF_ERROR(require_type(keyword, name.is_string(), "an array of strings"));
    RETURN_IF_ERROR(
        require_value(keyword, known_names.insert(name.as_string()).second, "not repeat a name"));
  }
  return require_value(keyword, !known_names.empty(), "not be empty");
}

Status add_type(std::string_view name, SchemaRule& rule) {
  if (name == "number") {
    rule.types.insert(rule.types.end(),
                      {BsonType::int32, BsonType::int64, BsonType::float64, BsonType::decimal128});
    return {};
  }
  RETURN_IF_ERROR(require_value(rule.keyword, name != "integer",
                                "not be 'integer'; use the bsonType 'int' or 'long'"));
  std::optional<BsonType> type = document::parse_type_name(name);
  if (rule.keyword.name == "type") {
    const BsonType* const json_type = find_by_name(json_types, name);
    type = json_type != nullptr ? std::optional(*json_type) : std::nullopt;
  }
  if (type.value_or(BsonType::missing) == BsonType::missing)
    return make_keyword_error(ErrorCode::bad_value, rule.keyword, fmt::format("not be '{}'", name));
  rule.types.push_back(*type);
  return {};
}

Status parse_types(SchemaRule& rule) {
  const ValueView value = rule.keyword.value;
  if (value.is_string()) return add_type(value.as_string(), rule);
  RETURN_IF_ERROR(check_names(rule.keyword, value));
  for (const Field& name : value.as_document())
    RETURN_IF_ERROR(add_type(name.value.as_string(), rule));
  return {};
}

Status parse_enumeration(SchemaRule& rule) {
  RETURN_IF_ERROR(require_type(rule.keyword, rule.keyword.value.is_array(), "an array"));
  for (const Field& element : rule.keyword.value.as_document())
    rule.keys.push_back(encode_unordered_value(element.value));
  std::ranges::sort(rule.keys);
  return require_value(
      rule.keyword, !rule.keys.empty() && std::ranges::adjacent_find(rule.keys) == rule.keys.end(),
      "have one or more distinct values");
}

Status add_schema(ValueView specification, SchemaRule& rule) {
  RETURN_IF_ERROR(require_type(rule.keyword, specification.is_document(), "made of objects"));
  ASSIGN_OR_RETURN(rule.schemas.emplace_back(), parse_json_schema(specification));
  return {};
}

Status add_schemas(SchemaRule& rule, BsonType container_type) {
  RETURN_IF_ERROR(require_type(rule.keyword, rule.keyword.value.type() == container_type,
                               container_type == BsonType::array ? "an array" : "an object"));
  for (const Field& field : rule.keyword.value.as_document())
    RETURN_IF_ERROR(add_schema(field.value, rule));
  return {};
}

Status add_pattern(std::string_view pattern, SchemaRule& rule) {
  ASSIGN_OR_RETURN(Regex regex, Regex::compile_retained(pattern, ""));
  rule.patterns.push_back(std::move(regex));
  return {};
}

Status add_name_patterns(ValueView pattern_properties, SchemaRule& rule) {
  if (!pattern_properties.is_document()) return {};
  for (const Field& field : pattern_properties.as_document())
    RETURN_IF_ERROR(add_pattern(field.name, rule));
  return {};
}

// `true` is the empty schema.
Status parse_additional(SchemaRule& rule) {
  const ValueView value = rule.keyword.value;
  RETURN_IF_ERROR(require_type(rule.keyword, value.is_boolean() || value.is_document(),
                               "a boolean or an object"));
  if (value.is_document()) return add_schema(value, rule);
  if (value.as_boolean()) rule.schemas.emplace_back();
  return {};
}

Status parse_additional_properties(DocumentView siblings, SchemaRule& rule) {
  if (const ValueView properties = siblings.get("properties"); properties.is_document()) {
    for (const Field& property : properties.as_document()) rule.keys.emplace_back(property.name);
    std::ranges::sort(rule.keys);
  }
  RETURN_IF_ERROR(add_name_patterns(siblings.get("patternProperties"), rule));
  return parse_additional(rule);
}

Status parse_dependencies(SchemaRule& rule) {
  RETURN_IF_ERROR(require_type(rule.keyword, rule.keyword.value.is_document(), "an object"));
  for (const auto& [name, dependency] : rule.keyword.value.as_document()) {
    if (dependency.is_array()) RETURN_IF_ERROR(check_names(rule.keyword, dependency));
    RETURN_IF_ERROR(
        add_schema(dependency.is_array() ? DocumentView().as_value() : dependency, rule));
  }
  return {};
}

Status parse_number_rule(DocumentView siblings, SchemaRule& rule) {
  const ValueView value = rule.keyword.value;
  RETURN_IF_ERROR(require_type(rule.keyword, value.is_number(), "a number"));
  if (rule.kind == Kind::multiple_of) {
    return require_value(rule.keyword, document::compare_values(value, Value::make_int32(0)) > 0,
                         "be positive");
  }
  rule.is_exclusive =
      siblings.get(rule.kind == Kind::minimum ? "exclusiveMinimum" : "exclusiveMaximum")
          .is_truthy();
  return {};
}

Status parse_rule(DocumentView siblings, SchemaRule& rule) {
  const Field& keyword = rule.keyword;
  switch (rule.kind) {
    case Kind::type:
      return parse_types(rule);
    case Kind::enumeration:
      return parse_enumeration(rule);
    case Kind::all_of:
    case Kind::any_of:
    case Kind::one_of:
      RETURN_IF_ERROR(add_schemas(rule, BsonType::array));
      if (!rule.schemas.empty()) return {};
      return make_keyword_error(ErrorCode::bad_value, keyword, "not be empty");
    case Kind::negation:
      return add_schema(keyword.value, rule);
    case Kind::minimum:
    case Kind::maximum:
    case Kind::multiple_of:
      return parse_number_rule(siblings, rule);
    case Kind::pattern:
      RETURN_IF_ERROR(require_type(keyword, keyword.value.is_string(), "a string"));
      return add_pattern(keyword.value.as_string(), rule);
    case Kind::required:
      return check_names(keyword, keyword.value);
    case Kind::pattern_properties:
      RETURN_IF_ERROR(add_name_patterns(keyword.value, rule));
      [[fallthrough]];
    case Kind::properties:
      return add_schemas(rule, BsonType::document);
    case Kind::additional_properties:
      return parse_additional_properties(siblings, rule);
    case Kind::dependencies:
      return parse_dependencies(rule);
    case Kind::items:
    case Kind::positional_items:
      if (!keyword.value.is_array()) return add_schema(keyword.value, rule);
      rule.kind = Kind::positional_items;
      return add_schemas(rule, BsonType::array);
    case Kind::additional_items: {
      const ValueView items = siblings.get("items");
      rule.count = items.is_array() ? static_cast<std::int64_t>(items.as_document().count_fields())
                                    : INT64_MAX;
      return parse_additional(rule);
    }
    case Kind::unique_items:
      return require_type(keyword, keyword.value.is_boolean(), "a boolean");
    default:
      rule.count = keyword.value.to_exact_int64().value_or(-1);
      return require_value(keyword, rule.count >= 0, "be a non-negative integer");
  }
}

// Checks a keyword that has no rule of its own.
Status check_annotation(const Field& keyword, DocumentView siblings) {
  const auto& [name, value] = keyword;
  if (name == "title" || name == "description")
    return require_type(keyword, value.is_string(), "a string");
  if (name != "exclusiveMinimum" && name != "exclusiveMaximum") {
    return make_error(ErrorCode::failed_to_parse, "unknown or unsupported $jsonSchema keyword: {}",
                      name);
  }
  const std::string_view limit = name == "exclusiveMinimum" ? "minimum" : "maximum";
  RETURN_IF_ERROR(require_value(keyword, !siblings.get(limit).is_missing(),
                                fmt::format("accompany '{}'", limit)));
  return require_type(keyword, value.is_boolean(), "a boolean");
}

}  // namespace

Result<JsonSchema> parse_json_schema(ValueView specification) {
  if (!specification.is_document())
    return make_error(ErrorCode::type_mismatch, "$jsonSchema must be an object");
  const DocumentView keywords = specification.as_document();
  JsonSchema schema;
  for (const Field& keyword : keywords) {
    RETURN_IF_ERROR(require_value(
        keyword, keywords.get(keyword.name).payload().data() == keyword.value.payload().data(),
        "occur once"));
    RETURN_IF_ERROR(require_value(keyword,
                                  keyword.name != "type" || keywords.get("bsonType").is_missing(),
                                  "not accompany 'bsonType'"));
    const Kind* const kind = find_by_name(keyword_kinds, keyword.name);
    RETURN_IF_ERROR(kind == nullptr
                        ? check_annotation(keyword, keywords)
                        : parse_rule(keywords, schema.rules.emplace_back(*kind, keyword)));
  }
  return schema;
}

}  // namespace waybill::query
