#pragma once

#include <functional>
#include <memory>

#include "runtime/network.h"
#include "runtime/scheduler.h"

namespace waybill {
class Runtime;
}

namespace waybill::rpc {

class IoThread;
class ProxyStream;

// Owns the stream of a connection whose socket can move between the state loop and I/O threads.
// Neither input nor output is lost or reordered by a move.
class MovableStream : public ListHook<> {
 public:
  // `handle_replacement` is called when another Stream object continues the connection. It must set
  // that stream's handler. A handle_drain that was due for the previous stream does not arrive.
  MovableStream(Runtime& runtime, std::unique_ptr<Stream> stream,
                std::function<void()> handle_replacement)
      : runtime_(runtime),
        stream_(std::move(stream)),
        handle_replacement_(std::move(handle_replacement)) {}

  Stream& operator*() const { return *stream_; }
  Stream* operator->() const { return stream_.get(); }
  // Requires a stream that has never moved.
  std::unique_ptr<Stream> release() { return std::move(stream_); }

  // During handle_data, when the input left its socket.
  MonotonicTime get_input_time() const;

  // Null for the state loop.
  IoThread* get_thread() const { return thread_; }
  // Starts a move, unless one is in progress. A socket with unsent output stays where it is. Not
  // within a callback of the stream.
  void move_to(IoThread* target);

 private:
  void replace_stream(std::unique_ptr<Stream> stream);
  ProxyStream& get_proxy() const;

  Runtime& runtime_;
  // A ProxyStream unless thread_ is null.
  std::unique_ptr<Stream> stream_;
  IoThread* thread_ = nullptr;
  std::function<void()> handle_replacement_;
};

}  // namespace waybill::rpc
