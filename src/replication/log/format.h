#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "replication/entry.h"

// The bytes of log segments and of pull replies. Integers are little-endian.
//
//   segment header   checksum:8 format_version:8 salt:8 previous_index:8 previous_term:8
//   record           checksum:8 payload_size:4 kind:4 index:8 term:8 time:8 payload
//
// A checksum covers the rest of its header or record. Record checksums are seeded with the
// segment's random salt, so stale records in a recycled file are invalid. A record either follows
// its predecessor directly or starts at the next multiple of direct_io_alignment.
namespace waybill::replication {

inline constexpr std::size_t sealed_header_bytes = 16;
inline constexpr std::size_t segment_header_bytes = 40;
inline constexpr std::size_t record_header_bytes = 40;
// The salt of records in a pull reply.
inline constexpr std::uint64_t network_salt = 0;

// A LogPosition without its time.
struct EntryId {
  LogIndex index = 0;
  Term term{};

  bool operator==(const EntryId&) const = default;
};

inline EntryId to_entry_id(const LogPosition& position) { return {position.index, position.term}; }

struct SegmentHeader {
  std::uint64_t salt = 0;
  // The entry that precedes the segment's first.
  EntryId previous;
};

inline std::size_t get_record_size(const Entry& entry) {
  return record_header_bytes + entry.payload.size();
}

// Returns `offset` rounded up to a multiple of direct_io_alignment.
std::uint64_t align_to_block(std::uint64_t offset);

// Prefixes `body` with a checksum and the format version.
std::string seal_bytes(std::string_view body);
// Returns the body. Fails with `corruption`, or with unsupported_format for another version.
Result<std::string_view> unseal_bytes(std::string_view bytes);

std::string encode_segment_header(const SegmentHeader& header);
// `bytes` may continue after the header. Fails like unseal_bytes.
Result<SegmentHeader> decode_segment_header(std::string_view bytes);

void append_record(std::string& output, const Entry& entry, std::uint64_t salt);
// Appends the part of that record that precedes entry.payload.
void append_record_header(std::string& output, const Entry& entry, std::uint64_t salt);
// Returns the bytes [begin, end) of that record. Only a range within the header costs a checksum.
std::string encode_record_slice(const Entry& entry, std::uint64_t salt, std::size_t begin,
                                std::size_t end);

// Returns the time in the record header that starts `bytes`, or nullopt if it is not one of
// `index`. The checksum is not verified.
std::optional<HybridTime> peek_record_time(std::string_view bytes, LogIndex index);
// The index in the record header at the start of `bytes`, which may be invalid.
std::optional<LogIndex> peek_record_index(std::string_view bytes);
// Requires record_header_bytes. The checksum is not verified.
LogPosition peek_record_position(std::string_view bytes);

// Iterates over the valid, consecutive records at the start of a byte range.
class RecordReader {
 public:
  // `bytes` starts at `file_offset` of its segment, with the record of `first_index`.
  RecordReader(std::string_view bytes, std::uint64_t file_offset, std::uint64_t salt,
               LogIndex first_index)
      : bytes_(bytes), file_offset_(file_offset), salt_(salt), next_index_(first_index) {}

  // Returns nullopt at the end of the bytes or at the first invalid record. The payload refers to
  // `bytes`.
  std::optional<Entry> read_record();
  // The file offset after the last record that was returned.
  std::uint64_t get_end_offset() const { return file_offset_ + consumed_bytes_; }

 private:
  std::optional<Entry> decode_record(std::size_t offset) const;

  std::string_view bytes_;
  std::uint64_t file_offset_;
  std::uint64_t salt_;
  LogIndex next_index_;
  std::size_t consumed_bytes_ = 0;
};

// The entries of some encoded records. They share those bytes, so none costs a copy or an
// allocation of its own.
struct EntryBlock {
  // The other parameters are those of RecordReader.
  EntryBlock(std::string records, std::uint64_t file_offset, std::uint64_t salt,
             LogIndex first_index);
  EntryBlock(const EntryBlock&) = delete;
  EntryBlock& operator=(const EntryBlock&) = delete;

  std::string bytes;
  // Up to the first invalid record.
  std::vector<Entry> entries;
  // False if bytes follow the last of them.
  bool is_complete = false;
};

}  // namespace waybill::replication
