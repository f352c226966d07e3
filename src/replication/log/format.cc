#include "replication/log/format.h"

#include "base/bytes.h"
#include "runtime/file_system.h"

namespace waybill::replication {
namespace {

constexpr std::uint64_t format_version = 1;
constexpr std::size_t checksum_bytes = 8;

// Fills in the checksum of the header or record that spans from `start` to the end of `output`.
void store_checksum(std::string& output, std::size_t start, std::uint64_t salt) {
  const std::string_view covered = std::string_view(output).substr(start + checksum_bytes);
  store_little_endian(output.data() + start, compute_checksum(covered, salt));
}

bool has_valid_checksum(std::string_view bytes, std::uint64_t salt) {
  return load_little_endian<std::uint64_t>(bytes.data()) ==
         compute_checksum(bytes.substr(checksum_bytes), salt);
}

// Appends a record's header without its checksum, and returns its offset.
std::size_t append_unsealed_header(std::string& output, const Entry& entry) {
  const std::size_t start = output.size();
  output.resize(start + record_header_bytes);
  char* header = output.data() + start;
  store_little_endian(header + 8, static_cast<std::uint32_t>(entry.payload.size()));
  store_little_endian<std::uint32_t>(header + 12, to_underlying(entry.kind));
  store_little_endian(header + 16, entry.position.index);
  store_little_endian(header + 24, entry.position.term);
  store_little_endian(header + 32, entry.position.time);
  return start;
}

}  // namespace

std::uint64_t align_to_block(std::uint64_t offset) {
  return (offset + direct_io_alignment - 1) / direct_io_alignment * direct_io_alignment;
}

std::string seal_bytes(std::string_view body) {
  std::string bytes(checksum_bytes, '\0');
  append_little_endian(bytes, format_version);
  bytes.append(body);
  store_checksum(bytes, 0, 0);
  return bytes;
}

Result<std::string_view> unseal_bytes(std::string_view bytes) {
  if (bytes.size() < sealed_header_bytes || !has_valid_checksum(bytes, 0)) {
    return make_error(ErrorCode::corruption, "checksum mismatch");
  }
  const auto version = load_little_endian<std::uint64_t>(bytes.data() + checksum_bytes);
  if (version != format_version) {
    return make_error(ErrorCode::unsupported_format,
                      "the replication files have format version {}, but this release reads {}",
                      version, format_version);
  }
  return bytes.substr(sealed_header_bytes);
}

std::string encode_segment_header(const SegmentHeader& header) {
  std::string body;
  append_little_endian(body, header.salt);
  append_little_endian(body, header.previous.index);
  append_little_endian(body, header.previous.term);
  return seal_bytes(body);
}

Result<SegmentHeader> decode_segment_header(std::string_view bytes) {
  if (bytes.size() < segment_header_bytes) {
    return make_error(ErrorCode::corruption, "a segment has only {} bytes", bytes.size());
  }
  ASSIGN_OR_RETURN(const std::string_view body,
                   unseal_bytes(bytes.substr(0, segment_header_bytes)));
  return SegmentHeader{
      load_little_endian<std::uint64_t>(body.data()),
      {load_little_endian<LogIndex>(body.data() + 8), load_little_endian<Term>(body.data() + 16)}};
}

void append_record(std::string& output, const Entry& entry, std::uint64_t salt) {
  const std::size_t start = append_unsealed_header(output, entry);
  output.append(entry.payload);
  store_checksum(output, start, salt);
}

void append_record_header(std::string& output, const Entry& entry, std::uint64_t salt) {
  const std::size_t start = append_unsealed_header(output, entry);
  const std::string_view covered = std::string_view(output).substr(start + checksum_bytes);
  store_little_endian(output.data() + start, compute_joined_checksum(covered, entry.payload, salt));
}

std::string encode_record_slice(const Entry& entry, std::uint64_t salt, std::size_t begin,
                                std::size_t end) {
  std::string slice;
  if (begin < record_header_bytes) {
    append_record_header(slice, entry, salt);
    slice = slice.substr(begin, end - begin);
    begin += slice.size();
  }
  if (begin < end) slice.append(entry.payload, begin - record_header_bytes, end - begin);
  return slice;
}

std::optional<LogIndex> peek_record_index(std::string_view bytes) {
  if (bytes.size() < record_header_bytes) return std::nullopt;
  return load_little_endian<LogIndex>(bytes.data() + 16);
}

LogPosition peek_record_position(std::string_view bytes) {
  return {load_little_endian<LogIndex>(bytes.data() + 16),
          load_little_endian<Term>(bytes.data() + 24),
          load_little_endian<HybridTime>(bytes.data() + 32)};
}

std::optional<HybridTime> peek_record_time(std::string_view bytes, LogIndex index) {
  if (peek_record_index(bytes) != index) return std::nullopt;
  return load_little_endian<HybridTime>(bytes.data() + 32);
}

std::optional<Entry> RecordReader::read_record() {
  std::size_t offset = consumed_bytes_;
  std::optional<Entry> record = decode_record(offset);
  if (!record) {
    offset = align_to_block(get_end_offset()) - file_offset_;
    record = decode_record(offset);
  }
  if (!record) return std::nullopt;
  consumed_bytes_ = offset + get_record_size(*record);
  ++next_index_;
  return record;
}

std::optional<Entry> RecordReader::decode_record(std::size_t offset) const {
  if (offset + record_header_bytes > bytes_.size()) return std::nullopt;
  const char* header = bytes_.data() + offset;
  const std::size_t size = record_header_bytes + load_little_endian<std::uint32_t>(header + 8);
  const auto kind = load_little_endian<std::uint32_t>(header + 12);
  const LogPosition position{load_little_endian<LogIndex>(header + 16),
                             load_little_endian<Term>(header + 24),
                             load_little_endian<HybridTime>(header + 32)};
  if (position.index != next_index_ || size > bytes_.size() - offset ||
      kind < to_underlying(EntryKind::command) || kind > to_underlying(EntryKind::membership)) {
    return std::nullopt;
  }
  const std::string_view bytes = bytes_.substr(offset, size);
  if (!has_valid_checksum(bytes, salt_)) return std::nullopt;
  return Entry{position, static_cast<EntryKind>(kind), bytes.substr(record_header_bytes)};
}

EntryBlock::EntryBlock(std::string records, std::uint64_t file_offset, std::uint64_t salt,
                       LogIndex first_index)
    : bytes(std::move(records)) {
  // About the smallest record of a document's write.
  constexpr std::size_t typical_record_bytes = 512;
  constexpr std::size_t max_reserved_count = 128;
  entries.reserve(std::min(bytes.size() / typical_record_bytes, max_reserved_count));
  RecordReader reader(bytes, file_offset, salt, first_index);
  while (const std::optional<Entry> entry = reader.read_record()) entries.push_back(*entry);
  is_complete = reader.get_end_offset() == file_offset + bytes.size();
}

}  // namespace waybill::replication
