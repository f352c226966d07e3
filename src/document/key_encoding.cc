#include "document/key_encoding.h"

#include <algorithm>
#include <optional>

#include "document/builder.h"
#include "document/compare.h"
#include "document/number_key.h"
#include "document/rounded_decimals.h"

// An encoding is the value's TypeRank followed by a payload:
//   string, code        the bytes, with 00 as 01 01 and 01 as 01 02; then 00
//   document            per field: rank, name as a string, payload; then 00
//   array               per element: rank, payload; then 00
//   number              see number_key.h
//   date, timestamp     8 big-endian bytes, the date's sign bit inverted
//   binary, dbPointer   big-endian size, then the BSON payload
//   code with scope     a string payload, then a document payload
//   others              the BSON payload

namespace waybill::document {
namespace {

constexpr char terminator = '\0';
constexpr char escape_byte = '\1';
constexpr std::uint64_t sign_bit = std::uint64_t{1} << 63;

void append_text(std::string& key, std::string_view text) {
  append_escaped_text(key, text);
  key.push_back(terminator);
}

void append_payload(std::string& key, ValueView value, Collation collation);

void append_container(std::string& key, DocumentView container, bool has_names,
                      Collation collation) {
  for (const auto& [name, value] : container) {
    key.push_back(static_cast<char>(get_type_rank(value.type())));
    if (has_names) append_text(key, name);
    append_payload(key, value, collation);
  }
  key.push_back(terminator);
}

void append_payload(std::string& key, ValueView value, Collation collation) {
  switch (get_type_rank(value.type())) {
    case TypeRank::number:
      return append_number_key(key, value);
    case TypeRank::string:
      if (!collation.is_simple())
        return append_text(key, collation.make_sort_key(value.as_string()));
      [[fallthrough]];
    case TypeRank::code:
      return append_text(key, value.as_string());
    case TypeRank::document:
    case TypeRank::array:
      return append_container(key, value.as_document(), value.is_document(), collation);
    case TypeRank::date:
      return append_big_endian(key, value.as_timestamp() ^ sign_bit);
    case TypeRank::timestamp:
      return append_big_endian(key, value.as_timestamp());
    case TypeRank::code_with_scope:
      append_text(key, split_code_with_scope(value).code);
      return append_container(key, split_code_with_scope(value).scope, true, {});
    case TypeRank::binary:
    case TypeRank::db_pointer:
      append_big_endian(key, static_cast<std::uint32_t>(value.payload().size()));
      [[fallthrough]];
    default:
      key.append(value.payload());
  }
}

// Consumes encodings from the start of a key. After malformed input, has_failed() is true and the
// returned values are meaningless.
class KeyDecoder {
 public:
  explicit KeyDecoder(std::string_view& key) : key_(key) {}

  bool has_failed() const { return has_failed_; }

  Value consume_value() { return consume_payload(consume_rank(), 0); }

 private:
  std::string consume_bytes(std::size_t count) {
    has_failed_ = has_failed_ || key_.size() < count;
    if (has_failed_) return std::string(sizeof(std::uint64_t), terminator);
    std::string bytes(key_.substr(0, count));
    key_.remove_prefix(count);
    return bytes;
  }

  template <typename T>
  T consume_integer() {
    return load_big_endian<T>(consume_bytes(sizeof(T)).data());
  }

  TypeRank consume_rank() { return TypeRank{consume_integer<std::uint8_t>()}; }

  // Includes the terminator.
  std::string consume_c_string() {
    return consume_bytes(std::min(key_.find(terminator), key_.size()) + 1);
  }

  std::string consume_text() {
    const std::string escaped = consume_c_string();
    std::string text;
    for (std::size_t index = 0; index + 1 < escaped.size(); ++index) {
      text.push_back(escaped[index] == escape_byte ? static_cast<char>(escaped[++index] - 1)
                                                   : escaped[index]);
    }
    return text;
  }

  Value consume_container(BsonType type, int depth) {
    Builder builder(std::string(), type);
    has_failed_ = has_failed_ || depth > max_bson_depth;
    for (TypeRank rank = consume_rank(); rank != TypeRank{} && !has_failed_;
         rank = consume_rank()) {
      const std::string name = type == BsonType::document ? consume_text() : std::string();
      builder.append_value(name, consume_payload(rank, depth + 1));
    }
    return {type, builder.finish()};
  }

  Value consume_code_with_scope(int depth) {
    std::string parts = Value::make_string(consume_text()).release_payload();
    parts += consume_container(BsonType::document, depth).release_payload();
    std::string payload;
    append_little_endian(payload, static_cast<std::uint32_t>(parts.size() + 4));
    return {BsonType::code_with_scope, payload + parts};
  }

  Value consume_number() {
    std::optional<Value> number = consume_number_key(key_);
    has_failed_ = has_failed_ || !number;
    return std::move(number).value_or(Value());
  }

  Value consume_payload(TypeRank rank, int depth) {
    switch (rank) {
      case TypeRank::min_key:
        return Value(min_key_value);
      case TypeRank::undefined:
        return Value(undefined_value);
      case TypeRank::null:
        return Value(null_value);
      case TypeRank::max_key:
        return Value(max_key_value);
      case TypeRank::number:
        return consume_number();
      case TypeRank::string:
        return Value::make_string(consume_text());
      case TypeRank::code:
        return {BsonType::code, Value::make_string(consume_text()).release_payload()};
      case TypeRank::document:
        return consume_container(BsonType::document, depth);
      case TypeRank::array:
        return consume_container(BsonType::array, depth);
      case TypeRank::binary:
        return {BsonType::binary, consume_bytes(consume_integer<std::uint32_t>())};
      case TypeRank::db_pointer:
        return {BsonType::db_pointer, consume_bytes(consume_integer<std::uint32_t>())};
      case TypeRank::object_id:
        return {BsonType::object_id, consume_bytes(sizeof(ObjectId))};
      case TypeRank::boolean:
        return {BsonType::boolean, consume_bytes(1)};
      case TypeRank::date:
        return Value::make_date(
            static_cast<std::int64_t>(consume_integer<std::uint64_t>() ^ sign_bit));
      case TypeRank::timestamp:
        return Value::make_timestamp(consume_integer<std::uint64_t>());
      case TypeRank::regex: {
        const std::string pattern = consume_c_string();
        return {BsonType::regex, pattern + consume_c_string()};
      }
      case TypeRank::code_with_scope:
        return consume_code_with_scope(depth);
    }
    has_failed_ = true;
    return {};
  }

  std::string_view& key_;
  bool has_failed_ = false;
};

}  // namespace

void append_escaped_text(std::string& key, std::string_view text) {
  const auto needs_escape = [](char byte) {
    return static_cast<std::uint8_t>(byte) <= escape_byte;
  };
  for (const auto* position = text.begin();;) {
    const auto* special = std::find_if(position, text.end(), needs_escape);
    key.append(position, static_cast<std::size_t>(special - position));
    if (special == text.end()) return;
    key.push_back(escape_byte);
    key.push_back(static_cast<char>(*special + 1));
    position = special + 1;
  }
}

void append_key(std::string& key, ValueView value, Direction direction, Collation collation) {
  const std::size_t start = key.size();
  key.push_back(static_cast<char>(get_type_rank(value.type())));
  append_payload(key, value, collation);
  if (direction == Direction::ascending) return;
  for (std::size_t index = start; index < key.size(); ++index) {
    key[index] = static_cast<char>(~key[index]);
  }
}

std::string encode_key(ValueView value, Collation collation) {
  std::string key;
  append_key(key, value, Direction::ascending, collation);
  return key;
}

std::int64_t hash_encoded_value(std::string_view key) {
  // A rounded decimal keeps the hash of its double, which has placed stored documents on shards.
  const auto rank = static_cast<TypeRank>(key.front());
  if (key.size() > min_decimal_key_bytes &&
      (rank == TypeRank::number || rank == TypeRank::document || rank == TypeRank::array)) {
    std::string_view rest = key;
    const Result<Value> value = consume_key(rest);
    const std::string wrapped =
        Builder().append_value("", value.ok() ? value->view() : null_value).finish();
    if (const std::optional<std::string> replaced =
            replace_rounded_decimals(DocumentView(wrapped))) {
      return static_cast<std::int64_t>(
          compute_checksum(encode_key(DocumentView(*replaced).get(""))));
    }
  }
  return static_cast<std::int64_t>(compute_checksum(key));
}

Result<Value> consume_key(std::string_view& key) {
  KeyDecoder decoder(key);
  Value value = decoder.consume_value();
  if (decoder.has_failed()) return make_error(ErrorCode::bad_value, "malformed encoded key");
  return value;
}

}  // namespace waybill::document
