#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/prefetch.h"
#include "base/result.h"
#include "base/time.h"
#include "runtime/input_buffer.h"

namespace waybill {

using SharedBytes = std::shared_ptr<const std::string>;

class Network;
class Stream;

// A connection between two event loops of one process. Any thread may own it. Destruction closes
// the connection.
class DetachedStream {
 public:
  virtual ~DetachedStream() = default;
  // Call it once, on the thread of the loop that `network` belongs to.
  virtual std::unique_ptr<Stream> attach_to(Network& network) = 0;
};

// Callbacks of a Stream. They run on the loop thread, never inside a call to the Stream, and each
// may destroy the Stream.
class StreamHandler {
 public:
  // Receives all unconsumed input, valid only during the call, and returns how many leading bytes
  // it consumed. The rest is passed again with the next input, so bound the frame size.
  virtual std::size_t handle_data(std::string_view data) = 0;
  // The connection failed or the peer closed it. No callback follows.
  virtual void handle_close(const Error& error) = 0;
  // The input has ended, but the peer may have closed only its own direction and still await
  // output. To defer handle_close, pause the stream and return a deadline: it then follows when
  // reading resumes, or at that deadline. Must not destroy the stream.
  virtual std::optional<MonotonicTime> defer_close() { return std::nullopt; }
  // All output so far has been passed to the kernel.
  virtual void handle_drain() {}
  // Input is about to be received, which takes longer than loading the memory that it will use.
  virtual void prefetch_state() const {}
  // The peer of a TLS listener sent `input` in plain text. Returns the bytes to send, in plain
  // text, before the connection closes.
  virtual std::string refuse_plain_text(std::string_view /*input*/) { return {}; }

 protected:
  ~StreamHandler() = default;
};

// A byte stream. Output is buffered without limit and sent with one system call at the end of the
// turn. Destruction sends the output that the kernel accepts at once, then closes the connection.
class Stream {
 public:
  // A copy of fewer bytes costs less than a separate piece of output.
  static constexpr std::size_t min_shared_output_bytes = 8192;

  // Output that belongs before the byte at `offset` of a buffer of copied output.
  struct SharedOutput {
    std::size_t offset;
    std::string_view bytes;
    SharedBytes owner;
  };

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
  // Returns the memory of the output buffer, unless that holds output.
  std::string release_output_buffer() {
    return output_.empty() ? std::move(output_) : std::string();
  }
  void write(std::string_view bytes) { get_output_buffer().append(bytes); }
  // Like write, but a large string is passed to the kernel without a copy.
  void write_shared(const SharedBytes& bytes) { write_shared(bytes, *bytes); }
  // Writes only `part`, which lies within `owner`.
  void write_shared(const SharedBytes& owner, std::string_view part);

  // For handle_data. If it leaves input unconsumed, that input and what follows it are
  // received directly into one buffer, up to `byte_count` bytes in all.
  void reserve_input(std::size_t byte_count) { reserved_input_bytes_ = byte_count; }

  // While paused, handle_data is not called. Resuming passes the unconsumed input again. Neither
  // makes a system call unless input arrives during the pause.
  void pause_reading() { is_paused_ = true; }
  void resume_reading();

  // From now on, this connection to another node does not wake a paced loop between ticks.
  virtual void allow_pacing() {}
  // A turn of the loop serves only a few of the ready streams that are bulk. Not for a connection
  // to another node.
  virtual void set_bulk(bool /*is_bulk*/) {}

  // Takes an established connection to another node out of its loop. Returns null, with no effect,
  // if it has failed or has unsent output. Afterwards the stream may only be passed to take_buffers
  // and destroyed. Neither function may be called within a callback of the streams.
  virtual std::unique_ptr<DetachedStream> detach() { return nullptr; }
  // Makes this new stream continue `other`: takes its unconsumed input, its pause, and its output,
  // none of which may have been sent.
  void take_buffers(Stream& other);
  bool has_unconsumed_input() const { return !input_.empty(); }

  // Adds the memory that a small write uses.
  void list_memory(PrefetchList& list) const;

  virtual std::size_t get_unsent_bytes() const = 0;
  // "host:port"
  virtual const std::string& get_peer_address() const = 0;
  // Whether the connection was established. If not, the peer has received nothing.
  virtual bool was_connected() const = 0;
  // Whether the peer's host has accepted the connection, but the peer may not have finished the TLS
  // handshake: it has sent no data yet.
  virtual bool is_handshaking() const { return false; }
  // Whether the peer has presented a read-only certificate. Valid from the first input until the
  // stream is detached.
  virtual bool is_peer_read_only() const { return false; }

 protected:
  using OutputPieces = absl::InlinedVector<std::string_view, 64>;

  // write_shared copies fewer than `byte_count`.
  void set_min_shared_bytes(std::size_t byte_count) { min_shared_bytes_ = byte_count; }

  // Must arrange for the output buffer to be sent at the end of the turn.
  virtual void request_flush() = 0;
  // Must arrange for a later deliver_data({}), and for reading to continue.
  virtual void request_delivery() = 0;

  const StreamHandler* get_handler() const { return handler_; }
  // Each invokes the handler. The result is false if the handler destroyed the stream.
  bool deliver_data(std::string_view data);
  std::string deliver_plain_text(std::string_view input) {
    return handler_->refuse_plain_text(input);
  }
  void deliver_close(const Error& error) { handler_->handle_close(error); }
  std::optional<MonotonicTime> deliver_input_end() { return handler_->defer_close(); }
  bool deliver_drain();

  // Returns where to receive the rest of the input that reserve_input announced, if any.
  std::span<char> get_reserved_input() { return input_.get_space(reserved_input_bytes_); }
  // Like deliver_data, for the first `byte_count` bytes of get_reserved_input().
  bool deliver_reserved_input(std::size_t byte_count) {
    input_.commit_space(byte_count);
    return deliver_data({});
  }

  // Copies the shared strings into the output buffer, and returns that buffer.
  std::string& get_pending_output() {
    if (has_shared_output()) copy_shared_output();
    return output_;
  }
  std::size_t get_pending_bytes() const { return output_.size() + shared_output_bytes_; }
  bool has_shared_output() const { return !shared_output_.empty(); }
  // Returns the pending output after its first `sent_bytes`, as fewer than IOV_MAX pieces.
  OutputPieces list_pending_output(std::size_t sent_bytes) const;
  // Removes the output up to the end of the last shared string within its first `sent_bytes`, and
  // returns the number of bytes removed.
  std::size_t discard_shared_output(std::size_t sent_bytes);
  // Moves all pending output to the ends of `copied` and `shared`.
  void take_output(std::string& copied, std::vector<SharedOutput>& shared);
  bool is_paused() const { return is_paused_; }

 private:
  void copy_shared_output();

  StreamHandler* handler_ = nullptr;
  InputBuffer input_;
  std::size_t reserved_input_bytes_ = 0;
  std::string output_;
  std::vector<SharedOutput> shared_output_;
  std::size_t shared_output_bytes_ = 0;
  std::size_t min_shared_bytes_ = min_shared_output_bytes;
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
  // How long input waits to be read because more connections are ready than a turn takes.
  virtual Duration get_input_delay() const { return {}; }
};

struct HostAndPort {
  std::string host;
  std::uint16_t port = 0;
};

// Parses "host:port" or "[IPv6 address]:port".
Result<HostAndPort> parse_address(std::string_view address);

}  // namespace waybill
