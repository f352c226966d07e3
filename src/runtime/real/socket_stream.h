#pragma once

#include <optional>
#include <span>
#include <string>

#include "runtime/network.h"
#include "runtime/real/event_loop.h"
#include "runtime/real/name_resolver.h"
#include "runtime/real/tls.h"
#include "runtime/task_group.h"

namespace waybill {

// What all sockets of one loop share.
struct SocketEnvironment {
  Runtime& runtime;
  EventLoop& loop;
  NameResolver& resolver;
  std::span<char> read_buffer;
};

// Sets the options of every connection. Accepted sockets inherit them from their listener.
void configure_socket(int socket);

// A TCP connection, with TLS if `tls_context` is not null.
// A listener may link it in a list, which it leaves when its TLS handshake ends.
class SocketStream final : Pollable, public Stream, public ListHook<SocketStream> {
 public:
  // Wraps an accepted socket.
  SocketStream(const SocketEnvironment& environment, FileDescriptor socket,
               std::string peer_address, Channel channel, const TlsContext* tls_context);
  // Starts to connect.
  SocketStream(const SocketEnvironment& environment, std::string peer_address, Channel channel,
               const TlsContext* tls_context);
  // Continues a connection to another node that was detached.
  SocketStream(const SocketEnvironment& environment, FileDescriptor socket,
               std::optional<TlsSession> tls, std::string peer_address);
  ~SocketStream() override;

  std::size_t get_unsent_bytes() const override { return get_pending_bytes() - sent_bytes_; }
  const std::string& get_peer_address() const override { return peer_address_; }
  bool was_connected() const override { return was_connected_; }
  bool is_handshaking() const override { return is_handshaking_; }
  bool is_peer_read_only() const override { return tls_ && tls_->is_peer_read_only(); }
  void allow_pacing() override;
  void set_bulk(bool is_bulk) override;
  std::unique_ptr<DetachedStream> detach() override;

  // Closes an accepted stream that is still in its TLS handshake.
  void abort_handshake();

 private:
  void request_flush() override;
  void request_delivery() override;
  void handle_events(std::uint32_t events) override;
  void handle_end_of_turn() override;
  void prefetch_handler() const override;

  Task<> run_setup(Task<Status> setup);
  Task<Status> connect_socket(Channel channel, const TlsContext* tls_context);
  Task<Status> secure_socket(FileDescriptor socket, TlsContext context,
                             std::optional<std::string> server_host);
  void attach_socket(FileDescriptor socket);
  void close_socket();
  void stop_polling();
  void update_interest();
  // Has update_interest called at the end of the turn, if it may change EPOLLET.
  void update_triggering();
  // Closes the socket now and reports `error` to the handler at the end of the turn.
  void fail_stream(Error error);
  // Fails the stream after a failed read, at once unless the handler defers that.
  void end_input(Error error);
  Task<> fail_at_deadline(MonotonicTime deadline, Error error);

  // Each returns the number of bytes transferred, which is 0 if the call would block.
  Result<std::size_t> read_some(std::span<char> buffer);
  Result<std::size_t> write_some(std::string_view bytes);
  Result<std::size_t> write_pieces(std::span<const std::string_view> pieces);
  Result<std::size_t> check_sent_count(ssize_t count) const;
  // Input that TLS has taken from the socket, and that epoll therefore does not report.
  bool has_buffered_input() const { return tls_ && tls_->has_buffered_input(); }
  // Each returns false if the input has ended or the handler has destroyed the stream.
  bool receive_input();
  bool receive_some_input();
  // Stops after about `max_bytes`.
  Status send_output(std::size_t max_bytes = std::string::npos);
  Status send_large_output();
  // Call it when a transfer is unfinished at the end of its step.
  void record_large_transfer();

  const SocketEnvironment& environment_;
  std::string peer_address_;
  // Open from the end of the set-up until the stream fails.
  FileDescriptor socket_;
  std::optional<TlsSession> tls_;
  // Length of the prefix of the output buffer that the kernel has accepted.
  std::size_t sent_bytes_ = 0;
  std::uint32_t interest_ = 0;
  bool was_connected_ = false;
  bool is_handshaking_ = false;
  // To or from another node. Its large messages are interleaved with urgent ones.
  bool is_internal_;
  // An outgoing connection to another node, whose input finishes work that is in progress.
  bool has_priority_ = false;
  // Its input starts a turn between the ticks of a paced loop.
  bool is_urgent_ = is_internal_;
  bool is_bulk_ = false;
  // Input arrived while paused, so the socket is not polled for more.
  bool is_input_blocked_ = false;
  // The socket may have input for which epoll has no further edge.
  bool may_have_input_ = false;
  bool has_peer_closed_ = false;
  bool has_input_ended_ = false;
  // The last input was large, so the next one probably continues a large message.
  bool has_large_input_ = false;
  // handle_end_of_turn must read.
  bool is_input_deferred_ = false;
  bool is_delivery_requested_ = false;
  std::optional<Error> unreported_error_;
  TaskGroup setup_tasks_;
};

}  // namespace waybill
