#pragma once

// Non-owning views of BSON bytes. They do no bounds checks: bytes from outside the process must
// pass validate_document first. An owned document is a std::string.

#include <array>
#include <cstdint>
#include <cstring>
#include <iterator>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace waybill::document {

inline constexpr std::size_t max_document_bytes = 16 * mebibyte;
// Nesting limits: of a stored document, and of any BSON that is accepted, such as a command.
inline constexpr int max_stored_depth = 180;
inline constexpr int max_bson_depth = 200;

enum class BsonType : std::uint8_t {
  missing = 0x00,
  float64 = 0x01,
  string = 0x02,
  document = 0x03,
  array = 0x04,
  binary = 0x05,
  undefined = 0x06,
  object_id = 0x07,
  boolean = 0x08,
  date = 0x09,
  null = 0x0A,
  regex = 0x0B,
  db_pointer = 0x0C,
  code = 0x0D,
  symbol = 0x0E,
  code_with_scope = 0x0F,
  int32 = 0x10,
  timestamp = 0x11,
  int64 = 0x12,
  decimal128 = 0x13,
  max_key = 0x7F,
  min_key = 0xFF,
};

// Returns MongoDB's name of a type ("double", "objectId"), and the type of such a name.
std::string_view get_type_name(BsonType type);
std::optional<BsonType> parse_type_name(std::string_view name);

using ObjectId = std::array<char, 12>;
inline constexpr std::uint8_t uuid_binary_subtype = 4;

class DocumentView;

// A type and the bytes of its payload. The default value is "missing": an absent field.
class ValueView {
 public:
  constexpr ValueView() = default;
  constexpr explicit ValueView(BsonType type, std::string_view payload = {})
      : payload_(payload), type_(type) {}

  BsonType type() const { return type_; }
  std::string_view payload() const { return payload_; }

  bool is_missing() const { return type_ == BsonType::missing; }
  bool is_null() const { return type_ == BsonType::null; }
  // True for missing, null and undefined.
  bool is_nullish() const { return is_missing() || is_null() || type_ == BsonType::undefined; }
  bool is_string() const { return type_ == BsonType::string; }
  bool is_boolean() const { return type_ == BsonType::boolean; }
  bool is_document() const { return type_ == BsonType::document; }
  bool is_array() const { return type_ == BsonType::array; }
  bool is_container() const { return is_document() || is_array(); }
  bool is_integer() const { return type_ == BsonType::int32 || type_ == BsonType::int64; }
  bool is_number() const {
    return is_integer() || type_ == BsonType::float64 || type_ == BsonType::decimal128;
  }

  // Each as_ accessor requires its type.
  std::int32_t as_int32() const { return load_little_endian<std::int32_t>(payload_.data()); }
  std::int64_t as_int64() const { return load_little_endian<std::int64_t>(payload_.data()); }
  double as_double() const { return load_little_endian<double>(payload_.data()); }
  bool as_boolean() const { return payload_[0] != 0; }
  // Milliseconds since the Unix epoch.
  std::int64_t as_date() const { return as_int64(); }
  // Seconds in the high 32 bits, the increment in the low 32 bits.
  std::uint64_t as_timestamp() const { return load_little_endian<std::uint64_t>(payload_.data()); }
  // Also for the types symbol and code.
  std::string_view as_string() const { return {payload_.data() + 4, payload_.size() - 5}; }
  // Also for an array, whose field names are its indexes.
  DocumentView as_document() const;
  std::string_view as_binary() const { return payload_.substr(5); }
  std::string_view get_regex_pattern() const { return payload_.data(); }
  std::string_view get_regex_options() const {
    return payload_.data() + get_regex_pattern().size() + 1;
  }

  // These require is_number(). to_int64 truncates and saturates, and converts NaN to 0.
  double to_double() const;
  std::int64_t to_int64() const { return type_ == BsonType::int32 ? as_int32() : truncate(); }
  // Returns the value if it is a number of any type that equals a 64-bit integer.
  std::optional<std::int64_t> to_exact_int64() const;
  // False for missing, null, undefined, false and zero.
  bool is_truthy() const;

  // True if the types and the bytes are equal. See compare.h for equality of values.
  bool is_identical(ValueView other) const {
    return type_ == other.type_ && payload_ == other.payload_;
  }

 private:
  std::int64_t truncate() const;

  std::string_view payload_;
  BsonType type_ = BsonType::missing;
};

inline constexpr ValueView null_value{BsonType::null};
inline constexpr ValueView undefined_value{BsonType::undefined};
inline constexpr ValueView min_key_value{BsonType::min_key};
inline constexpr ValueView max_key_value{BsonType::max_key};

// One element of a document. Iterate with `for (const auto& [name, value] : document)`.
struct Field {
  std::string_view name;
  ValueView value;

  // Returns the encoded element: type byte, name and payload. Only for fields of a DocumentView.
  std::string_view get_bytes() const {
    return {name.data() - 1, name.size() + 2 + value.payload().size()};
  }
};

// Returns the size of the valid payload of type `type` that starts at `payload`.
inline std::size_t get_payload_size(BsonType type, const char* payload) {
  switch (type) {
    case BsonType::string:
    case BsonType::code:
    case BsonType::symbol:
      return 4 + std::size_t{load_little_endian<std::uint32_t>(payload)};
    case BsonType::document:
    case BsonType::array:
    case BsonType::code_with_scope:
      return load_little_endian<std::uint32_t>(payload);
    case BsonType::int32:
      return 4;
    case BsonType::float64:
    case BsonType::date:
    case BsonType::timestamp:
    case BsonType::int64:
      return 8;
    case BsonType::boolean:
      return 1;
    case BsonType::object_id:
      return 12;
    case BsonType::decimal128:
      return 16;
    case BsonType::binary:
      return 5 + std::size_t{load_little_endian<std::uint32_t>(payload)};
    case BsonType::db_pointer:
      return 16 + std::size_t{load_little_endian<std::uint32_t>(payload)};
    case BsonType::regex: {
      const std::size_t pattern_size = std::strlen(payload) + 1;
      return pattern_size + std::strlen(payload + pattern_size) + 1;
    }
    default:
      return 0;
  }
}

// A valid BSON document or array.
class DocumentView {
 public:
  class Iterator {
   public:
    using value_type = Field;
    using difference_type = std::ptrdiff_t;

    Iterator() = default;
    explicit Iterator(const char* element) { load_field(element); }

    const Field& operator*() const { return field_; }
    const Field* operator->() const { return &field_; }
    Iterator& operator++() {
      load_field(field_.value.payload().data() + field_.value.payload().size());
      return *this;
    }
    void operator++(int) { ++*this; }
    bool operator==(std::default_sentinel_t) const { return field_.value.is_missing(); }

   private:
    void load_field(const char* element) {
      const auto type = static_cast<BsonType>(*element);
      if (type == BsonType::missing) {
        field_ = {};
        return;
      }
      // Names are short, so a loop is faster than a call of strlen.
      const char* name_end = element + 1;
      while (*name_end != 0) ++name_end;
      field_.name = {element + 1, name_end};
      field_.value = ValueView(type, {name_end + 1, get_payload_size(type, name_end + 1)});
    }

    Field field_;
  };

  // The empty document.
  constexpr DocumentView() = default;
  // Zero bytes, such as an unset protobuf field, also mean the empty document.
  explicit DocumentView(std::string_view bytes) {
    if (!bytes.empty()) bytes_ = bytes;
  }

  std::string_view bytes() const { return bytes_; }
  bool empty() const { return bytes_.size() == 5; }
  Iterator begin() const { return Iterator(bytes_.data() + 4); }
  std::default_sentinel_t end() const { return {}; }

  // Returns the value of the first field called `name`, or a missing value.
  ValueView get(std::string_view name) const {
    std::size_t search_cost = 0;
    return get(name, search_cost);
  }
  // Also adds to `search_cost`, for each field that it reads, 8 plus the size of its name.
  ValueView get(std::string_view name, std::size_t& search_cost) const {
    // One pass over each name compares it and finds its end.
    for (const char* element = bytes_.data() + 4; *element != 0;) {
      const auto type = static_cast<BsonType>(*element++);
      std::size_t size = 0;
      while (size < name.size() && element[size] == name[size] && element[size] != 0) ++size;
      const bool is_match = size == name.size() && element[size] == 0;
      while (element[size] != 0) ++size;
      search_cost += 8 + size;
      const char* payload = element + size + 1;
      const std::size_t payload_size = get_payload_size(type, payload);
      if (is_match) return ValueView(type, {payload, payload_size});
      element = payload + payload_size;
    }
    return {};
  }
  // Follows a dotted path. In an array, a component matches only an index.
  ValueView get_path(std::string_view path) const;
  // Returns the first field; its value is missing if the document is empty.
  Field get_first_field() const { return *begin(); }
  std::size_t count_fields() const;
  // Returns the encoded elements, without the length prefix and the terminator.
  std::string_view get_element_bytes() const { return bytes_.substr(4, bytes_.size() - 5); }

  ValueView as_value() const { return ValueView(BsonType::document, bytes_); }
  ValueView as_array_value() const { return ValueView(BsonType::array, bytes_); }

 private:
  std::string_view bytes_{"\x05\0\0\0\0", 5};
};

inline DocumentView ValueView::as_document() const { return DocumentView(payload_); }

struct CodeWithScope {
  std::string_view code;
  DocumentView scope;
};

// Requires the type code_with_scope.
inline CodeWithScope split_code_with_scope(ValueView value) {
  const std::string_view parts = value.payload().substr(4);
  const std::size_t code_size = get_payload_size(BsonType::string, parts.data());
  return {parts.substr(4, code_size - 5), DocumentView(parts.substr(code_size))};
}

}  // namespace waybill::document
