#include "runtime/real/tls_handshake.h"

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

}  // namespace

Task<Result<TlsSocket>> run_tls_handshake(Runtime& runtime, EventLoop& loop, TlsContext context,
                                          FileDescriptor socket,
                                          std::optional<std::string> server_host) {
  const auto tls = std::make_shared<TlsSocket>(std::move(socket));
  std::uint32_t events = server_host ? EPOLLOUT : EPOLLIN;
  do {
    co_await SocketReadiness::wait_until_ready(runtime, loop, tls->socket.get(), events);
    CO_RETURN_IF_ERROR(co_await run_in_background(
        runtime, ThreadPool::compute,
        [tls, context, server_host] { return advance_handshake(*tls, context, server_host); }));
    events = tls->session->is_waiting_for_write() ? EPOLLOUT : EPOLLIN;
  } while (!tls->session->is_established());
  co_return std::move(*tls);
}

}  // namespace waybill
