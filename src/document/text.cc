#include "document/text.h"

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>

namespace waybill::document {

bool is_valid_utf8(std::string_view text) {
  namespace utf = boost::locale::utf;
  for (auto next = text.begin(); next != text.end();) {
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(next, text.end()))) return false;
  }
  return true;
}

std::string sanitize_text(std::string_view text, std::size_t max_bytes) {
  text = text.substr(0, max_bytes);
  return boost::locale::conv::utf_to_utf<char>(text.data(), text.data() + text.size());
}

bool has_valid_text(ValueView value) {
  const std::string_view payload = value.payload();
  switch (value.type()) {
    case BsonType::string:
    case BsonType::symbol:
    case BsonType::code:
      return is_valid_utf8(value.as_string());
    case BsonType::regex:
      return is_valid_utf8(payload);
    case BsonType::db_pointer:
      return is_valid_utf8(payload.substr(4, payload.size() - 4 - sizeof(ObjectId)));
    case BsonType::code_with_scope: {
      const CodeWithScope parts = split_code_with_scope(value);
      return is_valid_utf8(parts.code) && has_valid_text(parts.scope.as_value());
    }
    case BsonType::document:
    case BsonType::array:
      return std::ranges::all_of(value.as_document(), [](const Field& field) {
        return is_valid_utf8(field.name) && has_valid_text(field.value);
      });
    default:
      return true;
  }
}

}  // namespace waybill::document
