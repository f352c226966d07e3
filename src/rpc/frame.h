#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/hybrid_clock.h"
#include "base/result.h"
#include "rpc/admission.h"
#include "rpc/frame.pb.h"
#include "rpc/shared_reply.h"
#include "runtime/work_class.h"

namespace waybill::rpc {

// Layout, little-endian: size of the rest (4 bytes), kind (2), method (2), call (8), hybrid time
// (8). A request continues with: timeout in milliseconds (4), version (1), admission (1), class
// (1), allowed delay in units of 100 us (1).
inline constexpr std::size_t frame_header_bytes = 24;
// In earlier protocol versions, a request's admission and ServerLoad::admitted_percent are absent.
inline constexpr std::uint16_t first_admission_version = 4;

enum class FrameKind : std::uint16_t {
  hello = 1,       // Client; the body is a Hello.
  request = 2,     // Client.
  ping = 3,        // Client; no body. Every call up to this one has been sent.
  reply = 4,       // Server. The method field is a ServerLoad.
  error = 5,       // Server; the body is an ErrorBody. The method field is a ServerLoad.
  refusal = 6,     // Server; the body is an ErrorBody. No request on the connection was executed.
  pong = 7,        // Server; the call is the ping's, and the body is a Pong.
  acceptance = 8,  // Server; the body is an Acceptance.
  cancel = 9,      // Client; no body. The caller has given up.
  // Both. The body is the next part of another frame, whose channel is in the method field and
  // whose call is in the call field. The time field counts the connection's fragments in this
  // direction. An empty body withdraws the frame.
  fragment = 10,
  // Both; no body. The call field is the number of bytes received in fragments of class bulk. The
  // method field is 1 if input has accumulated in the receiver's socket.
  credit = 11,
  // Server; the body is an Extension. Only for a request that asks for it: see
  // Server::extend_request_deadline.
  extension = 12,
};

struct FrameHeader {
  FrameKind kind;
  std::uint16_t method_id = 0;
  std::uint64_t call_id = 0;
  HybridTime time{};
  // The remaining fields are those of a request. The timeout is the time left when it was sent.
  std::optional<Duration> timeout;
  std::uint16_t version = 0;
  WorkClass work_class = WorkClass::point;
  // See Pacer::get_allowed_delay.
  Duration allowed_delay{};
  Admission admission;
};

// What a server states in each answer.
struct ServerLoad {
  static ServerLoad decode_field(std::uint16_t field);
  std::uint16_t encode_field() const;

  // See Pacer::is_busy.
  bool is_busy = false;
  // See AdmissionController.
  std::uint8_t admitted_percent = all_percent;
};

struct Frame {
  FrameHeader header;
  std::string_view body;

  std::size_t get_size() const;
};

// Returns the size of the first frame of `data`, or that of its header if that is incomplete.
std::size_t get_frame_size(std::string_view data);

// Returns the first frame of `data`, or nullopt if it is incomplete.
Result<std::optional<Frame>> parse_frame(std::string_view data, std::size_t body_limit_bytes);

// Appends the header of a frame whose body has `body_bytes`.
void append_frame_header(std::string& output, const FrameHeader& header, std::size_t body_bytes);

// Some bytes of an encoded frame.
struct FramePart {
  std::string_view bytes;
  // Null if the bytes are borrowed from the frame's message.
  SharedBytes owner;
};

// A frame before it is encoded. It refers to the arguments of create().
class OutgoingFrame {
 public:
  // `body` may be null. Fails with exceeded_memory_limit past max_body_bytes.
  static Result<OutgoingFrame> create(const FrameHeader& header,
                                      const google::protobuf::MessageLite* body,
                                      std::span<const SharedField> shared_fields = {});

  const FrameHeader& get_header() const { return *header_; }
  std::size_t get_body_bytes() const { return body_bytes_; }
  void write_to(Stream& stream) const;
  // The frame is the concatenation of the result, none of which is empty. With `may_borrow`, the
  // message's large fields are not copied, and must not change while the result is in use.
  std::vector<FramePart> encode_parts(bool may_borrow) const;

 private:
  OutgoingFrame() = default;
  void append_message(std::string& output) const;

  const FrameHeader* header_ = nullptr;
  const google::protobuf::MessageLite* body_ = nullptr;
  std::span<const SharedField> shared_fields_;
  std::size_t message_bytes_ = 0;
  std::size_t body_bytes_ = 0;
};

// Writes a whole frame; `body` may be null. Fails, writing nothing, past max_body_bytes.
Status write_frame(Stream& stream, const FrameHeader& header,
                   const google::protobuf::MessageLite* body);

bool parse_body(std::string_view body, google::protobuf::MessageLite& message);
ErrorBody make_error_body(const Error& error);
Error parse_error_body(std::string_view body);

}  // namespace waybill::rpc
