#include "document/validation.h"

#include "document/builder.h"
#include "document/path.h"

namespace waybill::document {
namespace {

// Each skip function returns the end of the well-formed item at `position`, or null if the item is
// malformed or does not end by `limit`.
class StructureValidator {
 public:
  const char* skip_document(const char* position, const char* limit, int depth) {
    if (depth > max_bson_depth) {
      is_too_deep_ = true;
      return nullptr;
    }
    const char* end = skip_sized(position, limit, 0, 5);
    if (end == nullptr || end[-1] != '\0') return nullptr;
    return skip_elements(position + 4, end - 1, depth) == nullptr ? nullptr : end;
  }

  // The elements must end exactly at `limit`. Requires a zero byte at or after it.
  [[gnu::always_inline]] const char* skip_elements(const char* position, const char* limit,
                                                   int depth) {
    while (position != limit) {
      const auto type = static_cast<BsonType>(*position);
      for (++position; *position != '\0';) ++position;
      if (position >= limit) return nullptr;
      position = skip_payload(type, position + 1, limit, depth);
      if (position == nullptr) return nullptr;
    }
    return position;
  }

  bool is_too_deep() const { return is_too_deep_; }

 private:
  static const char* skip_bytes(const char* position, const char* limit, std::ptrdiff_t count) {
    return position != nullptr && limit - position >= count ? position + count : nullptr;
  }

  // Skips an item of `header_size` bytes plus the number of bytes that its first four state.
  static const char* skip_sized(const char* position, const char* limit, std::ptrdiff_t header_size,
                                std::int32_t min_length) {
    if (limit - position < 4) return nullptr;
    const auto length = load_little_endian<std::int32_t>(position);
    return length >= min_length ? skip_bytes(position, limit, header_size + length) : nullptr;
  }

  static const char* skip_string(const char* position, const char* limit) {
    const char* end = skip_sized(position, limit, 4, 1);
    return end != nullptr && end[-1] == '\0' ? end : nullptr;
  }

  static const char* skip_c_string(const char* position, const char* limit) {
    if (position == nullptr) return nullptr;
    const void* zero = std::memchr(position, 0, static_cast<std::size_t>(limit - position));
    return zero == nullptr ? nullptr : static_cast<const char*>(zero) + 1;
  }

  // The obsolete subtype 2 repeats its length inside the data.
  static const char* skip_binary(const char* position, const char* limit) {
    const char* end = skip_sized(position, limit, 5, 0);
    if (end == nullptr || position[4] != 2) return end;
    return skip_sized(position + 5, end, 4, 0) == end ? end : nullptr;
  }

  const char* skip_code_with_scope(const char* position, const char* limit, int depth) {
    const char* end = skip_sized(position, limit, 0, 14);
    const char* scope = end == nullptr ? nullptr : skip_string(position + 4, end);
    return scope != nullptr && skip_document(scope, end, depth + 1) == end ? end : nullptr;
  }

  const char* skip_payload(BsonType type, const char* position, const char* limit, int depth) {
    switch (type) {
      case BsonType::string:
      case BsonType::code:
      case BsonType::symbol:
        return skip_string(position, limit);
      case BsonType::document:
      case BsonType::array:
        return skip_document(position, limit, depth + 1);
      case BsonType::int32:
        return skip_bytes(position, limit, 4);
      case BsonType::float64:
      case BsonType::date:
      case BsonType::timestamp:
      case BsonType::int64:
        return skip_bytes(position, limit, 8);
      case BsonType::boolean:
        return static_cast<std::uint8_t>(*position) <= 1 ? skip_bytes(position, limit, 1) : nullptr;
      case BsonType::object_id:
        return skip_bytes(position, limit, 12);
      case BsonType::decimal128:
        return skip_bytes(position, limit, 16);
      case BsonType::binary:
        return skip_binary(position, limit);
      case BsonType::regex:
        return skip_c_string(skip_c_string(position, limit), limit);
      case BsonType::db_pointer:
        return skip_bytes(skip_string(position, limit), limit, 12);
      case BsonType::code_with_scope:
        return skip_code_with_scope(position, limit, depth);
      case BsonType::undefined:
      case BsonType::null:
      case BsonType::min_key:
      case BsonType::max_key:
        return position;
      default:
        return nullptr;
    }
  }

  bool is_too_deep_ = false;
};

bool exceeds_depth(DocumentView document, int level_count) {
  // Each level takes at least 7 bytes: type, name terminator, length and terminator.
  if (std::cmp_less(document.bytes().size(), 5 + 7 * level_count)) return false;
  if (level_count == 0) return true;
  for (const auto& [name, value] : document) {
    if (value.is_container() && exceeds_depth(value.as_document(), level_count - 1)) return true;
    if (value.type() == BsonType::code_with_scope &&
        exceeds_depth(split_code_with_scope(value).scope, level_count - 1)) {
      return true;
    }
  }
  return false;
}

Status validate_depth(DocumentView document, int max_depth) {
  if (!exceeds_depth(document, max_depth)) return {};
  return make_error(ErrorCode::overflow, "document exceeds the maximum nesting depth of {}",
                    max_depth);
}

// The only $-prefixed names allowed in an `_id` are those of a DBRef: $ref, then $id, then $db.
Status validate_id_field_names(DocumentView document) {
  const bool is_reference = document.get("$ref").is_string() && !document.get("$id").is_missing();
  for (const auto& [name, value] : document) {
    if (name.starts_with('$') && !(is_reference && is_reference_field(name))) {
      return make_error(ErrorCode::dollar_prefixed_field_name,
                        "_id fields may not contain '$'-prefixed fields: {} is not valid for "
                        "storage",
                        name);
    }
    if (value.is_container()) RETURN_IF_ERROR(validate_id_field_names(value.as_document()));
  }
  return {};
}

}  // namespace

Result<DocumentView> parse_document_prefix(std::string_view bytes) {
  StructureValidator validator;
  const char* end = validator.skip_document(bytes.data(), bytes.data() + bytes.size(), 0);
  if (end != nullptr) return DocumentView(std::string_view(bytes.data(), end));
  if (validator.is_too_deep()) {
    return make_error(ErrorCode::overflow, "BSON exceeds the maximum nesting depth of {}",
                      max_bson_depth);
  }
  return make_error(ErrorCode::invalid_bson, "malformed BSON document");
}

Status validate_document(std::string_view bytes) {
  ASSIGN_OR_RETURN(const DocumentView document, parse_document_prefix(bytes));
  if (document.bytes().size() == bytes.size()) return {};
  return make_error(ErrorCode::invalid_bson, "BSON length {} differs from the buffer size {}",
                    document.bytes().size(), bytes.size());
}

bool has_valid_first_elements(std::string_view bytes, std::size_t end_offset) {
  CHECK(end_offset >= 4 && end_offset < bytes.size() && bytes.back() == '\0');
  return StructureValidator().skip_elements(bytes.data() + 4, bytes.data() + end_offset, 0) !=
         nullptr;
}

Status validate_id(ValueView id) {
  if (id.is_array() || id.type() == BsonType::regex || id.type() == BsonType::undefined) {
    return make_error(ErrorCode::invalid_id_field, "The '_id' value cannot be of type {}",
                      get_type_name(id.type()));
  }
  return id.is_document() ? validate_id_field_names(id.as_document()) : Status();
}

Status validate_stored_depth(DocumentView document) {
  return validate_depth(document, max_stored_depth);
}

Status validate_result_depth(DocumentView document) {
  return validate_depth(document, max_bson_depth);
}

Status validate_for_insert(DocumentView document) {
  if (document.bytes().size() > max_document_bytes) {
    return make_error(ErrorCode::bad_value,
                      "object to insert too large. size in bytes: {}, max size: {}",
                      document.bytes().size(), max_document_bytes);
  }
  RETURN_IF_ERROR(validate_stored_depth(document));
  bool has_id = false;
  for (const auto& [name, value] : document) {
    if (name != "_id") continue;
    if (std::exchange(has_id, true)) {
      return make_error(ErrorCode::bad_value, "can't have multiple _id fields in one document");
    }
    RETURN_IF_ERROR(validate_id(value));
  }
  return {};
}

std::string move_id_first(DocumentView document, ValueView default_id) {
  const ValueView id = document.get("_id");
  Builder builder;
  builder.reserve(document.bytes().size() + default_id.payload().size() + 5);
  builder.append_value("_id", id.is_missing() ? default_id : id);
  if (id.is_missing()) return builder.append_fields(document).finish();
  for (const Field& field : document) {
    if (field.name != "_id") builder.append_element_bytes(field.get_bytes());
  }
  return builder.finish();
}

}  // namespace waybill::document
