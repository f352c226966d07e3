#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

// Framing of the MongoDB wire protocol. Documents are opaque bytes here: the parser checks their
// length prefixes, and the caller validates their content.
namespace waybill::wire {

inline constexpr std::size_t header_bytes = 16;
inline constexpr std::size_t max_message_bytes = 48'000'000;
inline constexpr std::size_t max_sequence_count = 4;

enum class OpCode : std::int32_t { reply = 1, query = 2004, compressed = 2012, message = 2013 };

// Flag bits of OP_MSG.
inline constexpr std::uint32_t checksum_present_flag = 1U << 0;
inline constexpr std::uint32_t more_to_come_flag = 1U << 1;
inline constexpr std::uint32_t exhaust_allowed_flag = 1U << 16;

// A section of kind 1. It stands for an array field of the body.
struct DocumentSequence {
  std::string_view identifier;
  // Concatenated BSON documents.
  std::string_view documents;
};

// An OP_MSG, or the OP_QUERY with which a client may begin. The views point into the frame.
struct Message {
  OpCode op_code = OpCode::message;
  std::int32_t request_id = 0;
  std::int32_t response_to = 0;
  // Zero for OP_QUERY.
  std::uint32_t flags = 0;
  std::string_view body;
  absl::InlinedVector<DocumentSequence, 1> sequences;
  // Only for OP_QUERY, such as "admin.$cmd".
  std::string_view query_namespace;
};

// Returns the size that the first frame of `input` declares, which may exceed input.size(), or
// header_bytes while its length prefix is incomplete. Fails if the size is out of bounds.
Result<std::size_t> get_frame_size(std::string_view input,
                                   std::size_t max_frame_bytes = max_message_bytes);

// Parses one whole frame. Fails with protocol_error, after which the connection must be closed.
Result<Message> parse_message(std::string_view frame);

// Removes and returns the first document of a parsed, non-empty DocumentSequence::documents.
std::string_view take_document(std::string_view& documents);

// Appends the start of an OP_MSG or OP_REPLY to `output` and returns the frame's offset. The caller
// then appends the body document, in place, and calls finish_frame.
std::size_t begin_message(std::string& output, std::int32_t request_id, std::int32_t response_to,
                          std::uint32_t flags = 0);
std::size_t begin_legacy_reply(std::string& output, std::int32_t request_id,
                               std::int32_t response_to);
// Appends a section of kind 1, after the body.
void append_sequence(std::string& output, const DocumentSequence& sequence);
void finish_frame(std::string& output, std::size_t frame_offset);

}  // namespace waybill::wire
