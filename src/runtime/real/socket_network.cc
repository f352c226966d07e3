#include "runtime/real/socket_network.h"

#include "base/bytes.h"

namespace waybill {
namespace {

constexpr std::size_t read_buffer_bytes = 256 * kibibyte;
constexpr int max_accepts_per_turn = 64;
// A mutual TLS handshake takes milliseconds of the loop thread. Those of all routers at once would
// delay a primary's heartbeats beyond the election timeout.
constexpr int max_internal_accepts_per_turn = 2;
constexpr Duration accept_retry_delay = 100ms;

class SocketListener final : public Listener, Pollable {
 public:
  SocketListener(const SocketEnvironment& environment, FileDescriptor socket, Channel channel,
                 const TlsContext* tls_context, Network::AcceptHandler handle_accept)
      : environment_(environment),
        socket_(std::move(socket)),
        accepts_per_turn_(channel == Channel::internal ? max_internal_accepts_per_turn
                                                       : max_accepts_per_turn),
        tls_context_(tls_context),
        handle_accept_(std::move(handle_accept)),
        tasks_(environment.runtime) {
    environment_.loop.add_descriptor(socket_.get(), EPOLLIN, *this);
  }
  ~SocketListener() override { environment_.loop.remove_descriptor(socket_.get(), *this); }

  std::uint16_t get_port() const override {
    SocketAddress address;
    ::getsockname(socket_.get(), address.get(), &address.size);
    return parse_address(address.to_string())->port;
  }

 private:
  void handle_events(std::uint32_t /*events*/) override {
    for (int count = 0; count < accepts_per_turn_; ++count) {
      SocketAddress peer;
      FileDescriptor socket(
          ::accept4(socket_.get(), peer.get(), &peer.size, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket.is_open()) {
        if (errno != EAGAIN && errno != ECONNABORTED) {
          tasks_.spawn_inline(pause_accepting(make_system_error("accept", "a connection")));
        }
        return;
      }
      handle_accept_(std::make_unique<SocketStream>(environment_, std::move(socket),
                                                    peer.to_string(), tls_context_));
    }
  }

  // Without the pause, running out of file descriptors would make the loop spin.
  Task<> pause_accepting(Error error) {
    WAYBILL_LOG(environment_.runtime, error, "accept_failed", "{}", error.message);
    environment_.loop.modify_descriptor(socket_.get(), 0, *this);
    co_await sleep_for(environment_.runtime, accept_retry_delay);
    environment_.loop.modify_descriptor(socket_.get(), EPOLLIN, *this);
  }

  const SocketEnvironment& environment_;
  FileDescriptor socket_;
  int accepts_per_turn_;
  const TlsContext* tls_context_;
  Network::AcceptHandler handle_accept_;
  TaskGroup tasks_;
};

}  // namespace

SocketNetwork::SocketNetwork(Runtime& runtime, EventLoop& loop)
    : read_buffer_(std::make_unique_for_overwrite<char[]>(read_buffer_bytes)),
      environment_{runtime, loop, {read_buffer_.get(), read_buffer_bytes}} {}

Status SocketNetwork::enable_tls(Channel channel, const TlsFiles& files) {
  CHECK(channel != Channel::plain);
  ASSIGN_OR_RETURN(tls_contexts_[to_underlying(channel)],
                   TlsContext::create(files, channel == Channel::internal));
  return {};
}

const TlsContext* SocketNetwork::find_tls_context(Channel channel) const {
  const std::optional<TlsContext>& context = tls_contexts_[to_underlying(channel)];
  return context ? &*context : nullptr;
}

Result<std::unique_ptr<Listener>> SocketNetwork::listen(const std::string& address, Channel channel,
                                                        AcceptHandler handle_accept) {
  ASSIGN_OR_RETURN(const HostAndPort parsed, parse_address(address));
  ASSIGN_OR_RETURN(const SocketAddress resolved, resolve_address(parsed, false));
  FileDescriptor socket(
      ::socket(resolved.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  if (!socket.is_open() ||
      ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0 ||
      ::bind(socket.get(), resolved.get(), resolved.size) != 0 ||
      ::listen(socket.get(), SOMAXCONN) != 0) {
    return make_system_error("listen on", address);
  }
  return std::make_unique<SocketListener>(environment_, std::move(socket), channel,
                                          find_tls_context(channel), std::move(handle_accept));
}

std::unique_ptr<Stream> SocketNetwork::connect(const std::string& address, Channel channel) {
  return std::make_unique<SocketStream>(environment_, address, channel, find_tls_context(channel));
}

}  // namespace waybill
