#include "rpc/frame.h"

#include "base/bytes.h"
#include "rpc/frame.pb.h"
#include "rpc/method.h"

namespace waybill::rpc {
namespace {

Status check_body_size(std::size_t body_bytes, std::size_t limit_bytes) {
  if (body_bytes <= limit_bytes) return {};
  return make_error(ErrorCode::protocol_error,
                    "internal message of {} bytes exceeds the limit of {} bytes", body_bytes,
                    limit_bytes);
}

}  // namespace

Result<std::optional<Frame>> parse_frame(std::string_view data, std::size_t body_limit_bytes) {
  if (data.size() < frame_header_bytes) return std::nullopt;
  const std::size_t body_bytes = load_little_endian<std::uint32_t>(data.data());
  RETURN_IF_ERROR(check_body_size(body_bytes, body_limit_bytes));
  if (data.size() < frame_header_bytes + body_bytes) return std::nullopt;
  return Frame{{.kind = load_little_endian<FrameKind>(data.data() + 4),
                .method_id = load_little_endian<std::uint16_t>(data.data() + 6),
                .call_id = load_little_endian<std::uint64_t>(data.data() + 8),
                .time = load_little_endian<HybridTime>(data.data() + 16)},
               data.substr(frame_header_bytes, body_bytes)};
}

Status append_frame(std::string& output, const FrameHeader& header,
                    const google::protobuf::MessageLite* body) {
  const std::size_t body_bytes = body == nullptr ? 0 : body->ByteSizeLong();
  RETURN_IF_ERROR(check_body_size(body_bytes, max_body_bytes));
  const std::size_t offset = output.size();
  output.resize(offset + frame_header_bytes + body_bytes);
  char* frame = output.data() + offset;
  store_little_endian(frame, static_cast<std::uint32_t>(body_bytes));
  store_little_endian(frame + 4, header.kind);
  store_little_endian(frame + 6, header.method_id);
  store_little_endian(frame + 8, header.call_id);
  store_little_endian(frame + 16, header.time);
  if (body != nullptr) {
    body->SerializeWithCachedSizesToArray(
        reinterpret_cast<std::uint8_t*>(frame + frame_header_bytes));
  }
  return {};
}

void append_error_frame(std::string& output, const FrameHeader& header, const Error& error) {
  ErrorBody body;
  body.set_code(to_underlying(error.code));
  body.set_message(error.message);
  body.set_outcome_unknown(error.outcome_unknown);
  body.set_detail(error.detail);
  const Status status = append_frame(output, header, &body);
  CHECK(status.ok(), "{}", status.error().message);
}

Error parse_error_body(std::string_view body) {
  ErrorBody parsed;
  if (!parsed.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return Error{ErrorCode::protocol_error, "malformed error reply", true};
  }
  return Error{ErrorCode{parsed.code()}, parsed.message(), parsed.outcome_unknown(),
               parsed.detail()};
}

}  // namespace waybill::rpc
