#include "document/json.h"

#include <bson/bson.h>

#include <algorithm>
#include <memory>

#include "document/builder.h"

namespace waybill::document {

Result<std::string> parse_json(std::string_view json) {
  // The enclosing document makes libbson treat the top level like any other value.
  const std::string wrapped = fmt::format("{{\"value\": {}}}", json);
  bson_error_t error;
  bson_t bson;
  if (!bson_init_from_json(&bson, wrapped.data(), static_cast<ssize_t>(wrapped.size()), &error)) {
    return make_error(ErrorCode::failed_to_parse, "invalid JSON: {}", error.message);
  }
  const std::string wrapper(reinterpret_cast<const char*>(bson_get_data(&bson)), bson.len);
  bson_destroy(&bson);
  const ValueView value = DocumentView(wrapper).get("value");
  if (value.is_container()) return std::string(value.payload());
  return make_error(ErrorCode::failed_to_parse, "JSON text is neither an object nor an array");
}

std::string make_document(std::string_view json) {
  std::string quoted(json);
  if (quoted.find('"') == std::string::npos) std::ranges::replace(quoted, '\'', '"');
  return parse_json(quoted).value();
}

std::string to_json(DocumentView document) {
  bson_t bson;
  const std::string_view bytes = document.bytes();
  bson_init_static(&bson, reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size());
  const std::unique_ptr<char, decltype(&bson_free)> json(
      bson_as_relaxed_extended_json(&bson, nullptr), bson_free);
  return json ? json.get() : R"({ "" : "<invalid UTF-8>" })";
}

std::string format_value(ValueView value) {
  constexpr std::string_view prefix = R"({ "" : )";
  constexpr std::string_view suffix = " }";
  constexpr std::size_t max_payload_bytes = 512;
  if (value.is_missing()) return "missing";
  if (value.payload().size() > max_payload_bytes) {
    return fmt::format("<{} of {} bytes>", get_type_name(value.type()), value.payload().size());
  }
  std::string json = to_json(DocumentView(Builder().append_value("", value).finish()));
  if (!json.starts_with(prefix)) return json;
  return json.substr(prefix.size(), json.size() - prefix.size() - suffix.size());
}

}  // namespace waybill::document
