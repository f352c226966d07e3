#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "document/bson.h"

namespace waybill::document {

// A BSON value that owns its payload. The default value is missing.
class Value {
 public:
  Value() = default;
  explicit Value(ValueView view) : payload_(view.payload()), type_(view.type()) {}
  Value(BsonType type, std::string payload) : payload_(std::move(payload)), type_(type) {}

  static Value make_null() { return Value(null_value); }
  static Value make_boolean(bool value) { return make_fixed(BsonType::boolean, value); }
  static Value make_int32(std::int32_t value) { return make_fixed(BsonType::int32, value); }
  static Value make_int64(std::int64_t value) { return make_fixed(BsonType::int64, value); }
  // Returns an int32 if `value` fits in one, otherwise an int64.
  static Value make_integer(std::int64_t value) {
    return std::in_range<std::int32_t>(value) ? make_int32(static_cast<std::int32_t>(value))
                                              : make_int64(value);
  }
  static Value make_double(double value) { return make_fixed(BsonType::float64, value); }
  static Value make_date(std::int64_t unix_ms) { return make_fixed(BsonType::date, unix_ms); }
  static Value make_timestamp(std::uint64_t bits) { return make_fixed(BsonType::timestamp, bits); }
  static Value make_object_id(const ObjectId& id) { return make_fixed(BsonType::object_id, id); }
  static Value make_string(std::string_view text);
  static Value make_document(std::string bytes) { return {BsonType::document, std::move(bytes)}; }
  static Value make_array(std::string bytes) { return {BsonType::array, std::move(bytes)}; }

  // The view is valid until this object is changed, moved or destroyed.
  ValueView view() const { return ValueView(type_, payload_); }
  operator ValueView() const { return view(); }
  std::string release_payload() && { return std::move(payload_); }

 private:
  template <typename T>
  static Value make_fixed(BsonType type, T value) {
    return {type, std::string(reinterpret_cast<const char*>(&value), sizeof(T))};
  }

  std::string payload_;
  BsonType type_ = BsonType::missing;
};

// Returns an ObjectId made of a time and 8 unique bytes, such as a random base plus a counter.
ObjectId make_object_id(std::uint32_t unix_seconds, std::uint64_t unique_bits);

}  // namespace waybill::document
