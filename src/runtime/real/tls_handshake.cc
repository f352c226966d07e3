#include "runtime/real/tls_handshake.h"

#include <sys/socket.h>

#include <array>

#include "runtime/executor.h"
#include "runtime/real/socket_readiness.h"

namespace waybill {
namespace {

Status advance_handshake(TlsSocket& tls, const TlsContext& context,
                         const std::optional<std::string>& server_host) {
  if (!tls.session) {
    tls.session = server_host ? context.make_client_session(tls.socket.get(), *server_host)
                              : context.make_server_session(tls.socket.get());
  }
  return tls.session->advance_handshake();
}

// A client's first record is a handshake (22) of version 3.1 to 3.4.
Status check_first_input(int socket, const PlainTextHandler& refuse_plain_text) {
  std::array<char, 4096> input;
  if (::recv(socket, input.data(), 3, MSG_PEEK) < 3 ||
      (input[0] == 22 && input[1] == 3 && input[2] != 0)) {
    return {};
  }
  // Closing a socket that has unread input resets the connection, which may discard the refusal.
  const ssize_t size = std::max<ssize_t>(::recv(socket, input.data(), input.size(), 0), 0);
  const std::string refusal = refuse_plain_text({input.data(), static_cast<std::size_t>(size)});
  std::ignore = ::send(socket, refusal.data(), refusal.size(), MSG_NOSIGNAL);
  return make_error(ErrorCode::unavailable, "the peer does not use TLS, which this port requires");
}

}  // namespace

Task<Result<TlsSocket>> run_tls_handshake(Runtime& runtime, EventLoop& loop, TlsContext context,
                                          FileDescriptor socket,
                                          std::optional<std::string> server_host,
                                          PlainTextHandler refuse_plain_text) {
  const auto tls = std::make_shared<TlsSocket>(std::move(socket));
  std::uint32_t events = server_host ? EPOLLOUT : EPOLLIN;
  do {
    co_await SocketReadiness::wait_until_ready(runtime, loop, tls->socket.get(), events);
    if (!server_host && !tls->session) {
      CO_RETURN_IF_ERROR(check_first_input(tls->socket.get(), refuse_plain_text));
    }
    CO_RETURN_IF_ERROR(co_await run_in_background(
        runtime, ThreadPool::compute,
        [tls, context, server_host] { return advance_handshake(*tls, context, server_host); }));
    // Under a backlog, finishing a handshake precedes starting one, or all would reach their
    // timeout.
    set_work_class(runtime, std::min(get_work_class(runtime), WorkClass::point));
    events = tls->session->is_waiting_for_write() ? EPOLLOUT : EPOLLIN;
  } while (!tls->session->is_established());
  co_return std::move(*tls);
}

}  // namespace waybill
