#include "runtime/real/socket_stream.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "base/bytes.h"
#include "base/prefetch.h"
#include "runtime/executor.h"
#include "runtime/real/socket_network.h"
#include "runtime/real/socket_readiness.h"
#include "runtime/real/tls_handshake.h"

namespace waybill {
namespace {

constexpr Duration tls_handshake_timeout = 10s;
constexpr int client_keep_alive_seconds = 5;
// A client's larger message is transferred in steps of this size.
constexpr std::size_t large_transfer_bytes = 128 * kibibyte;
constexpr std::uint32_t input_events = EPOLLIN | EPOLLRDHUP;
// Edge-triggered, because a paused stream leaves its input unread.
constexpr std::uint32_t urgent_events = input_events | EPOLLOUT | EPOLLET;
// The fields of a typical StreamHandler that every input uses.
constexpr std::size_t prefetched_handler_bytes = 512;
// A member's documents are in the CPU's cache, but its many connections' output buffers are not. So
// the kernel copies a document from where it is stored.
constexpr std::size_t min_gathered_bytes = kibibyte;
// A drained output buffer keeps at most this capacity.
constexpr std::size_t max_idle_buffer_bytes = 256 * kibibyte;

void set_option(int socket, int level, int name, int value) {
  ::setsockopt(socket, level, name, &value, sizeof(value));
}

class DetachedSocket final : public DetachedStream {
 public:
  DetachedSocket(TlsSocket socket, std::string peer_address)
      : socket_(std::move(socket)), peer_address_(std::move(peer_address)) {}

  std::unique_ptr<Stream> attach_to(Network& network) override {
    return std::make_unique<SocketStream>(static_cast<SocketNetwork&>(network).get_environment(),
                                          std::move(socket_.socket), std::move(socket_.session),
                                          std::move(peer_address_));
  }

 private:
  TlsSocket socket_;
  std::string peer_address_;
};

}  // namespace

void configure_socket(int socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // Keep-alive probes release the connections of peers that lost power.
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 120);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 10);
  // Output that the kernel holds can no longer be overtaken by more urgent output.
  set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, large_transfer_bytes);
  // Lets a node listen on a port that a connection drew as its ephemeral port, or has just left.
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
}

SocketStream::SocketStream(const SocketEnvironment& environment, FileDescriptor socket,
                           std::string peer_address, Channel channel, const TlsContext* tls_context)
    : environment_(environment),
      peer_address_(std::move(peer_address)),
      was_connected_(true),
      is_internal_(channel == Channel::internal),
      setup_tasks_(environment.runtime) {
  if (tls_context == nullptr) {
    attach_socket(std::move(socket));
  } else {
    setup_tasks_.spawn_inline(run_setup(secure_socket(std::move(socket), *tls_context, {})));
  }
}

SocketStream::SocketStream(const SocketEnvironment& environment, std::string peer_address,
                           Channel channel, const TlsContext* tls_context)
    : environment_(environment),
      peer_address_(std::move(peer_address)),
      is_internal_(channel == Channel::internal),
      has_priority_(is_internal_),
      setup_tasks_(environment.runtime, WorkClass::control) {
  setup_tasks_.spawn_inline(run_setup(connect_socket(channel, tls_context)));
}

SocketStream::SocketStream(const SocketEnvironment& environment, FileDescriptor socket,
                           std::optional<TlsSession> tls, std::string peer_address)
    : SocketStream(environment, std::move(socket), std::move(peer_address), Channel::internal,
                   nullptr) {
  tls_ = std::move(tls);
  if (tls_) set_min_shared_bytes(min_shared_output_bytes);
  if (has_buffered_input()) request_delivery();
}

SocketStream::~SocketStream() {
  if (socket_.is_open()) static_cast<void>(send_output());
  close_socket();
}

Task<> SocketStream::run_setup(Task<Status> setup) {
  Status status = co_await setup;
  ListHook<SocketStream>::unlink();
  if (!status.ok()) fail_stream(std::move(status).error());
}

void SocketStream::abort_handshake() {
  ListHook<SocketStream>::unlink();
  setup_tasks_.cancel_all();
  fail_stream(make_error(ErrorCode::unavailable, "too many TLS handshakes are in progress"));
}

Task<Status> SocketStream::connect_socket(Channel channel, const TlsContext* tls_context) {
  CO_ASSIGN_OR_RETURN(const HostAndPort target, parse_address(peer_address_));
  CO_ASSIGN_OR_RETURN(const SocketAddress address, co_await environment_.resolver.resolve(target));
  FileDescriptor socket(
      ::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open()) co_return make_system_error("create a socket for", peer_address_);
  configure_socket(socket.get());
  // Unlike internal RPC, a client sends nothing while it awaits a reply, so only a probe shows that
  // the server has rebooted.
  if (channel != Channel::internal) {
    set_option(socket.get(), IPPROTO_TCP, TCP_KEEPIDLE, client_keep_alive_seconds);
  }
  if (::connect(socket.get(), address.get(), address.size) != 0 && errno != EINPROGRESS) {
    co_return make_system_error("connect to", peer_address_);
  }
  co_await SocketReadiness::wait_until_ready(environment_.runtime, environment_.loop, socket.get(),
                                             EPOLLOUT);
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  ::getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
  if (error_number != 0) co_return make_system_error("connect to", peer_address_, error_number);
  if (tls_context != nullptr) {
    co_return co_await secure_socket(std::move(socket), *tls_context, target.host);
  }
  attach_socket(std::move(socket));
  co_return {};
}

Task<Status> SocketStream::secure_socket(FileDescriptor socket, TlsContext context,
                                         std::optional<std::string> server_host) {
  Runtime& runtime = environment_.runtime;
  is_handshaking_ = true;
  std::optional<Result<TlsSocket>> result = co_await run_with_deadline(
      runtime,
      run_tls_handshake(runtime, environment_.loop, std::move(context), std::move(socket),
                        std::move(server_host),
                        [this](auto input) { return deliver_plain_text(input); }),
      runtime.get_deadline_after(tls_handshake_timeout));
  if (!result) {
    co_return make_error(ErrorCode::timeout, "no TLS handshake within {} ms",
                         to_milliseconds(tls_handshake_timeout));
  }
  CO_ASSIGN_OR_RETURN(TlsSocket secured, *std::move(result));
  tls_ = std::move(secured.session);
  attach_socket(std::move(secured.socket));
  co_return {};
}

void SocketStream::attach_socket(FileDescriptor socket) {
  socket_ = std::move(socket);
  was_connected_ = true;
  if (is_internal_ && !tls_) set_min_shared_bytes(min_gathered_bytes);
  interest_ = input_events;
  environment_.loop.add_descriptor(socket_.get(), interest_, *this, is_bulk_);
  if (is_urgent_) environment_.loop.add_urgent_descriptor(socket_.get(), urgent_events, *this);
  if (has_priority_) environment_.loop.prioritize_descriptor(socket_.get(), *this);
  if (get_unsent_bytes() > 0) request_flush();
}

void SocketStream::allow_pacing() {
  if (std::exchange(is_urgent_, false) && socket_.is_open()) {
    environment_.loop.remove_urgent_descriptor(socket_.get());
  }
}

void SocketStream::set_bulk(bool is_bulk) {
  CHECK(!is_internal_);
  const bool was_bulk = std::exchange(is_bulk_, is_bulk);
  if (was_bulk == is_bulk || !socket_.is_open()) return;
  environment_.loop.remove_descriptor(socket_.get(), *this, was_bulk);
  environment_.loop.add_descriptor(socket_.get(), interest_, *this, is_bulk);
}

std::unique_ptr<DetachedStream> SocketStream::detach() {
  CHECK(is_internal_);
  if (!socket_.is_open() || get_unsent_bytes() > 0) return nullptr;
  stop_polling();
  return std::make_unique<DetachedSocket>(
      TlsSocket{std::exchange(socket_, FileDescriptor()), std::exchange(tls_, {})}, peer_address_);
}

void SocketStream::stop_polling() {
  allow_pacing();
  environment_.loop.remove_descriptor(socket_.get(), *this, is_bulk_);
}

void SocketStream::close_socket() {
  if (!socket_.is_open()) return;
  stop_polling();
  TlsSocket closed{std::exchange(socket_, FileDescriptor()), std::exchange(tls_, {})};
  // Thousands of clients may disconnect at once.
  if (closed.session && !is_internal_)
    destroy_in_background(environment_.runtime, std::move(closed));
}

void SocketStream::update_interest() {
  const bool is_output_blocked = get_unsent_bytes() > 0;
  // Epoll polls a level-triggered socket again in the turn after each event, when the socket has
  // left the CPU's cache. So a socket is level-triggered only while it has unfinished transfers.
  const std::uint32_t interest = (is_input_blocked_ ? 0U : input_events) |
                                 (is_output_blocked ? EPOLLOUT : 0U) |
                                 (is_output_blocked || may_have_input_ ? 0U : EPOLLET);
  if (std::exchange(interest_, interest) != interest) {
    environment_.loop.modify_descriptor(socket_.get(), interest, *this, is_bulk_);
  }
}

void SocketStream::fail_stream(Error error) {
  close_socket();
  error.code = ErrorCode::unavailable;
  unreported_error_ = std::move(error);
  request_flush();
}

void SocketStream::end_input(Error error) {
  const std::optional<MonotonicTime> deadline =
      std::exchange(has_input_ended_, true) ? std::nullopt : deliver_input_end();
  if (!deadline) {
    if (!is_internal_) std::ignore = send_output(large_transfer_bytes);
    return fail_stream(std::move(error));
  }
  CHECK(is_paused());
  is_input_blocked_ = may_have_input_ = true;
  request_flush();
  setup_tasks_.spawn(fail_at_deadline(*deadline, std::move(error)), WorkClass::point);
}

Task<> SocketStream::fail_at_deadline(MonotonicTime deadline, Error error) {
  co_await sleep_until(environment_.runtime, deadline);
  if (socket_.is_open()) end_input(std::move(error));
}

void SocketStream::request_flush() {
  if (tls_) tls_->prefetch_state();
  environment_.loop.request_end_of_turn(*this, has_priority_);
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
  absl::InlinedVector<iovec, 64> vectors;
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

bool SocketStream::receive_input() {
  if (is_internal_ || !has_large_input_) return receive_some_input();
  EventLoop& loop = environment_.loop;
  if (!loop.is_transfer_phase() || !loop.has_transfer_budget()) {
    is_input_deferred_ = !loop.is_transfer_phase() || has_buffered_input();
    if (is_input_deferred_) request_flush();
    return true;
  }
  const MonotonicTime start_time = read_boot_clock();
  const bool is_open = receive_some_input();
  loop.charge_transfer(read_boot_clock() - start_time);
  return is_open;
}

bool SocketStream::receive_some_input() {
  has_large_input_ = false;
  // The system call takes longer than these loads.
  get_handler()->prefetch_state();
  for (std::size_t total_bytes = 0; total_bytes < large_transfer_bytes;) {
    const std::span<char> reserved = get_reserved_input();
    std::span<char> buffer = reserved.empty() ? environment_.read_buffer : reserved;
    if (!is_internal_) buffer = buffer.first(std::min(buffer.size(), large_transfer_bytes));
    Result<std::size_t> count = read_some(buffer);
    if (!count.ok()) {
      end_input(std::move(count).error());
      return false;
    }
    // The end of the input follows the last data without an event of its own.
    may_have_input_ =
        has_peer_closed_ || (tls_ ? !tls_->is_socket_drained() : *count == buffer.size());
    if (*count == 0) return true;
    is_handshaking_ = false;
    total_bytes += *count;
    has_large_input_ = total_bytes >= large_transfer_bytes / 2;
    if (has_large_input_ && is_urgent_) environment_.loop.expect_input();
    const bool is_alive = reserved.empty() ? deliver_data({environment_.read_buffer.data(), *count})
                                           : deliver_reserved_input(*count);
    if (!is_alive) return false;
    // The end of a frame is no reason to leave the frames behind it to the next turn.
    if (is_paused() || (*count != reserved.size() && !has_buffered_input())) return true;
  }
  if (has_buffered_input()) request_delivery();
  record_large_transfer();
  return true;
}

void SocketStream::record_large_transfer() {
  Runtime& runtime = environment_.runtime;
  if (!is_urgent_) runtime.get_pacer().record_bulk_turn(runtime.get_scheduler().get_recent_time());
}

Status SocketStream::send_large_output() {
  EventLoop& loop = environment_.loop;
  if (!loop.is_transfer_phase()) request_flush();
  if (!loop.is_transfer_phase() || !loop.has_transfer_budget()) return {};
  const MonotonicTime start_time = read_boot_clock();
  Status status = send_output(large_transfer_bytes);
  loop.charge_transfer(read_boot_clock() - start_time);
  return status;
}

Status SocketStream::send_output(std::size_t max_bytes) {
  while (has_shared_output() && !tls_) {
    ASSIGN_OR_RETURN(const std::size_t count, write_pieces(list_pending_output(sent_bytes_)));
    if (count == 0) return {};
    sent_bytes_ += count;
    sent_bytes_ -= discard_shared_output(sent_bytes_);
  }
  std::string& output = get_pending_output();
  for (std::size_t total_bytes = 0; sent_bytes_ < output.size() && total_bytes < max_bytes;) {
    ASSIGN_OR_RETURN(const std::size_t count,
                     write_some(std::string_view(output).substr(sent_bytes_, max_bytes)));
    if (count == 0) break;
    sent_bytes_ += count;
    total_bytes += count;
  }
  // Moving the rest of a large message would take longer than a quantum.
  if (2 * sent_bytes_ >= output.size() && output.size() - sent_bytes_ <= large_transfer_bytes) {
    output.erase(0, std::exchange(sent_bytes_, 0));
    if (output.empty() && output.capacity() > max_idle_buffer_bytes) output.shrink_to_fit();
  }
  return {};
}

void SocketStream::handle_events(std::uint32_t events) {
  if ((events & EPOLLOUT) != 0) request_flush();
  const bool is_broken = (events & (EPOLLHUP | EPOLLERR)) != 0;
  has_peer_closed_ |= is_broken || (events & EPOLLRDHUP) != 0;
  // Thousands of clients may disconnect at once, and a close costs more than a request. The bulk
  // set reports the socket again.
  if (has_peer_closed_ && !is_internal_ && !is_bulk_) return set_bulk(true);
  may_have_input_ |= events != EPOLLOUT;
  if (is_paused() && !is_broken) {
    if ((events & EPOLLIN) != 0) is_input_blocked_ = true;
    return request_flush();
  }
  if (events != EPOLLOUT && receive_input()) update_triggering();
}

void SocketStream::prefetch_handler() const {
  if (get_handler() != nullptr) prefetch_bytes(get_handler(), prefetched_handler_bytes);
  if (tls_) tls_->prefetch_state();
}

void SocketStream::update_triggering() {
  if (may_have_input_ == ((interest_ & EPOLLET) != 0)) request_flush();
}

void SocketStream::handle_end_of_turn() {
  if (unreported_error_) return deliver_close(*std::exchange(unreported_error_, std::nullopt));
  if (!socket_.is_open()) return;
  if (std::exchange(is_delivery_requested_, false)) {
    is_input_blocked_ = false;
    if (!deliver_data({})) return;
    is_input_deferred_ = is_input_deferred_ || has_buffered_input();
  }
  if (std::exchange(is_input_deferred_, false) && !is_paused() && !receive_input()) return;
  // The handler may answer a drain with more output, which is sent too for up to one quantum.
  std::optional<MonotonicTime> deadline;
  while (true) {
    const bool had_output = get_unsent_bytes() > 0;
    const bool is_large = !is_internal_ && get_unsent_bytes() > large_transfer_bytes;
    Status status = is_large ? send_large_output() : send_output();
    if (!status.ok()) return fail_stream(std::move(status).error());
    update_interest();
    if (get_unsent_bytes() > 0) record_large_transfer();
    if (!had_output || get_unsent_bytes() > 0 || !deliver_drain()) return;
    if (get_unsent_bytes() == 0 || !environment_.loop.is_transfer_phase()) return;
    const MonotonicTime now = read_boot_clock();
    if (!deadline) deadline = now + Scheduler::get_quantum();
    if (now >= *deadline) return;
  }
}

}  // namespace waybill
