#include "runtime/buffered_stream.h"

#include "base/work_sizes.h"

namespace waybill {

BufferedStream::BufferedStream(Runtime& runtime, std::unique_ptr<Stream> stream)
    : stream_(std::move(stream)), readable_(runtime), drained_(runtime) {
  stream_->set_handler(*this);
}

Task<Status> BufferedStream::read_at_least(std::size_t byte_count, MonotonicTime deadline) {
  requested_bytes_ = byte_count;
  while (input_.size() < byte_count) {
    if (is_closed()) co_return describe_failure();
    stream_->resume_reading();
    const bool notified = co_await readable_.wait(deadline);
    if (!notified) co_return describe_failure();
  }
  co_return {};
}

Task<Status> BufferedStream::wait_until_sent(MonotonicTime deadline) {
  while (stream_->get_unsent_bytes() > 0) {
    if (is_closed()) co_return describe_failure();
    const bool notified = co_await drained_.wait(deadline);
    if (!notified) co_return describe_failure();
  }
  co_return {};
}

std::size_t BufferedStream::handle_data(std::string_view data) {
  input_.append(data);
  if (input_.size() >= requested_bytes_) readable_.notify_all();
  if (input_.size() > requested_bytes_ + work_sizes::piece_bytes) stream_->pause_reading();
  return data.size();
}

void BufferedStream::handle_close(const Error& error) {
  close_error_ = error;
  readable_.notify_all();
  drained_.notify_all();
}

void BufferedStream::handle_drain() { drained_.notify_all(); }

Error BufferedStream::describe_failure() const {
  return close_error_.value_or(make_error(ErrorCode::timeout, "timeout on the connection to {}",
                                          stream_->get_peer_address()));
}

}  // namespace waybill
