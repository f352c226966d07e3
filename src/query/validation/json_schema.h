#pragma once

// MongoDB's dialect of JSON Schema draft 4, over BSON values.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "query/query_context.h"
#include "query/regex.h"

namespace waybill::query {

struct SchemaRule;

// It points into the BSON that it was parsed from.
struct JsonSchema {
  std::vector<SchemaRule> rules;
};

// One keyword of a schema.
struct SchemaRule {
  enum class Kind : std::uint8_t {
    type,
    enumeration,
    all_of,
    any_of,
    one_of,
    negation,
    // Of numbers.
    minimum,
    maximum,
    multiple_of,
    // Of strings.
    min_length,
    max_length,
    pattern,
    // Of documents.
    required,
    properties,
    pattern_properties,
    additional_properties,
    dependencies,
    min_properties,
    max_properties,
    // Of arrays.
    items,
    positional_items,
    additional_items,
    min_items,
    max_items,
    unique_items,
  };

  Kind kind;
  Field keyword;
  // Of minimum and maximum.
  bool is_exclusive = false;
  // The limit of a length or a count, or the number of positional items before the additional.
  std::int64_t count = 0;
  std::vector<BsonType> types;
  // enumeration: sorted results of encode_unordered_value. additional_properties: sorted names.
  std::vector<std::string> keys;
  std::vector<Regex> patterns;
  // Those of the keyword's elements or fields, in their order; none for `false` and for the name
  // lists of dependencies, which have an empty schema.
  std::vector<JsonSchema> schemas;
};

Result<JsonSchema> parse_json_schema(ValueView specification);

// Returns bytes that are equal for equal values, whatever the order of their documents' fields.
std::string encode_unordered_value(ValueView value);

struct SchemaViolation {
  // Of the value, or empty for the document itself.
  std::string path;
  Field keyword;
};

// Returns the first rule that `value` breaks. Requires a live WorkBudget, and fails if that is
// exhausted.
Result<std::optional<SchemaViolation>> find_schema_violation(const JsonSchema& schema,
                                                             ValueView value);

}  // namespace waybill::query
