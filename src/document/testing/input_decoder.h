#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "document/builder.h"
#include "document/value.h"

namespace waybill::document::testing {

// The field names and strings that an InputDecoder chooses from. Neither list may be empty.
struct Vocabulary {
  std::vector<std::string> common_words;
  std::vector<std::string> other_words;
};

// Decodes a fuzzer's input into well-formed BSON. Mutated BSON bytes rarely pass validation, so
// they do not reach the code behind it.
class InputDecoder {
 public:
  InputDecoder(std::string_view input, const Vocabulary& vocabulary)
      : input_(input), vocabulary_(vocabulary) {}

  std::uint8_t consume_byte() { return static_cast<std::uint8_t>(consume_bytes(1)[0]); }

  std::string consume_container(BsonType type, int depth = 0) {
    Builder builder(std::string(), type);
    for (int count = depth > 12 ? 0 : consume_byte() % 6; count > 0; --count) {
      append_new_field(builder, type, depth);
    }
    return builder.finish();
  }

  // Returns `container` with some fields, at any depth, replaced, removed or added. An exhausted
  // input changes nothing.
  std::string mutate_container(DocumentView container, BsonType type) {
    Builder builder(std::string(), type);
    for (const auto& [name, value] : container) {
      const std::uint8_t selector = consume_byte();
      if (selector >= 240) continue;
      if (selector >= 208) {
        builder.append_value(name, consume_value(0));
      } else if (value.is_container()) {
        const BsonType nested_type = value.is_array() ? BsonType::array : BsonType::document;
        builder.append_value(
            name, Value(nested_type, mutate_container(value.as_document(), nested_type)));
      } else {
        builder.append_value(name, value);
      }
      if (selector >= 192 && selector < 208) append_new_field(builder, type, 0);
    }
    return builder.finish();
  }

 private:
  void append_new_field(Builder& builder, BsonType type, int depth) {
    const std::string name = type == BsonType::array ? std::string() : consume_word();
    builder.append_value(name.substr(0, name.find('\0')), consume_value(depth));
  }

  // Pads with zeros at the end of the input.
  std::string consume_bytes(std::size_t count) {
    std::string bytes(input_.substr(0, count));
    input_.remove_prefix(bytes.size());
    bytes.resize(count);
    return bytes;
  }

  std::string consume_word() {
    const std::size_t selector = consume_byte();
    if (selector < 96) return vocabulary_.common_words[selector % vocabulary_.common_words.size()];
    if (selector >= 240) return consume_bytes(selector - 240);
    const std::vector<std::string>& words = vocabulary_.other_words;
    return words[(selector % 2 * 256 + consume_byte()) % words.size()];
  }

  Value consume_value(int depth) {
    constexpr auto fixed_types = std::to_array<BsonType>(
        {BsonType::int32, BsonType::int64, BsonType::float64, BsonType::decimal128, BsonType::date,
         BsonType::timestamp, BsonType::object_id, BsonType::null, BsonType::undefined,
         BsonType::min_key, BsonType::max_key});
    switch (const std::uint8_t selector = consume_byte(); selector % 8) {
      case 0:
        return Value::make_int32(selector / 8 - 3);
      case 1:
      case 2:
        return Value::make_document(consume_container(BsonType::document, depth + 1));
      case 3:
        return Value::make_array(consume_container(BsonType::array, depth + 1));
      case 4:
        return Value::make_string(consume_word());
      case 5:
        // The UUID of a session.
        if (selector >= 224)
          return {BsonType::binary, std::string("\x10\0\0\0\x04", 5) + consume_bytes(16)};
        return Value::make_boolean(selector >= 128);
      case 6: {
        const std::string pattern = consume_word();
        return {BsonType::regex, pattern.substr(0, pattern.find('\0')) + std::string(2, '\0')};
      }
      default: {
        const BsonType type = fixed_types[selector / 8U % fixed_types.size()];
        static constexpr std::array<char, 16> zeros{};
        return {type, consume_bytes(get_payload_size(type, zeros.data()))};
      }
    }
  }

  std::string_view input_;
  const Vocabulary& vocabulary_;
};

}  // namespace waybill::document::testing
