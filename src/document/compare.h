#pragma once

#include <cstdint>

#include "document/bson.h"
#include "document/collation.h"

namespace waybill::document {

// MongoDB's order of types. Values of one rank are comparable: all numbers; strings and symbols;
// missing and undefined. The enumerators are the first bytes of encoded keys, so they are stored.
enum class TypeRank : std::uint8_t {
  min_key = 0x08,
  undefined = 0x10,
  null = 0x18,
  number = 0x20,
  string = 0x28,
  document = 0x30,
  array = 0x38,
  binary = 0x40,
  object_id = 0x48,
  boolean = 0x50,
  date = 0x58,
  timestamp = 0x60,
  regex = 0x68,
  db_pointer = 0x70,
  code = 0x78,
  code_with_scope = 0x80,
  max_key = 0xF0,
};

constexpr TypeRank get_type_rank(BsonType type) {
  switch (type) {
    case BsonType::float64:
    case BsonType::int32:
    case BsonType::int64:
    case BsonType::decimal128:
      return TypeRank::number;
    case BsonType::string:
    case BsonType::symbol:
      return TypeRank::string;
    case BsonType::document:
      return TypeRank::document;
    case BsonType::array:
      return TypeRank::array;
    case BsonType::binary:
      return TypeRank::binary;
    case BsonType::object_id:
      return TypeRank::object_id;
    case BsonType::boolean:
      return TypeRank::boolean;
    case BsonType::date:
      return TypeRank::date;
    case BsonType::null:
      return TypeRank::null;
    case BsonType::regex:
      return TypeRank::regex;
    case BsonType::db_pointer:
      return TypeRank::db_pointer;
    case BsonType::code:
      return TypeRank::code;
    case BsonType::code_with_scope:
      return TypeRank::code_with_scope;
    case BsonType::timestamp:
      return TypeRank::timestamp;
    case BsonType::min_key:
      return TypeRank::min_key;
    case BsonType::max_key:
      return TypeRank::max_key;
    default:
      return TypeRank::undefined;
  }
}

// True for a double or a decimal that is NaN.
bool is_nan(ValueView value);

// MongoDB's total order. Returns -1, 0 or 1. NaN equals NaN and is less than every other number.
int compare_values(ValueView left, ValueView right, Collation collation = {});

inline bool are_values_equal(ValueView left, ValueView right, Collation collation = {}) {
  if (left.type() == right.type() &&
      (left.is_integer() || (left.is_string() && collation.is_simple()))) {
    return left.payload() == right.payload();
  }
  return compare_values(left, right, collation) == 0;
}

struct ValueLess {
  bool operator()(ValueView left, ValueView right) const {
    return compare_values(left, right, collation) < 0;
  }

  Collation collation;
};

}  // namespace waybill::document
