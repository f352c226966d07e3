#include "document/shard_key_pattern.h"

#include <algorithm>

#include "document/builder.h"
#include "document/decimal.h"
#include "document/json.h"
#include "document/key_encoding.h"
#include "document/key_interval.h"
#include "document/path.h"

namespace waybill::document {
namespace {

constexpr std::size_t max_field_count = 32;

}  // namespace

ShardKeyPattern::ShardKeyPattern() : ShardKeyPattern(std::vector<KeyField>{{"_id", false}}) {}

ShardKeyPattern::ShardKeyPattern(std::vector<KeyField> fields) : fields_(std::move(fields)) {
  Builder builder;
  for (const auto& [path, is_hashed] : fields_) {
    is_hashed ? builder.append_string(path, "hashed") : builder.append_int32(path, 1);
    includes_ranged_id_ = includes_ranged_id_ || (path == "_id" && !is_hashed);
  }
  document_ = builder.finish();
}

Result<ShardKeyPattern> ShardKeyPattern::parse(DocumentView pattern) {
  if (pattern.empty() || pattern.count_fields() > max_field_count) {
    return make_error(ErrorCode::bad_value, "a shard key must have between 1 and {} fields",
                      max_field_count);
  }
  std::vector<KeyField> fields;
  for (const auto& [path, value] : pattern) {
    if (!is_plain_path(path) || std::ranges::count(fields, path, &KeyField::path) != 0) {
      return make_error(ErrorCode::bad_value, "shard key field '{}' is invalid or repeated", path);
    }
    const bool is_hashed = value.is_string() && value.as_string() == "hashed";
    const bool is_valid = is_hashed ? std::ranges::none_of(fields, &KeyField::is_hashed)
                                    : value.to_exact_int64() == 1;
    if (!is_valid) {
      return make_error(ErrorCode::bad_value,
                        "Shard key {} can contain at most one 'hashed' field, and/or multiple "
                        "numerical fields set to a value of 1. Failed to parse field {}",
                        to_json(pattern), path);
    }
    fields.push_back({std::string(path), is_hashed});
  }
  return ShardKeyPattern(std::move(fields));
}

Result<ValueView> ShardKeyPattern::extract_value(DocumentView document,
                                                 std::size_t field_index) const {
  const std::string& path = fields_[field_index].path;
  ValueView value = document.as_value();
  for (std::optional<std::string_view> remaining = path; remaining;) {
    if (!value.is_document()) return null_value;
    const auto [head, tail] = split_path(*remaining);
    value = value.as_document().get(head);
    if (value.is_array()) {
      return make_error(ErrorCode::shard_key_not_found,
                        "Shard key cannot contain array values or array descendants: field '{}'",
                        path);
    }
    remaining = tail;
  }
  // {field: null} matches undefined too, so both must have one key.
  return value.is_nullish() ? null_value : value;
}

void ShardKeyPattern::append_field_key(std::string& key, std::size_t field_index,
                                       ValueView value) const {
  if (fields_[field_index].is_hashed) {
    append_key(key, Value::make_int64(hash_value(value)));
  } else {
    append_key(key, value);
  }
}

Result<std::string> ShardKeyPattern::extract_shard_key(DocumentView document) const {
  std::string key;
  for (std::size_t index = 0; index < fields_.size(); ++index) {
    ASSIGN_OR_RETURN(const ValueView value, extract_value(document, index));
    append_field_key(key, index, value);
  }
  return key;
}

Result<std::string> ShardKeyPattern::extract_document_key(DocumentView document) const {
  const ValueView id = document.get("_id");
  if (id.is_missing()) return make_error(ErrorCode::invalid_id_field, "document has no _id");
  ASSIGN_OR_RETURN(std::string key, extract_shard_key(document));
  if (!includes_ranged_id_) append_key(key, id);
  if (key.size() > max_key_bytes) {
    return make_error(ErrorCode::bad_value,
                      "the shard key and _id take {} bytes, which exceeds the limit of {}",
                      key.size(), max_key_bytes);
  }
  return key;
}

std::string_view ShardKeyPattern::get_shard_key(std::string_view document_key) const {
  if (includes_ranged_id_) return document_key;
  std::string_view remaining = document_key;
  for (std::size_t index = 0; index < fields_.size(); ++index) {
    if (!consume_key(remaining).ok()) return document_key;
  }
  return document_key.substr(0, document_key.size() - remaining.size());
}

Result<std::string> ShardKeyPattern::encode_bound(DocumentView bound) const {
  std::string key;
  bool is_min = true;
  bool is_max = true;
  const bool has_field_count = bound.count_fields() == fields_.size();
  for (const auto& [path, is_hashed] : fields_) {
    const ValueView value = bound.get(path);
    const bool is_extreme = value.type() == BsonType::min_key || value.type() == BsonType::max_key;
    if (!has_field_count || value.is_missing() || value.is_array() ||
        value.type() == BsonType::regex || (is_hashed && !is_extreme && !value.to_exact_int64())) {
      return make_error(ErrorCode::bad_value, "{} is not a valid bound for the shard key {}",
                        to_json(bound), to_json(get_document()));
    }
    is_min = is_min && value.type() == BsonType::min_key;
    is_max = is_max && value.type() == BsonType::max_key;
    append_key(key, value);
  }
  if (is_min || is_max) key = is_min ? key_space_min : key_space_max;
  if (key.size() <= max_key_bytes) return key;
  return make_error(ErrorCode::bad_value, "bound exceeds the limit of {} bytes", max_key_bytes);
}

Result<std::string> ShardKeyPattern::decode_bound(std::string_view bound) const {
  Builder builder;
  for (const auto& [path, is_hashed] : fields_) {
    if (bound == key_space_min || bound == key_space_max) {
      builder.append_value(path, bound == key_space_min ? min_key_value : max_key_value);
      continue;
    }
    ASSIGN_OR_RETURN(Value value, consume_key(bound));
    if (is_hashed && value.view().is_number()) value = Value::make_int64(value.view().to_int64());
    builder.append_value(path, value);
  }
  return builder.finish();
}

bool ShardKeyPattern::is_expressible_bound(std::string_view shard_key) const {
  const Result<std::string> document = decode_bound(shard_key);
  if (!document.ok()) return false;
  const Result<std::string> bound = encode_bound(DocumentView(*document));
  return bound.ok() && *bound == shard_key;
}

std::vector<std::string> ShardKeyPattern::get_even_hash_bounds(std::size_t range_count) const {
  std::vector<std::string> bounds;
  for (std::size_t index = 1; index < range_count; ++index) {
    const auto offset = static_cast<std::uint64_t>((Uint128{index} << 64) / range_count);
    const auto hash = static_cast<std::int64_t>(offset ^ (std::uint64_t{1} << 63));
    std::string& bound = bounds.emplace_back(encode_key(Value::make_int64(hash)));
    for (std::size_t field = 1; field < fields_.size(); ++field) append_key(bound, min_key_value);
  }
  return bounds;
}

}  // namespace waybill::document
