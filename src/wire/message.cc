#include "wire/message.h"

#include <algorithm>
#include <boost/crc.hpp>

#include "base/bytes.h"

namespace waybill::wire {
namespace {

constexpr std::size_t min_document_bytes = 5;
constexpr std::uint32_t required_flags_mask = 0xFFFF;
constexpr char body_section_kind = 0;
constexpr char sequence_section_kind = 1;

using Crc32c = boost::crc_optimal<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true>;

Result<std::string_view> take_bytes(std::string_view& input, std::size_t size,
                                    std::string_view field) {
  if (size > input.size()) {
    return make_error(ErrorCode::protocol_error, "{} needs {} bytes but {} remain", field, size,
                      input.size());
  }
  const std::string_view bytes = input.substr(0, size);
  input.remove_prefix(size);
  return bytes;
}

// Takes a block whose 32-bit length prefix counts itself.
Result<std::string_view> take_block(std::string_view& input, std::string_view field) {
  const std::size_t size =
      input.size() < sizeof(std::uint32_t) ? 0 : load_little_endian<std::uint32_t>(input.data());
  if (size < min_document_bytes) {
    return make_error(ErrorCode::protocol_error, "{} has a truncated or invalid length", field);
  }
  return take_bytes(input, size, field);
}

Result<std::string_view> take_c_string(std::string_view& input, std::string_view field) {
  const std::size_t size = input.find('\0');
  if (size == std::string_view::npos) {
    return make_error(ErrorCode::protocol_error, "{} is not terminated", field);
  }
  const std::string_view text = input.substr(0, size);
  input.remove_prefix(size + 1);
  return text;
}

Status parse_sequence(std::string_view& input, Message& message) {
  ASSIGN_OR_RETURN(std::string_view section, take_block(input, "document sequence"));
  section.remove_prefix(sizeof(std::uint32_t));
  ASSIGN_OR_RETURN(const std::string_view identifier,
                   take_c_string(section, "document sequence identifier"));
  if (message.sequences.size() == max_sequence_count) {
    return make_error(ErrorCode::protocol_error, "OP_MSG has more than {} document sequences",
                      max_sequence_count);
  }
  if (std::ranges::count(message.sequences, identifier, &DocumentSequence::identifier) > 0) {
    return make_error(ErrorCode::protocol_error, "OP_MSG repeats a document sequence identifier");
  }
  message.sequences.push_back({identifier, section});
  while (!section.empty()) RETURN_IF_ERROR(take_block(section, "document in a sequence"));
  return {};
}

// Verifies the checksum at the end of `frame` and removes it from `sections`.
Status remove_checksum(std::string_view frame, std::string_view& sections) {
  if (sections.size() < sizeof(std::uint32_t)) {
    return make_error(ErrorCode::protocol_error, "OP_MSG checksum is truncated");
  }
  sections.remove_suffix(sizeof(std::uint32_t));
  Crc32c crc;
  crc.process_block(frame.data(), sections.data() + sections.size());
  if (crc.checksum() != load_little_endian<std::uint32_t>(sections.data() + sections.size())) {
    return make_error(ErrorCode::protocol_error, "OP_MSG checksum does not match");
  }
  return {};
}

Status parse_sections(std::string_view frame, Message& message) {
  std::string_view input = frame.substr(header_bytes);
  ASSIGN_OR_RETURN(const std::string_view flags,
                   take_bytes(input, sizeof(std::uint32_t), "OP_MSG flags"));
  message.flags = load_little_endian<std::uint32_t>(flags.data());
  if ((message.flags & required_flags_mask & ~(checksum_present_flag | more_to_come_flag)) != 0) {
    return make_error(ErrorCode::protocol_error, "OP_MSG flags={:#x} has an unknown required bit",
                      message.flags);
  }
  if ((message.flags & checksum_present_flag) != 0) RETURN_IF_ERROR(remove_checksum(frame, input));
  while (!input.empty()) {
    const char kind = input.front();
    input.remove_prefix(1);
    if (kind == sequence_section_kind) {
      RETURN_IF_ERROR(parse_sequence(input, message));
    } else if (kind == body_section_kind && message.body.empty()) {
      ASSIGN_OR_RETURN(message.body, take_block(input, "OP_MSG body"));
    } else {
      return make_error(ErrorCode::protocol_error, "OP_MSG has an unexpected section of kind={}",
                        static_cast<int>(kind));
    }
  }
  if (message.body.empty()) return make_error(ErrorCode::protocol_error, "OP_MSG has no body");
  return {};
}

Status parse_query(std::string_view input, Message& message) {
  RETURN_IF_ERROR(take_bytes(input, sizeof(std::int32_t), "OP_QUERY flags"));
  ASSIGN_OR_RETURN(message.query_namespace, take_c_string(input, "OP_QUERY namespace"));
  RETURN_IF_ERROR(take_bytes(input, 2 * sizeof(std::int32_t), "OP_QUERY skip and limit"));
  ASSIGN_OR_RETURN(message.body, take_block(input, "OP_QUERY document"));
  return {};
}

std::size_t append_header(std::string& output, OpCode op_code, std::int32_t request_id,
                          std::int32_t response_to) {
  const std::size_t offset = output.size();
  const std::int32_t header[] = {0, request_id, response_to, static_cast<std::int32_t>(op_code)};
  output.append(reinterpret_cast<const char*>(header), sizeof(header));
  return offset;
}

}  // namespace

Result<std::size_t> get_frame_size(std::string_view input, std::size_t max_frame_bytes) {
  if (input.size() < sizeof(std::uint32_t)) return header_bytes;
  const std::size_t size = load_little_endian<std::uint32_t>(input.data());
  if (size < header_bytes || size > max_frame_bytes) {
    return make_error(ErrorCode::protocol_error, "message length={} is outside [{}, {}]", size,
                      header_bytes, max_frame_bytes);
  }
  return size;
}

Result<Message> parse_message(std::string_view frame) {
  CHECK(frame.size() >= header_bytes, "frame of {} bytes has no header", frame.size());
  Message message;
  message.request_id = load_little_endian<std::int32_t>(frame.data() + 4);
  message.response_to = load_little_endian<std::int32_t>(frame.data() + 8);
  message.op_code = load_little_endian<OpCode>(frame.data() + 12);
  if (message.op_code == OpCode::message) {
    RETURN_IF_ERROR(parse_sections(frame, message));
  } else if (message.op_code == OpCode::query) {
    RETURN_IF_ERROR(parse_query(frame.substr(header_bytes), message));
  } else {
    return make_error(ErrorCode::protocol_error, "opCode={} is not supported",
                      static_cast<std::int32_t>(message.op_code));
  }
  return message;
}

std::string_view take_document(std::string_view& documents) {
  const std::string_view first =
      documents.substr(0, load_little_endian<std::uint32_t>(documents.data()));
  documents.remove_prefix(first.size());
  return first;
}

std::size_t begin_message(std::string& output, std::int32_t request_id, std::int32_t response_to,
                          std::uint32_t flags) {
  const std::size_t offset = append_header(output, OpCode::message, request_id, response_to);
  append_little_endian(output, flags);
  output.push_back(body_section_kind);
  return offset;
}

std::size_t begin_legacy_reply(std::string& output, std::int32_t request_id,
                               std::int32_t response_to) {
  const std::size_t offset = append_header(output, OpCode::reply, request_id, response_to);
  append_little_endian<std::int32_t>(output, 0);  // responseFlags
  append_little_endian<std::int64_t>(output, 0);  // cursorID
  append_little_endian<std::int32_t>(output, 0);  // startingFrom
  append_little_endian<std::int32_t>(output, 1);  // numberReturned
  return offset;
}

void append_sequence(std::string& output, const DocumentSequence& sequence) {
  output.push_back(sequence_section_kind);
  append_little_endian<std::uint32_t>(
      output, sizeof(std::uint32_t) + sequence.identifier.size() + 1 + sequence.documents.size());
  output.append(sequence.identifier);
  output.push_back('\0');
  output.append(sequence.documents);
}

void finish_frame(std::string& output, std::size_t frame_offset) {
  store_little_endian<std::uint32_t>(output.data() + frame_offset, output.size() - frame_offset);
}

}  // namespace waybill::wire
