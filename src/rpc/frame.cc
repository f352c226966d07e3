#include "rpc/frame.h"

#include <google/protobuf/io/zero_copy_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <array>
#include <limits>

#include "base/bytes.h"
#include "rpc/method.h"

namespace waybill::rpc {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedOutputStream;

constexpr std::size_t request_header_bytes = frame_header_bytes + 8;
constexpr Duration delay_unit = 100us;
// In the admission byte, whose other bits are Admission::percent.
constexpr std::uint8_t refusable_flag = 0x80;
constexpr std::uint32_t no_timeout = std::numeric_limits<std::uint32_t>::max();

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

// Receives a message as parts. Unlike one string, each is still in the CPU's cache between being
// zeroed and being written, and is freed as soon as it has been sent.
class PartStream final : public google::protobuf::io::ZeroCopyOutputStream {
 public:
  static constexpr std::size_t part_bytes = 256 * kibibyte;

  PartStream(std::vector<FramePart>& parts, std::size_t total_bytes)
      : parts_(parts), total_bytes_(total_bytes) {}

  bool Next(void** data, int* size) override {
    if (offered_bytes_ == total_bytes_) return false;
    if (spare_bytes_ == 0) {
      spare_bytes_ = std::min(part_bytes, total_bytes_ - offered_bytes_);
      buffer_ = std::make_shared<std::string>(spare_bytes_, '\0');
    }
    char* begin = buffer_->data() + buffer_->size() - spare_bytes_;
    const std::size_t byte_count =
        std::min(std::exchange(spare_bytes_, 0), total_bytes_ - offered_bytes_);
    *data = begin;
    *size = static_cast<int>(byte_count);
    offered_bytes_ += byte_count;
    parts_.push_back({{begin, byte_count}, buffer_});
    return true;
  }
  void BackUp(int count) override {
    if (count == 0) return;
    offered_bytes_ -= count;
    spare_bytes_ = buffer_->data() + buffer_->size() - (parts_.back().bytes.end() - count);
    parts_.back().bytes.remove_suffix(count);
    if (parts_.back().bytes.empty()) parts_.pop_back();
  }
  std::int64_t ByteCount() const override { return static_cast<std::int64_t>(offered_bytes_); }

  bool AllowsAliasing() const override { return true; }
  bool WriteAliasedRaw(const void* data, int size) override {
    if (size > 0) parts_.push_back({{static_cast<const char*>(data), std::size_t(size)}, nullptr});
    offered_bytes_ += size;
    return true;
  }

 private:
  std::vector<FramePart>& parts_;
  std::size_t total_bytes_;
  std::size_t offered_bytes_ = 0;
  std::shared_ptr<std::string> buffer_;
  // The unused end of buffer_.
  std::size_t spare_bytes_ = 0;
};

Status check_body_size(std::size_t body_bytes, std::size_t limit_bytes, ErrorCode code) {
  if (body_bytes <= limit_bytes) return {};
  return make_error(code, "internal message of {} bytes exceeds the limit of {} bytes", body_bytes,
                    limit_bytes);
}

std::size_t get_header_size(FrameKind kind) {
  return kind == FrameKind::request ? request_header_bytes : frame_header_bytes;
}

// Rounds up, so that the server's deadline does not precede the caller's.
std::uint32_t encode_timeout(std::optional<Duration> timeout) {
  if (!timeout) return no_timeout;
  return std::clamp<std::int64_t>(to_milliseconds(*timeout) + 1, 0, no_timeout);
}

Status parse_request_header(Frame& frame) {
  constexpr std::size_t extension_bytes = request_header_bytes - frame_header_bytes;
  const char* fields = frame.body.data();
  if (frame.body.size() < extension_bytes ||
      load_little_endian<std::uint8_t>(fields + 6) >= work_classes.size()) {
    return make_error(ErrorCode::protocol_error, "malformed request header");
  }
  const auto timeout_ms = load_little_endian<std::uint32_t>(fields);
  if (timeout_ms != no_timeout) frame.header.timeout = 1ms * timeout_ms;
  frame.header.version = load_little_endian<std::uint8_t>(fields + 4);
  const auto admission = load_little_endian<std::uint8_t>(fields + 5);
  frame.header.admission = {std::min<std::uint8_t>(admission % refusable_flag, all_percent),
                            admission > refusable_flag};
  frame.header.work_class = load_little_endian<WorkClass>(fields + 6);
  frame.header.allowed_delay = delay_unit * load_little_endian<std::uint8_t>(fields + 7);
  frame.body.remove_prefix(extension_bytes);
  return {};
}

}  // namespace

ServerLoad ServerLoad::decode_field(std::uint16_t field) {
  const int shed_percent = std::min(field >> 8U, all_percent - 1);
  return {(field & 1U) != 0, static_cast<std::uint8_t>(all_percent - shed_percent)};
}

std::uint16_t ServerLoad::encode_field() const {
  return (all_percent - admitted_percent) * 256 + (is_busy ? 1 : 0);
}

std::size_t Frame::get_size() const { return get_header_size(header.kind) + body.size(); }

std::size_t get_frame_size(std::string_view data) {
  if (data.size() < frame_header_bytes) return frame_header_bytes;
  return frame_header_bytes + load_little_endian<std::uint32_t>(data.data());
}

Result<std::optional<Frame>> parse_frame(std::string_view data, std::size_t body_limit_bytes) {
  const std::size_t body_bytes = get_frame_size(data) - frame_header_bytes;
  RETURN_IF_ERROR(check_body_size(body_bytes, body_limit_bytes, ErrorCode::protocol_error));
  if (data.size() < frame_header_bytes + body_bytes) return std::nullopt;
  Frame frame{{.kind = load_little_endian<FrameKind>(data.data() + 4),
               .method_id = load_little_endian<std::uint16_t>(data.data() + 6),
               .call_id = load_little_endian<std::uint64_t>(data.data() + 8),
               .time = load_little_endian<HybridTime>(data.data() + 16)},
              data.substr(frame_header_bytes, body_bytes)};
  if (frame.header.kind == FrameKind::request) RETURN_IF_ERROR(parse_request_header(frame));
  return frame;
}

void append_frame_header(std::string& output, const FrameHeader& header, std::size_t body_bytes) {
  const std::size_t header_bytes = get_header_size(header.kind);
  std::array<char, request_header_bytes> bytes;
  store_little_endian(&bytes[0],
                      static_cast<std::uint32_t>(header_bytes - frame_header_bytes + body_bytes));
  store_little_endian(&bytes[4], header.kind);
  store_little_endian(&bytes[6], header.method_id);
  store_little_endian(&bytes[8], header.call_id);
  store_little_endian(&bytes[16], header.time);
  store_little_endian(&bytes[24], encode_timeout(header.timeout));
  store_little_endian(&bytes[28], static_cast<std::uint8_t>(header.version));
  store_little_endian(
      &bytes[29], static_cast<std::uint8_t>(header.admission.percent +
                                            (header.admission.is_refusable ? refusable_flag : 0)));
  store_little_endian(&bytes[30], header.work_class);
  store_little_endian(&bytes[31], static_cast<std::uint8_t>(header.allowed_delay / delay_unit));
  output.append(bytes.data(), header_bytes);
}

Result<OutgoingFrame> OutgoingFrame::create(const FrameHeader& header,
                                            const google::protobuf::MessageLite* body,
                                            std::span<const SharedField> shared_fields) {
  OutgoingFrame frame;
  frame.header_ = &header;
  frame.body_ = body;
  frame.shared_fields_ = shared_fields;
  frame.body_bytes_ = frame.message_bytes_ = body == nullptr ? 0 : body->ByteSizeLong();
  for (const SharedField& field : shared_fields) {
    frame.body_bytes_ += FieldPrefix(field).get_bytes().size() + field.get_size();
  }
  // A legal request can cause this, such as a $unwind that multiplies one document.
  RETURN_IF_ERROR(
      check_body_size(get_header_size(header.kind) - frame_header_bytes + frame.body_bytes_,
                      max_body_bytes, ErrorCode::exceeded_memory_limit));
  return frame;
}

void OutgoingFrame::append_message(std::string& output) const {
  append_frame_header(output, *header_, body_bytes_);
  if (body_ == nullptr) return;
  const std::size_t offset = output.size();
  output.resize(offset + message_bytes_);
  body_->SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(output.data() + offset));
}

void OutgoingFrame::write_to(Stream& stream) const {
  std::string& output = stream.get_output_buffer();
  append_message(output);
  for (const SharedField& field : shared_fields_) {
    output.append(FieldPrefix(field).get_bytes());
    for (const SharedBytes& part : field.parts) stream.write_shared(part);
  }
}

std::vector<FramePart> OutgoingFrame::encode_parts(bool may_borrow) const {
  std::vector<FramePart> parts;
  std::string copied;
  const auto finish_copied_part = [&] {
    if (copied.empty()) return;
    const SharedBytes owner = std::make_shared<std::string>(std::exchange(copied, {}));
    parts.push_back({*owner, owner});
  };
  if (message_bytes_ <= PartStream::part_bytes) {
    append_message(copied);
  } else {
    append_frame_header(copied, *header_, body_bytes_);
    finish_copied_part();
    PartStream stream(parts, message_bytes_);
    CodedOutputStream output(&stream);
    output.EnableAliasing(may_borrow);
    body_->SerializeWithCachedSizes(&output);
    output.Trim();
    CHECK(std::cmp_equal(stream.ByteCount(), message_bytes_), "serialized {} of message_bytes={}",
          stream.ByteCount(), message_bytes_);
  }
  for (const SharedField& field : shared_fields_) {
    copied.append(FieldPrefix(field).get_bytes());
    for (const SharedBytes& part : field.parts) {
      if (part->size() < Stream::min_shared_output_bytes) {
        copied.append(*part);
      } else {
        finish_copied_part();
        parts.push_back({*part, part});
      }
    }
  }
  finish_copied_part();
  return parts;
}

Status write_frame(Stream& stream, const FrameHeader& header,
                   const google::protobuf::MessageLite* body) {
  ASSIGN_OR_RETURN(const OutgoingFrame frame, OutgoingFrame::create(header, body));
  frame.write_to(stream);
  return {};
}

bool parse_body(std::string_view body, google::protobuf::MessageLite& message) {
  return message.ParseFromArray(body.data(), static_cast<int>(body.size()));
}

ErrorBody make_error_body(const Error& error) {
  ErrorBody body;
  body.set_code(to_underlying(error.code));
  body.set_message(error.message);
  body.set_outcome_unknown(error.outcome_unknown);
  body.set_detail(error.detail);
  return body;
}

Error parse_error_body(std::string_view body) {
  ErrorBody parsed;
  if (!parse_body(body, parsed)) {
    return Error{ErrorCode::protocol_error, "malformed error reply", true};
  }
  return Error{ErrorCode{parsed.code()}, parsed.message(), parsed.outcome_unknown(),
               parsed.detail()};
}

}  // namespace waybill::rpc
