#include "messages/global_index.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/bytes.h"
#include "document/key_encoding.h"

namespace waybill::messages {

std::string make_entry_collection_prefix(IncarnationId incarnation) {
  return fmt::format("{}{}.", entry_collection_prefix, to_underlying(incarnation));
}

std::string make_entry_collection_name(GlobalIndexId id) {
  return make_entry_collection_prefix(id.incarnation) + std::to_string(id.index_id);
}

std::optional<GlobalIndexId> parse_entry_collection_name(std::string_view name) {
  if (!is_entry_collection(name)) return std::nullopt;
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(std::string(name.substr(entry_collection_prefix.size())), '.');
  std::uint64_t incarnation = 0;
  std::uint64_t index_id = 0;
  if (!absl::SimpleAtoi(parts.first, &incarnation) || !absl::SimpleAtoi(parts.second, &index_id))
    return std::nullopt;
  return GlobalIndexId{IncarnationId{incarnation}, index_id};
}

std::string hash_entry_part(std::string_view encoding) {
  std::string bytes;
  append_big_endian(bytes, static_cast<std::uint64_t>(document::hash_encoded_value(encoding)));
  return bytes;
}

std::string encode_entry_key(std::string_view bytes) {
  return document::encode_key(document::Value::make_string(to_hex(bytes)));
}

std::optional<std::string> decode_entry_id(std::string_view key) {
  const Result<document::Value> id = document::consume_key(key);
  if (!id.ok() || !key.empty() || !id->view().is_string()) return std::nullopt;
  return std::string(id->view().as_string());
}

}  // namespace waybill::messages
