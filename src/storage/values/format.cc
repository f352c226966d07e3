#include "storage/values/format.h"

#include <charconv>

#include "storage/delta.h"

namespace waybill::storage {
namespace {

constexpr std::size_t checksum_bytes = 8;

std::uint64_t compute_record_checksum(std::string_view record, const RecordAddress& address) {
  const std::uint64_t seed = compute_checksum(address.key, address.file.salt + address.offset);
  return compute_checksum(record.substr(checksum_bytes), seed);
}

void store_header(std::span<char> record, const RecordAddress& address, std::uint32_t value_bytes) {
  store_little_endian(&record[checksum_bytes], value_bytes);
  store_little_endian(record.data(),
                      compute_record_checksum({record.data(), record.size()}, address));
}

Error make_record_error(const RecordAddress& address, std::string_view problem) {
  return make_error(ErrorCode::corruption, "the record at offset {} of {} is damaged: {}",
                    address.offset, address.file.format_name(), problem);
}

}  // namespace

std::string ValueFileId::format_name() const {
  return fmt::format("{:06}-{:016x}.values", number, salt);
}

std::optional<ValueFileId> ValueFileId::parse_name(std::string_view name) {
  ValueFileId id;
  const char* const separator = std::from_chars(name.begin(), name.end(), id.number).ptr;
  if (separator == name.end()) return std::nullopt;
  std::from_chars(separator + 1, name.end(), id.salt, 16);
  return id.format_name() == name ? std::optional(id) : std::nullopt;
}

ValuePointer::Bytes ValuePointer::encode(std::uint64_t tag) const {
  Bytes bytes;
  store_little_endian(bytes.data(), tag);
  store_little_endian(&bytes[8], file_number);
  store_little_endian(&bytes[12], offset);
  store_little_endian(&bytes[16], size);
  store_little_endian(&bytes[20], value_bytes);
  return bytes;
}

void append_record(std::string& target, const RecordAddress& address, std::string_view value,
                   Lz4Encoder& encoder) {
  const std::size_t start = target.size();
  target.resize(start + record_header_bytes + Lz4Encoder::bound_compressed_bytes(value.size()));
  char* const payload = &target[start + record_header_bytes];
  std::size_t payload_bytes = encoder.compress_value(value, payload);
  if (payload_bytes >= value.size()) payload_bytes = value.copy(payload, value.size());
  target.resize(start + record_header_bytes + payload_bytes);
  store_header(std::span(target).subspan(start), address, std::uint32_t(value.size()));
}

void append_compressed_record(std::string& target, const RecordAddress& address,
                              std::string_view block, std::uint32_t value_bytes) {
  const std::size_t start = target.size();
  target.append(record_header_bytes, '\0').append(block);
  store_header(std::span(target).subspan(start), address, value_bytes);
}

RecordContent get_record_content(std::string_view record) {
  return {record.substr(record_header_bytes),
          load_little_endian<std::uint32_t>(&record[checksum_bytes])};
}

Status verify_record(std::string_view record, const RecordAddress& address) {
  if (record.size() < record_header_bytes) return make_record_error(address, "it has no header");
  if (load_little_endian<std::uint64_t>(record.data()) !=
      compute_record_checksum(record, address)) {
    return make_record_error(address, "checksum mismatch");
  }
  return {};
}

Status decode_record(std::string_view record, const RecordAddress& address,
                     const SharedDictionary& dictionary, std::string& value) {
  RETURN_IF_ERROR(verify_record(record, address));
  const auto [payload, value_bytes] = get_record_content(record);
  if (payload.size() == value_bytes) {
    value = payload;
    return {};
  }
  if (decompress_block(payload, dictionary, value_bytes, value)) return {};
  return make_record_error(address, "it does not decompress");
}

Status apply_pointer_delta(std::string_view delta, std::string& value) {
  if (delta.empty()) return {};
  ASSIGN_OR_RETURN(value, apply_delta(value, delta));
  return {};
}

void append_sized_key(std::string& target, const SizedKey& entry) {
  append_little_endian(target, std::uint32_t(entry.key.size()));
  target += entry.key;
  append_little_endian(target, entry.byte_count);
}

Result<std::vector<SizedKey>> decode_sized_keys(std::string_view bytes) {
  constexpr std::size_t field_bytes = sizeof(std::uint32_t);
  std::vector<SizedKey> entries;
  while (bytes.size() >= 2 * field_bytes) {
    const std::size_t key_bytes = load_little_endian<std::uint32_t>(bytes.data());
    if (key_bytes > bytes.size() - 2 * field_bytes) break;
    entries.push_back({bytes.substr(field_bytes, key_bytes),
                       load_little_endian<std::uint32_t>(&bytes[field_bytes + key_bytes])});
    bytes.remove_prefix(key_bytes + 2 * field_bytes);
  }
  if (bytes.empty()) return entries;
  return make_error(ErrorCode::corruption, "a list of keys ends with {} bytes that are no key",
                    bytes.size());
}

}  // namespace waybill::storage
