#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cmath>
#include <deque>
#include <random>
#include <thread>

#include "base/check.h"
#include "floor.h"
#include "loopback.h"

namespace waybill::floor {
namespace {

constexpr std::size_t request_bytes = 250;
constexpr std::size_t reply_bytes = 2200;
constexpr std::size_t max_event_count = 256;

enum class Role : std::uint8_t { client, proxy, server, follower };

struct Connection {
  int socket = -1;
  bool receives_replies = false;
  std::size_t input_bytes = 0;
  std::size_t output_bytes = 0;
  // For a proxy's connection to a server: who waits for each reply.
  std::deque<Connection*> waiters;
};

timespec to_timespec(double time_us) {
  const std::int64_t time_ns = std::llround(std::max(time_us, 0.0) * 1e3);
  return {time_ns / 1'000'000'000, time_ns % 1'000'000'000};
}

// One epoll loop. Messages have fixed sizes and no content, and each turn writes once per socket.
class Loop {
 public:
  // A client sends `rate` requests per second, or runs a closed loop if that is zero. The others
  // poll at multiples of `period_us`, or at once if that is zero.
  explicit Loop(Role role, double rate = 0, double period_us = 0)
      : role_(role), rate_(rate), period_us_(period_us), epoll_(epoll_create1(0)) {}
  Loop(const Loop&) = delete;
  ~Loop() {
    for (const Connection& connection : connections_) close(connection.socket);
    close(epoll_);
  }

  void add_connection(int socket, bool receives_replies) {
    Connection& connection = connections_.emplace_back(Connection{socket, receives_replies});
    if (receives_replies) responders_.push_back(&connection);
    if (role_ == Role::server && receives_replies) return;
    epoll_event event{EPOLLIN, {.ptr = &connection}};
    CHECK(epoll_ctl(epoll_, EPOLL_CTL_ADD, socket, &event) == 0);
  }

  void run_until(double end_us) {
    std::array<epoll_event, max_event_count> events{};
    next_arrival_us_ = read_clock_us(CLOCK_MONOTONIC);
    // A follower outlasts the last round of its server.
    if (role_ == Role::follower) end_us += 1e5;
    for (double now_us = 0; (now_us = read_clock_us(CLOCK_MONOTONIC)) < end_us;) {
      if (role_ == Role::client) start_requests(now_us);
      if (role_ == Role::server) confirm_reads();
      flush_output();
      if (period_us_ > 0) wait_for_tick();
      const double wait_us = period_us_ > 0 ? 0 : rate_ > 0 ? next_arrival_us_ - now_us : 1e4;
      const timespec timeout = to_timespec(wait_us);
      const int event_count = epoll_pwait2(epoll_, events.data(), events.size(), &timeout, nullptr);
      ++usage.system_call_count;
      for (int index = 0; index < event_count; ++index) {
        read_input(*static_cast<Connection*>(events[index].data.ptr));
      }
    }
    rusage counters{};
    getrusage(RUSAGE_THREAD, &counters);
    usage.cpu_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
    usage.wake_up_count = static_cast<double>(counters.ru_nvcsw);
    usage.switch_count = static_cast<double>(counters.ru_nvcsw + counters.ru_nivcsw);
  }

  Usage usage;
  std::uint64_t request_count = 0;

 private:
  // Like a driver's pool, it reuses the connection that was freed last.
  void start_requests(double now_us) {
    for (; !responders_.empty() && next_arrival_us_ <= now_us; responders_.pop_back()) {
      queue_output(*responders_.back(), request_bytes);
      if (rate_ > 0) next_arrival_us_ += std::exponential_distribution(rate_ / 1e6)(random_);
    }
  }

  // One exchange with the follower, if there is one, precedes the replies of a turn.
  void confirm_reads() {
    if (responders_.empty() || unflushed_.empty()) return;
    const int socket = responders_.front()->socket;
    CHECK(send(socket, buffer_.data(), request_bytes, 0) > 0);
    CHECK(recv(socket, buffer_.data(), request_bytes, MSG_WAITALL) > 0);
    usage.system_call_count += 2;
  }

  void wait_for_tick() {
    const double phase = role_ == Role::server ? 0.5 : 0;
    const double tick = std::floor(read_clock_us(CLOCK_MONOTONIC) / period_us_ - phase) + 1;
    const timespec time = to_timespec((tick + phase) * period_us_);
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, nullptr);
    ++usage.system_call_count;
  }

  void queue_output(Connection& connection, std::size_t byte_count) {
    if (connection.output_bytes == 0) unflushed_.push_back(&connection);
    connection.output_bytes += byte_count;
  }

  void flush_output() {
    usage.system_call_count += static_cast<double>(unflushed_.size());
    std::erase_if(unflushed_, [this](Connection* connection) {
      const ssize_t count =
          send(connection->socket, buffer_.data(),
               std::min(connection->output_bytes, buffer_.size()), MSG_DONTWAIT | MSG_NOSIGNAL);
      if (count > 0) connection->output_bytes -= count;
      return connection->output_bytes == 0;
    });
  }

  void read_input(Connection& connection) {
    const ssize_t count = recv(connection.socket, buffer_.data(), buffer_.size(), 0);
    CHECK(count > 0);
    ++usage.system_call_count;
    const std::size_t message_bytes = connection.receives_replies ? reply_bytes : request_bytes;
    connection.input_bytes += count;
    for (; connection.input_bytes >= message_bytes; connection.input_bytes -= message_bytes) {
      handle_message(connection);
    }
  }

  void handle_message(Connection& connection) {
    if (role_ == Role::client) {
      ++request_count;
      responders_.push_back(&connection);
    } else if (role_ != Role::proxy) {
      queue_output(connection, role_ == Role::server ? reply_bytes : request_bytes);
    } else if (connection.receives_replies) {
      queue_output(*connection.waiters.front(), reply_bytes);
      connection.waiters.pop_front();
    } else {
      Connection& server = *responders_[random_() % responders_.size()];
      server.waiters.push_back(&connection);
      queue_output(server, request_bytes);
    }
  }

  Role role_;
  double rate_;
  double period_us_;
  int epoll_;
  double next_arrival_us_ = 0;
  std::minstd_rand random_{static_cast<std::uint32_t>(epoll_)};
  std::deque<Connection> connections_;
  // A client's idle connections, a proxy's servers, or a server's follower.
  std::vector<Connection*> responders_;
  std::vector<Connection*> unflushed_;
  std::string buffer_ = std::string(max_event_count * reply_bytes, 'x');
};

// Joins two loops with a loopback TCP connection.
void connect_loops(Loop& requester, Loop& responder) {
  const auto [outgoing, incoming] = connect_sockets();
  requester.add_connection(outgoing, true);
  responder.add_connection(incoming, false);
}

Usage get_usage_per_request(const std::deque<Loop>& loops, double request_count) {
  Usage total;
  for (const Loop& loop : loops) {
    total.cpu_us += loop.usage.cpu_us / request_count;
    total.system_call_count += loop.usage.system_call_count / request_count;
    total.wake_up_count += loop.usage.wake_up_count / request_count;
    total.switch_count += loop.usage.switch_count / request_count;
  }
  return total;
}

}  // namespace

NetworkFloor measure_network(const Options& options) {
  constexpr std::size_t client_count = 4;
  std::deque<Loop> clients;
  std::deque<Loop> proxies;
  std::deque<Loop> members;
  const double period_us = options.period_ms * 1e3;
  while (clients.size() < client_count)
    clients.emplace_back(Role::client, options.rate / client_count);
  while (proxies.size() < options.router_count) proxies.emplace_back(Role::proxy, 0, period_us);
  for (std::size_t index = 0; index < options.shard_count; ++index) {
    Loop& server = members.emplace_back(Role::server, 0, period_us);
    for (Loop& proxy : proxies) connect_loops(proxy, server);
    if (options.rate > 0) connect_loops(server, members.emplace_back(Role::follower));
  }
  for (std::size_t index = 0; index < options.connection_count; ++index) {
    connect_loops(clients[index * clients.size() / options.connection_count],
                  proxies[index % proxies.size()]);
  }
  const double end_us = read_clock_us(CLOCK_MONOTONIC) + options.duration_seconds * 1e6;
  std::vector<std::jthread> threads;
  threads.reserve(proxies.size() + members.size() + clients.size());
  for (Loop& loop : proxies) threads.emplace_back(&Loop::run_until, &loop, end_us);
  for (Loop& loop : members) threads.emplace_back(&Loop::run_until, &loop, end_us);
  for (Loop& loop : clients) {
    threads.emplace_back([&loop, &options, end_us] {
      set_thread_affinity(options.client_cpus);
      loop.run_until(end_us);
    });
  }
  threads.clear();
  double request_count = 0;
  for (const Loop& loop : clients) request_count += static_cast<double>(loop.request_count);
  return {get_usage_per_request(proxies, request_count),
          get_usage_per_request(members, request_count)};
}

}  // namespace waybill::floor
