#include "document/value.h"

namespace waybill::document {

Value Value::make_string(std::string_view text) {
  std::string payload;
  payload.reserve(text.size() + 5);
  append_little_endian(payload, static_cast<std::uint32_t>(text.size() + 1));
  payload.append(text).push_back('\0');
  return {BsonType::string, std::move(payload)};
}

ObjectId make_object_id(std::uint32_t unix_seconds, std::uint64_t unique_bits) {
  ObjectId id;
  store_little_endian(id.data(), boost::endian::endian_reverse(unix_seconds));
  store_little_endian(id.data() + 4, boost::endian::endian_reverse(unique_bits));
  return id;
}

}  // namespace waybill::document
