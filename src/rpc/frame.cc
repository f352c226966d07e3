#include "rpc/frame.h"

#include <google/protobuf/wire_format_lite.h>

#include <array>

#include "base/bytes.h"
#include "rpc/frame.pb.h"
#include "rpc/method.h"

namespace waybill::rpc {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedOutputStream;

// The tag and the length that precede the bytes of a field.
class FieldPrefix {
 public:
  explicit FieldPrefix(const SharedField& field) {
    std::uint8_t* end = WireFormatLite::WriteTagToArray(
        field.number, WireFormatLite::WIRETYPE_LENGTH_DELIMITED, bytes_.data());
    size_ = CodedOutputStream::WriteVarint64ToArray(field.get_size(), end) - bytes_.data();
  }
  std::string_view get_bytes() const {
    return {reinterpret_cast<const char*>(bytes_.data()), size_};
  }

 private:
  std::array<std::uint8_t, 16> bytes_;
  std::size_t size_;
};

Status check_body_size(std::size_t body_bytes, std::size_t limit_bytes) {
  if (body_bytes <= limit_bytes) return {};
  return make_error(ErrorCode::protocol_error,
                    "internal message of {} bytes exceeds the limit of {} bytes", body_bytes,
                    limit_bytes);
}

}  // namespace

std::size_t get_frame_size(std::string_view data) {
  if (data.size() < frame_header_bytes) return frame_header_bytes;
  return frame_header_bytes + load_little_endian<std::uint32_t>(data.data());
}

Result<std::optional<Frame>> parse_frame(std::string_view data, std::size_t body_limit_bytes) {
  const std::size_t body_bytes = get_frame_size(data) - frame_header_bytes;
  RETURN_IF_ERROR(check_body_size(body_bytes, body_limit_bytes));
  if (data.size() < frame_header_bytes + body_bytes) return std::nullopt;
  return Frame{{.kind = load_little_endian<FrameKind>(data.data() + 4),
                .method_id = load_little_endian<std::uint16_t>(data.data() + 6),
                .call_id = load_little_endian<std::uint64_t>(data.data() + 8),
                .time = load_little_endian<HybridTime>(data.data() + 16)},
               data.substr(frame_header_bytes, body_bytes)};
}

Status write_frame(Stream& stream, const FrameHeader& header,
                   const google::protobuf::MessageLite* body,
                   std::span<const SharedField> shared_fields) {
  const std::size_t message_bytes = body == nullptr ? 0 : body->ByteSizeLong();
  std::size_t body_bytes = message_bytes;
  for (const SharedField& field : shared_fields) {
    body_bytes += FieldPrefix(field).get_bytes().size() + field.get_size();
  }
  RETURN_IF_ERROR(check_body_size(body_bytes, max_body_bytes));
  std::string& output = stream.get_output_buffer();
  const std::size_t offset = output.size();
  output.resize(offset + frame_header_bytes + message_bytes);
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
  for (const SharedField& field : shared_fields) {
    output.append(FieldPrefix(field).get_bytes());
    for (const SharedBytes& part : field.parts) stream.write_shared(part);
  }
  return {};
}

void write_error_frame(Stream& stream, const FrameHeader& header, const Error& error) {
  ErrorBody body;
  body.set_code(to_underlying(error.code));
  body.set_message(error.message);
  body.set_outcome_unknown(error.outcome_unknown);
  body.set_detail(error.detail);
  const Status status = write_frame(stream, header, &body);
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
