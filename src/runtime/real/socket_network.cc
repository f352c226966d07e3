#include "runtime/real/socket_network.h"

#include <sys/resource.h>

#include <algorithm>
#include <vector>

#include "base/bytes.h"
#include "runtime/real/accept_queue.h"
#include "runtime/real/socket_readiness.h"

namespace waybill {
namespace {

constexpr std::size_t read_buffer_bytes = 256 * kibibyte;
constexpr Duration accept_retry_delay = 100ms;

// While clients' input waits for longer than this, a new client is accepted only every few turns.
constexpr Duration max_input_delay = 20ms;
constexpr int turns_per_delayed_accept = 8;

constexpr std::size_t handshake_slot_count = 16'384;

// Peers without a certificate must not take the descriptors that a member needs for its files.
std::size_t get_max_handshake_count() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return handshake_slot_count;
  return std::clamp<rlim_t>(limit.rlim_cur / 4, 1, handshake_slot_count);
}

class SocketListener final : public Listener {
 public:
  SocketListener(const SocketEnvironment& environment, FileDescriptor socket, Channel channel,
                 const TlsContext* tls_context, Network::AcceptHandler handle_accept)
      : environment_(environment),
        socket_(std::move(socket)),
        channel_(channel),
        tls_context_(tls_context),
        handle_accept_(std::move(handle_accept)),
        handshakes_(channel == Channel::internal && tls_context != nullptr ? handshake_slot_count
                                                                           : 0),
        tasks_(environment.runtime) {
    // The handshake and the tasks that handle_accept spawns inherit the class.
    tasks_.spawn(accept_connections(),
                 channel == Channel::internal ? WorkClass::point : WorkClass::bulk);
  }

  std::uint16_t get_port() const override {
    SocketAddress address;
    ::getsockname(socket_.get(), address.get(), &address.size);
    return parse_address(address.to_string())->port;
  }

 private:
  // Aborts the handshake that began get_max_handshake_count() connections earlier, if it has not
  // ended.
  void track_handshake(SocketStream& stream) {
    if (handshakes_.empty()) return;
    const std::size_t index = accepted_count_++ % handshake_slot_count;
    auto& overdue = handshakes_[(index + handshake_slot_count - get_max_handshake_count()) %
                                handshake_slot_count];
    while (!overdue.empty()) overdue.front().abort_handshake();
    handshakes_[index].push_back(stream);
  }

  bool is_input_delayed() const {
    const EventLoop& loop = environment_.loop;
    return channel_ == Channel::client &&
           std::max(loop.get_input_delay(), loop.get_bulk_input_delay()) > max_input_delay;
  }

  Task<> accept_connections() {
    Runtime& runtime = environment_.runtime;
    AcceptQueue queue(socket_.get());
    while (true) {
      SocketAddress peer;
      FileDescriptor socket(
          ::accept4(socket_.get(), peer.get(), &peer.size, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (socket.is_open() && channel_ == Channel::client &&
          !queue.observe_socket(socket.get(), runtime.get_monotonic_time())) {
        co_await yield_if_needed(runtime);
      } else if (socket.is_open()) {
        auto stream = std::make_unique<SocketStream>(environment_, std::move(socket),
                                                     peer.to_string(), channel_, tls_context_);
        track_handshake(*stream);
        handle_accept_(std::move(stream));
        co_await yield_if_needed(runtime);
        for (int turn = 0; turn < turns_per_delayed_accept && is_input_delayed(); ++turn) {
          co_await yield(runtime);
        }
      } else if (errno == EAGAIN || errno == ECONNABORTED) {
        co_await SocketReadiness::wait_until_ready(runtime, environment_.loop, socket_.get(),
                                                   EPOLLIN);
      } else {
        // Without the pause, running out of file descriptors would make the loop spin.
        const Error error = make_system_error("accept", "a connection");
        WAYBILL_LOG(runtime, error, "accept_failed", "{}", error.message);
        co_await sleep_for(runtime, accept_retry_delay);
      }
    }
  }

  const SocketEnvironment& environment_;
  FileDescriptor socket_;
  Channel channel_;
  const TlsContext* tls_context_;
  Network::AcceptHandler handle_accept_;
  // A ring by accepted_count_. Empty if the handshakes are not limited.
  std::vector<IntrusiveList<SocketStream, SocketStream>> handshakes_;
  std::size_t accepted_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace

SocketNetwork::SocketNetwork(Runtime& runtime, EventLoop& loop)
    : read_buffer_(std::make_unique_for_overwrite<char[]>(read_buffer_bytes)),
      resolver_(runtime, [](const HostAndPort& target) { return resolve_address(target, false); }),
      environment_{runtime, loop, resolver_, {read_buffer_.get(), read_buffer_bytes}} {}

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
  if (socket.is_open()) configure_socket(socket.get());
  if (!socket.is_open() || ::bind(socket.get(), resolved.get(), resolved.size) != 0 ||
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
