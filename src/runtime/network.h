#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"

namespace waybill {

// Callbacks of a Stream. They run on the loop thread, never inside a call to the Stream, and each
// may destroy the Stream.
class StreamHandler {
 public:
  // Receives all unconsumed input, valid only during the call, and returns how many leading bytes
  // it consumed. The rest is passed again with the next input, so bound the frame size.
  virtual std::size_t handle_data(std::string_view data) = 0;
  // The connection failed or the peer closed it. No callback follows.
  virtual void handle_close(const Error& error) = 0;
  // All output so far has been passed to the kernel.
  virtual void handle_drain() {}

 protected:
  ~StreamHandler() = default;
};

// A byte stream. Output is buffered without limit and sent with one system call at the end of the
// turn. Destruction sends the output that the kernel accepts at once, then closes the connection.
class Stream {
 public:
  Stream() = default;
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  virtual ~Stream();

  // Must be called before control returns to the event loop.
  void set_handler(StreamHandler& handler) { handler_ = &handler; }

  // Returns the buffer to append output to. Do not keep it across a suspension.
  std::string& get_output_buffer() {
    request_flush();
    return output_;
  }
  // Frees the output buffer if it is empty.
  void release_output_buffer() {
    if (output_.empty()) output_.shrink_to_fit();
  }
  void write(std::string_view bytes) { get_output_buffer().append(bytes); }

  // While paused, handle_data is not called. Resuming passes the unconsumed input again. Neither
  // makes a system call unless input arrives during the pause.
  void pause_reading() { is_paused_ = true; }
  void resume_reading();

  virtual std::size_t get_unsent_bytes() const = 0;
  // "host:port"
  virtual const std::string& get_peer_address() const = 0;
  // Whether the connection was established. If not, the peer has received nothing.
  virtual bool was_connected() const = 0;

 protected:
  // Must arrange for the output buffer to be sent at the end of the turn.
  virtual void request_flush() = 0;
  // Must arrange for a later deliver_data({}), and for reading to continue.
  virtual void request_delivery() = 0;

  // Each invokes the handler. deliver_data returns false if the handler destroyed the stream.
  bool deliver_data(std::string_view data);
  void deliver_close(const Error& error) { handler_->handle_close(error); }
  void deliver_drain() { handler_->handle_drain(); }

  std::string& get_pending_output() { return output_; }
  const std::string& get_pending_output() const { return output_; }
  bool is_paused() const { return is_paused_; }

 private:
  StreamHandler* handler_ = nullptr;
  std::string input_;
  std::string output_;
  bool is_paused_ = false;
  bool* is_destroyed_ = nullptr;
};

// What a connection is for, which decides its TLS mode when the runtime has credentials.
enum class Channel : std::uint8_t {
  plain,     // Never TLS.
  client,    // TLS; only the server presents a certificate.
  internal,  // Mutual TLS. Carries only whole RPC frames in each turn's output.
};

// Stops accepting connections when destroyed.
class Listener {
 public:
  virtual ~Listener() = default;
  // Returns the bound port, which is useful after listening on port 0.
  virtual std::uint16_t get_port() const = 0;
};

// Addresses are "host:port".
class Network {
 public:
  using AcceptHandler = std::function<void(std::unique_ptr<Stream>)>;

  virtual ~Network() = default;
  virtual Result<std::unique_ptr<Listener>> listen(const std::string& address, Channel channel,
                                                   AcceptHandler handle_accept) = 0;
  // Returns at once. Output is buffered until connected; a failure arrives as handle_close. There
  // is no connection timeout: the caller destroys a stream that stays silent.
  virtual std::unique_ptr<Stream> connect(const std::string& address, Channel channel) = 0;
};

struct HostAndPort {
  std::string host;
  std::uint16_t port = 0;
};

// Parses "host:port" or "[IPv6 address]:port".
Result<HostAndPort> parse_address(std::string_view address);

}  // namespace waybill
