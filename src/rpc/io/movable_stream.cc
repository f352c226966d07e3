#include "rpc/io/movable_stream.h"

#include "rpc/io/io_thread.h"

namespace waybill::rpc {

ProxyStream& MovableStream::get_proxy() const { return static_cast<ProxyStream&>(*stream_); }

MonotonicTime MovableStream::get_input_time() const {
  const MonotonicTime now = runtime_.get_scheduler().get_recent_time();
  return thread_ == nullptr ? now : std::min(now, get_proxy().get_input_time());
}

void MovableStream::move_to(IoThread* target) {
  if (target == thread_) return;
  if (thread_ == nullptr) {
    std::unique_ptr<DetachedStream> socket = stream_->detach();
    if (!socket) return;
    WAYBILL_PROBE(runtime_, "connection_moved_to_thread");
    thread_ = target;
    replace_stream(
        std::make_unique<ProxyStream>(*target, std::move(socket), stream_->get_peer_address()));
  } else if (!get_proxy().is_returning()) {
    get_proxy().request_return([this, target](std::unique_ptr<DetachedStream> socket) {
      thread_ = target;
      if (target != nullptr) {
        WAYBILL_PROBE(runtime_, "connection_moved_between_threads");
        return get_proxy().set_socket(*target, std::move(socket));
      }
      WAYBILL_PROBE(runtime_, "connection_moved_to_loop");
      replace_stream(socket->attach_to(runtime_.get_network()));
    });
  }
}

void MovableStream::replace_stream(std::unique_ptr<Stream> stream) {
  stream->take_buffers(*stream_);
  stream_ = std::move(stream);
  handle_replacement_();
}

}  // namespace waybill::rpc
