#include "simulation/message_description.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <optional>

#include "document/json.h"
#include "document/validation.h"

namespace waybill::simulation {
namespace {

constexpr std::size_t max_shown_bytes = 32;

enum class WireType : std::uint8_t { varint = 0, fixed64 = 1, length_delimited = 2, fixed32 = 5 };

std::optional<std::string> describe_fields(std::string_view bytes);

std::string describe_bytes(std::string_view bytes) {
  if (std::ranges::all_of(bytes, [](char byte) { return byte >= ' ' && byte <= '~'; })) {
    return quote_json(bytes);
  }
  if (document::validate_document(bytes).ok()) {
    return document::format_value(document::DocumentView(bytes).as_value());
  }
  if (const std::optional<std::string> fields = describe_fields(bytes)) return "{" + *fields + "}";
  return "0x" + to_hex(bytes.substr(0, max_shown_bytes)) +
         (bytes.size() > max_shown_bytes ? "..." : "");
}

std::optional<std::string> describe_value(google::protobuf::io::CodedInputStream& input,
                                          WireType type) {
  std::uint64_t wide = 0;
  std::uint32_t narrow = 0;
  std::string bytes;
  if (type == WireType::varint && input.ReadVarint64(&wide)) return std::to_string(wide);
  if (type == WireType::fixed64 && input.ReadLittleEndian64(&wide))
    return fmt::format("{:#x}", wide);
  if (type == WireType::fixed32 && input.ReadLittleEndian32(&narrow)) return std::to_string(narrow);
  if (type == WireType::length_delimited && input.ReadVarint32(&narrow) &&
      input.ReadString(&bytes, static_cast<int>(narrow))) {
    return describe_bytes(bytes);
  }
  return std::nullopt;
}

std::optional<std::string> describe_fields(std::string_view bytes) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const std::uint8_t*>(bytes.data()),
                                               static_cast<int>(bytes.size()));
  std::string text;
  while (input.CurrentPosition() < std::ssize(bytes)) {
    const std::uint32_t tag = input.ReadTag();
    const std::optional<std::string> value = describe_value(input, static_cast<WireType>(tag & 7));
    if (tag >> 3 == 0 || !value) return std::nullopt;
    text += fmt::format("{}{}:{}", text.empty() ? "" : " ", tag >> 3, *value);
  }
  return text;
}

}  // namespace

std::string describe_body(std::string_view body) {
  return describe_fields(body).value_or("(malformed)");
}

}  // namespace waybill::simulation
