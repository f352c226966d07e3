#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/hybrid_clock.h"
#include "base/result.h"
#include "rpc/shared_reply.h"

namespace waybill::rpc {

// Covers the framing and every internal message schema.
inline constexpr std::uint32_t format_version = 1;

// Layout, little-endian: body size (4 bytes), kind (2), method (2), call (8), hybrid time (8).
inline constexpr std::size_t frame_header_bytes = 24;

enum class FrameKind : std::uint16_t {
  hello = 1,    // Client; the body is a Hello.
  request = 2,  // Client.
  ping = 3,     // Client; no body. The call is the last one sent, or zero.
  reply = 4,    // Server.
  error = 5,    // Server; the body is an ErrorBody.
  refusal = 6,  // Server; the body is an ErrorBody. No request on the connection was executed.
  pong = 7,     // Server; the call is the ping's, and the body is a Pong.
};

struct FrameHeader {
  FrameKind kind;
  std::uint16_t method_id = 0;
  std::uint64_t call_id = 0;
  HybridTime time{};
};

struct Frame {
  FrameHeader header;
  std::string_view body;

  std::size_t get_size() const { return frame_header_bytes + body.size(); }
};

// Returns the size of the first frame of `data`, or that of its header if that is incomplete.
std::size_t get_frame_size(std::string_view data);

// Returns the first frame of `data`, or nullopt if it is incomplete.
Result<std::optional<Frame>> parse_frame(std::string_view data, std::size_t body_limit_bytes);

// Writes a frame; `body` may be null. Fails, writing nothing, past max_body_bytes.
Status write_frame(Stream& stream, const FrameHeader& header,
                   const google::protobuf::MessageLite* body,
                   std::span<const SharedField> shared_fields = {});

void write_error_frame(Stream& stream, const FrameHeader& header, const Error& error);
Error parse_error_body(std::string_view body);

}  // namespace waybill::rpc
