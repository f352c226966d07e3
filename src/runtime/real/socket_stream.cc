#include "runtime/real/socket_stream.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "base/bytes.h"
#include "runtime/executor.h"

namespace waybill {
namespace {

constexpr Duration tls_handshake_timeout = 10s;
constexpr int client_keep_alive_seconds = 5;
constexpr int max_kernel_unsent_bytes = 128 * kibibyte;
// A drained output buffer keeps at most this capacity.
constexpr std::size_t max_idle_buffer_bytes = 256 * kibibyte;

void set_option(int socket, int level, int name, int value) {
  ::setsockopt(socket, level, name, &value, sizeof(value));
}

}  // namespace

SocketStream::SocketStream(const SocketEnvironment& environment, FileDescriptor socket,
                           std::string peer_address, const TlsContext* tls_context)
    : environment_(environment),
      peer_address_(std::move(peer_address)),
      was_connected_(true),
      setup_tasks_(environment.runtime) {
  attach_socket(std::move(socket), EPOLLIN);
  if (tls_context != nullptr) {
    tls_ = tls_context->make_server_session(socket_.get());
    setup_tasks_.spawn(enforce_handshake_timeout());
  }
}

SocketStream::SocketStream(const SocketEnvironment& environment, std::string peer_address,
                           Channel channel, const TlsContext* tls_context)
    : environment_(environment),
      peer_address_(std::move(peer_address)),
      has_priority_(channel == Channel::internal),
      setup_tasks_(environment.runtime) {
  setup_tasks_.spawn_inline(run_connect(channel, tls_context));
}

SocketStream::~SocketStream() {
  if (was_connected_ && socket_.is_open()) static_cast<void>(send_output());
  detach_socket();
}

Task<> SocketStream::run_connect(Channel channel, const TlsContext* tls_context) {
  Status status = co_await start_connect(channel, tls_context);
  if (!status.ok()) fail_stream(std::move(status).error());
}

Task<Status> SocketStream::start_connect(Channel channel, const TlsContext* tls_context) {
  CO_ASSIGN_OR_RETURN(const HostAndPort target, parse_address(peer_address_));
  Result<SocketAddress> address = resolve_address(target, true);
  if (!address.ok()) {
    address = co_await run_in_background(environment_.runtime, ThreadPool::resolver,
                                         [target] { return resolve_address(target, false); });
  }
  if (!address.ok()) co_return address.error();
  FileDescriptor socket(
      ::socket(address->storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open()) co_return make_system_error("create a socket for", peer_address_);
  // Lets a node listen on a port that this connection drew as its ephemeral port.
  set_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  if (::connect(socket.get(), address->get(), address->size) != 0 && errno != EINPROGRESS) {
    co_return make_system_error("connect to", peer_address_);
  }
  attach_socket(std::move(socket), EPOLLOUT);
  // Unlike internal RPC, a client sends nothing while it awaits a reply, so only a probe shows that
  // the server has rebooted.
  if (channel != Channel::internal)
    set_option(socket_.get(), IPPROTO_TCP, TCP_KEEPIDLE, client_keep_alive_seconds);
  if (tls_context != nullptr) tls_ = tls_context->make_client_session(socket_.get(), target.host);
  co_return {};
}

Task<> SocketStream::enforce_handshake_timeout() {
  co_await sleep_for(environment_.runtime, tls_handshake_timeout);
  if (socket_.is_open() && !tls_->is_established()) {
    fail_stream(make_error(ErrorCode::timeout, "no TLS handshake within {} ms",
                           to_milliseconds(tls_handshake_timeout)));
  }
}

void SocketStream::attach_socket(FileDescriptor socket, std::uint32_t events) {
  socket_ = std::move(socket);
  set_option(socket_.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  // Keep-alive probes release the connections of peers that lost power.
  set_option(socket_.get(), SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket_.get(), IPPROTO_TCP, TCP_KEEPIDLE, 120);
  set_option(socket_.get(), IPPROTO_TCP, TCP_KEEPINTVL, 10);
  // Output that the kernel holds can no longer be overtaken by more urgent output.
  set_option(socket_.get(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, max_kernel_unsent_bytes);
  interest_ = events;
  environment_.loop.add_descriptor(socket_.get(), events, *this);
}

void SocketStream::detach_socket() {
  if (!socket_.is_open()) return;
  environment_.loop.remove_descriptor(socket_.get(), *this);
  socket_ = FileDescriptor();
}

void SocketStream::update_interest() {
  const bool is_output_blocked = tls_ ? tls_->is_waiting_for_write() : get_unsent_bytes() > 0;
  const std::uint32_t interest =
      (is_input_blocked_ ? 0U : EPOLLIN) | (is_output_blocked ? EPOLLOUT : 0U);
  if (std::exchange(interest_, interest) != interest) {
    environment_.loop.modify_descriptor(socket_.get(), interest, *this);
  }
}

void SocketStream::fail_stream(Error error) {
  detach_socket();
  error.code = ErrorCode::unavailable;
  unreported_error_ = std::move(error);
  request_flush();
}

void SocketStream::request_delivery() {
  is_delivery_requested_ = true;
  request_flush();
}

Result<std::size_t> SocketStream::read_some(std::span<char> buffer) {
  if (tls_) return tls_->read_some(buffer);
  const ssize_t count = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
  if (count > 0) return static_cast<std::size_t>(count);
  if (count == 0) return make_error(ErrorCode::unavailable, "closed by {}", peer_address_);
  if (errno == EAGAIN) return std::size_t{0};
  return make_system_error("receive from", peer_address_);
}

Result<std::size_t> SocketStream::write_some(std::string_view bytes) {
  if (tls_) return tls_->write_some(bytes);
  return check_sent_count(::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
}

Result<std::size_t> SocketStream::write_pieces(std::span<const std::string_view> pieces) {
  std::vector<iovec> vectors;
  vectors.reserve(pieces.size());
  for (const std::string_view piece : pieces) {
    vectors.push_back({const_cast<char*>(piece.data()), piece.size()});
  }
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  return check_sent_count(::sendmsg(socket_.get(), &message, MSG_NOSIGNAL));
}

Result<std::size_t> SocketStream::check_sent_count(ssize_t count) const {
  if (count >= 0) return static_cast<std::size_t>(count);
  if (errno == EAGAIN) return std::size_t{0};
  return make_system_error("send to", peer_address_);
}

void SocketStream::receive_input() {
  const bool was_established = !tls_ || tls_->is_established();
  bool has_more = true;
  while (has_more) {
    const std::span<char> reserved = get_reserved_input();
    Result<std::size_t> count = read_some(reserved.empty() ? environment_.read_buffer : reserved);
    if (!count.ok()) return fail_stream(std::move(count).error());
    // The handshake may have held back output, or may itself wait to write.
    if (!was_established) request_flush();
    if (*count == 0) return;
    has_more = tls_ && tls_->has_buffered_input();
    const bool is_alive = reserved.empty() ? deliver_data({environment_.read_buffer.data(), *count})
                                           : deliver_reserved_input(*count);
    if (!is_alive) return;
    // The end of a frame is no reason to leave the frames behind it to the next turn.
    has_more = has_more || (*count == reserved.size() && !is_paused());
  }
}

Status SocketStream::send_output() {
  while (has_shared_output() && !tls_) {
    ASSIGN_OR_RETURN(const std::size_t count, write_pieces(list_pending_output(sent_bytes_)));
    if (count == 0) return {};
    sent_bytes_ += count;
    sent_bytes_ -= discard_shared_output(sent_bytes_);
  }
  std::string& output = get_pending_output();
  while (sent_bytes_ < output.size()) {
    ASSIGN_OR_RETURN(const std::size_t count,
                     write_some(std::string_view(output).substr(sent_bytes_)));
    if (count == 0) break;
    sent_bytes_ += count;
  }
  if (2 * sent_bytes_ >= output.size()) {
    output.erase(0, std::exchange(sent_bytes_, 0));
    if (output.empty() && output.capacity() > max_idle_buffer_bytes) output.shrink_to_fit();
  }
  return {};
}

void SocketStream::handle_events(std::uint32_t events) {
  if (!was_connected_) {
    int error_number = 0;
    socklen_t size = sizeof(error_number);
    ::getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
    if (error_number != 0) {
      return fail_stream(make_system_error("connect to", peer_address_, error_number));
    }
    was_connected_ = true;
    if (has_priority_) environment_.loop.prioritize_descriptor(socket_.get(), *this);
    return request_flush();
  }
  if ((events & EPOLLOUT) != 0) request_flush();
  const bool is_broken = (events & (EPOLLHUP | EPOLLERR)) != 0;
  if (is_paused() && !is_broken) {
    if ((events & EPOLLIN) != 0) is_input_blocked_ = true;
    return request_flush();
  }
  if (events != EPOLLOUT || (tls_ && !tls_->is_established())) receive_input();
}

void SocketStream::handle_end_of_turn() {
  if (unreported_error_) return deliver_close(*std::exchange(unreported_error_, std::nullopt));
  if (!socket_.is_open() || !was_connected_) return;
  if (std::exchange(is_delivery_requested_, false)) {
    is_input_blocked_ = false;
    if (!deliver_data({})) return;
  }
  // The handler may answer a drain with more output, which is sent too for up to one quantum.
  std::optional<MonotonicTime> deadline;
  while (true) {
    const bool had_output = get_unsent_bytes() > 0;
    Status status = send_output();
    if (!status.ok()) return fail_stream(std::move(status).error());
    update_interest();
    if (!had_output || get_unsent_bytes() > 0 || !deliver_drain()) return;
    if (get_unsent_bytes() == 0) return;
    const MonotonicTime now = read_boot_clock();
    if (!deadline) deadline = now + Scheduler::get_quantum();
    if (now >= *deadline) return;
  }
}

}  // namespace waybill
