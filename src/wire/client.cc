#include "wire/client.h"

#include <limits>

namespace waybill::wire {

Client::Client(Runtime& runtime, std::string address, Channel channel)
    : runtime_(runtime), address_(std::move(address)), channel_(channel), finished_(runtime) {}

Task<Result<std::string_view>> Client::run_command(std::string_view body, MonotonicTime deadline,
                                                   DocumentSequence sequence) {
  if (!is_open()) {
    stream_ = runtime_.get_network().connect(address_, channel_);
    stream_->set_handler(*this);
  }
  request_id_ = request_id_ % std::numeric_limits<std::int32_t>::max() + 1;
  std::string& output = stream_->get_output_buffer();
  const std::size_t frame_offset = begin_message(output, request_id_, 0);
  output.append(body);
  if (!sequence.identifier.empty()) append_sequence(output, sequence);
  finish_frame(output, frame_offset);

  failure_.reset();
  is_awaiting_reply_ = true;
  co_await finished_.wait(deadline);
  if (is_awaiting_reply_) {
    handle_close(make_error(ErrorCode::timeout, "no reply from {} by the deadline", address_));
  }
  if (failure_) co_return *failure_;
  co_return std::string_view(reply_);
}

std::size_t Client::handle_data(std::string_view data) {
  if (data.empty()) return 0;
  const Result<std::size_t> consumed_bytes = consume_reply(data);
  if (consumed_bytes.ok()) return *consumed_bytes;
  handle_close(consumed_bytes.error());
  return 0;
}

Result<std::size_t> Client::consume_reply(std::string_view data) {
  ASSIGN_OR_RETURN(const std::size_t frame_size, get_frame_size(data));
  if (frame_size > data.size()) {
    stream_->reserve_input(frame_size);
    return std::size_t{0};
  }
  ASSIGN_OR_RETURN(const Message message, parse_message(data.substr(0, frame_size)));
  if (!is_awaiting_reply_ || message.response_to != request_id_) {
    return make_error(ErrorCode::protocol_error, "unexpected reply from {} with responseTo={}",
                      address_, message.response_to);
  }
  reply_.assign(message.body);
  is_awaiting_reply_ = false;
  finished_.notify_one();
  return frame_size;
}

void Client::handle_close(const Error& error) {
  if (is_awaiting_reply_) {
    failure_ = error;
    failure_->outcome_unknown = stream_ != nullptr && stream_->was_connected();
    is_awaiting_reply_ = false;
    finished_.notify_one();
  }
  stream_.reset();
}

}  // namespace waybill::wire
