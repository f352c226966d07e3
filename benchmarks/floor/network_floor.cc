#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <deque>
#include <thread>

#include "base/check.h"
#include "floor.h"

namespace waybill::floor {
namespace {

constexpr std::size_t request_bytes = 250;
constexpr std::size_t reply_bytes = 2200;
constexpr std::size_t connection_count = 256;

enum class Role : std::uint8_t { client, proxy, server };

struct Connection {
  int socket = -1;
  bool receives_replies = false;
  std::size_t input_bytes = 0;
  std::size_t output_bytes = 0;
  // For a proxy's connection to a server: who waits for each reply.
  std::deque<Connection*> waiters;
};

// One epoll loop. Messages have fixed sizes and no content, and each turn writes once per socket.
class Loop {
 public:
  explicit Loop(Role role) : role_(role), epoll_(epoll_create1(0)) {}
  Loop(const Loop&) = delete;
  ~Loop() {
    for (const Connection& connection : connections_) close(connection.socket);
    close(epoll_);
  }

  void add_connection(int socket, bool receives_replies) {
    const int enabled = 1;
    CHECK(setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled)) == 0);
    Connection& connection = connections_.emplace_back(Connection{socket, receives_replies});
    epoll_event event{EPOLLIN, {.ptr = &connection}};
    CHECK(epoll_ctl(epoll_, EPOLL_CTL_ADD, socket, &event) == 0);
    if (role_ == Role::client) queue_output(connection, request_bytes);
    if (role_ == Role::proxy && receives_replies) servers_.push_back(&connection);
  }

  void run_until(double end_us) {
    std::array<epoll_event, connection_count> events{};
    while (read_clock_us(CLOCK_MONOTONIC) < end_us) {
      flush_output();
      const int event_count = epoll_wait(epoll_, events.data(), events.size(), 10);
      for (int index = 0; index < event_count; ++index) {
        read_input(*static_cast<Connection*>(events[index].data.ptr));
      }
    }
    cpu_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
  }

  double cpu_us = 0;
  std::uint64_t request_count = 0;

 private:
  void queue_output(Connection& connection, std::size_t byte_count) {
    if (connection.output_bytes == 0) unflushed_.push_back(&connection);
    connection.output_bytes += byte_count;
  }

  void flush_output() {
    std::erase_if(unflushed_, [this](Connection* connection) {
      const ssize_t count = send(connection->socket, buffer_.data(), connection->output_bytes,
                                 MSG_DONTWAIT | MSG_NOSIGNAL);
      if (count > 0) connection->output_bytes -= count;
      return connection->output_bytes == 0;
    });
  }

  void read_input(Connection& connection) {
    const ssize_t count = recv(connection.socket, buffer_.data(), buffer_.size(), 0);
    CHECK(count > 0);
    const std::size_t message_bytes = connection.receives_replies ? reply_bytes : request_bytes;
    connection.input_bytes += count;
    for (; connection.input_bytes >= message_bytes; connection.input_bytes -= message_bytes) {
      handle_message(connection);
    }
  }

  void handle_message(Connection& connection) {
    if (role_ != Role::proxy) {
      ++request_count;
      queue_output(connection, role_ == Role::client ? request_bytes : reply_bytes);
    } else if (connection.receives_replies) {
      queue_output(*connection.waiters.front(), reply_bytes);
      connection.waiters.pop_front();
    } else {
      Connection& server = *servers_[request_count++ % servers_.size()];
      server.waiters.push_back(&connection);
      queue_output(server, request_bytes);
    }
  }

  Role role_;
  int epoll_;
  std::deque<Connection> connections_;
  std::vector<Connection*> servers_;
  std::vector<Connection*> unflushed_;
  std::string buffer_ = std::string(connection_count * reply_bytes, 'x');
};

// Joins two loops with a loopback TCP connection.
void connect_loops(Loop& requester, Loop& responder) {
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t length = sizeof(address);
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const int outgoing = socket(AF_INET, SOCK_STREAM, 0);
  CHECK(listener >= 0 && outgoing >= 0);
  CHECK(bind(listener, generic_address, length) == 0 && listen(listener, 1) == 0 &&
        getsockname(listener, generic_address, &length) == 0 &&
        connect(outgoing, generic_address, length) == 0);
  requester.add_connection(outgoing, true);
  responder.add_connection(accept(listener, nullptr, nullptr), false);
  close(listener);
}

void set_thread_affinity(const std::vector<int>& cpus) {
  if (cpus.empty()) return;
  cpu_set_t set{};
  for (const int cpu : cpus) CPU_SET(cpu, &set);
  CHECK(sched_setaffinity(0, sizeof(set), &set) == 0, "--client-cpus has no usable CPU");
}

template <std::size_t count>
double get_cpu_us_per_request(const std::array<Loop, count>& loops) {
  double cpu_us = 0;
  std::uint64_t request_count = 0;
  for (const Loop& loop : loops) {
    cpu_us += loop.cpu_us;
    request_count += loop.request_count;
  }
  return cpu_us / static_cast<double>(request_count);
}

}  // namespace

NetworkFloor measure_network(const Options& options) {
  std::array clients = {Loop(Role::client), Loop(Role::client), Loop(Role::client),
                        Loop(Role::client)};
  std::array proxies = {Loop(Role::proxy), Loop(Role::proxy)};
  std::array servers = {Loop(Role::server), Loop(Role::server), Loop(Role::server)};
  for (Loop& proxy : proxies) {
    for (Loop& server : servers) connect_loops(proxy, server);
  }
  for (std::size_t index = 0; index < connection_count; ++index) {
    connect_loops(clients[index * clients.size() / connection_count],
                  proxies[index % proxies.size()]);
  }
  const double end_us = read_clock_us(CLOCK_MONOTONIC) + options.duration_seconds * 1e6;
  std::vector<std::jthread> threads;
  threads.reserve(threads.size() + proxies.size());
  for (Loop& loop : proxies) threads.emplace_back(&Loop::run_until, &loop, end_us);
  for (Loop& loop : servers) threads.emplace_back(&Loop::run_until, &loop, end_us);
  for (Loop& loop : clients) {
    threads.emplace_back([&loop, &options, end_us] {
      set_thread_affinity(options.client_cpus);
      loop.run_until(end_us);
    });
  }
  threads.clear();
  return {get_cpu_us_per_request(proxies), get_cpu_us_per_request(servers)};
}

}  // namespace waybill::floor
