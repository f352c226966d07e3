#pragma once

// The bytes of a value file, and of the pointers to it. Numbers are little-endian.
//
//   file     records in key order, the index as one more record, u32 offset of that record
//   record   u64 checksum, u32 size of the value, the value or its shorter LZ4 block
//   index    for each record: u32 size of the key, the key, u32 size of the record
//   pointer  u64 tag, u32 file number, u32 offset, u32 size of the record, u32 size of the value,
//            and optionally a delta that makes the value of the record's
//
// A record's checksum covers the file's salt, the offset and the key too, so a stale block, a
// misdirected write and a wrong pointer all fail it. The salt is part of the file's name. The tag
// is a random number of the store, which no value from before its first pointer can contain.

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "storage/lz4_codec.h"
#include "storage/shared_dictionary.h"

namespace waybill::storage {

// Positive. Files and dictionaries share one sequence.
using FileNumber = std::uint32_t;

struct ValueFileId {
  FileNumber number = 0;
  std::uint64_t salt = 0;

  std::string format_name() const;
  // Returns nullopt unless `name` is a result of format_name.
  static std::optional<ValueFileId> parse_name(std::string_view name);
};

struct ValuePointer {
  using Bytes = std::array<char, 24>;

  FileNumber file_number = 0;
  std::uint32_t offset = 0;
  // Of the record.
  std::uint32_t size = 0;
  std::uint32_t value_bytes = 0;

  Bytes encode(std::uint64_t tag) const;
  // Returns nullopt if `bytes` is a value. A store whose `tag` is zero has no pointers.
  static std::optional<ValuePointer> decode(std::uint64_t tag, std::string_view bytes) {
    if (bytes.size() < sizeof(Bytes) || tag == 0) return std::nullopt;
    if (load_little_endian<std::uint64_t>(bytes.data()) != tag) return std::nullopt;
    return ValuePointer{load_little_endian<FileNumber>(&bytes[8]),
                        load_little_endian<std::uint32_t>(&bytes[12]),
                        load_little_endian<std::uint32_t>(&bytes[16]),
                        load_little_endian<std::uint32_t>(&bytes[20])};
  }
  // Requires that `bytes` decodes. Empty if the record has the value itself.
  static std::string_view get_delta(std::string_view bytes) { return bytes.substr(sizeof(Bytes)); }
};

// What a record's checksum covers beside its bytes. The index has the empty key.
struct RecordAddress {
  ValueFileId file;
  std::uint32_t offset = 0;
  std::string_view key;
};

inline constexpr std::size_t record_header_bytes = 12;
inline constexpr std::size_t file_footer_bytes = 4;

void append_record(std::string& target, const RecordAddress& address, std::string_view value,
                   Lz4Encoder& encoder);
// `block` is the value, or its shorter LZ4 block.
void append_compressed_record(std::string& target, const RecordAddress& address,
                              std::string_view block, std::uint32_t value_bytes);
struct RecordContent {
  // The value, or its shorter LZ4 block.
  std::string_view block;
  std::uint32_t value_bytes = 0;
};

// Requires a verified record.
RecordContent get_record_content(std::string_view record);
// These two fail with ErrorCode::corruption.
Status verify_record(std::string_view record, const RecordAddress& address);
Status decode_record(std::string_view record, const RecordAddress& address,
                     const SharedDictionary& dictionary, std::string& value);

// Replaces `value`, which is that of a pointer's record, with the result of the pointer's `delta`.
Status apply_pointer_delta(std::string_view delta, std::string& value);

// A key with a byte count: of its record in an index, and of the records that it stands for in a
// sample.
struct SizedKey {
  std::string_view key;
  std::uint32_t byte_count = 0;
};

void append_sized_key(std::string& target, const SizedKey& entry);
// The keys are views of `bytes`. Fails with ErrorCode::corruption.
Result<std::vector<SizedKey>> decode_sized_keys(std::string_view bytes);

}  // namespace waybill::storage
