// Runs the nearest equivalent of the main job on Valkey, in an open loop, and checks every reply.
// As with a MongoDB driver, each connection has one request in flight.
#include <absl/base/internal/endian.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <barrier>
#include <chrono>
#include <cmath>
#include <deque>
#include <thread>

#include "base/check.h"
#include "bench/key_distribution.h"
#include "bench/latency_histogram.h"

namespace waybill::bench {
namespace {

// A value has a big-endian scan count, its key, and text. A scan overwrites one of 8 events in it.
constexpr std::size_t value_bytes = 2048;
constexpr std::size_t event_bytes = 96;
constexpr std::size_t first_event_offset = 32;
constexpr std::string_view read_reply_prefix = "$2048\r\n";

enum class Kind : std::uint8_t { read, update, insert };

struct Settings {
  // The index of a shard's tag is its index in twemproxy's list of servers.
  std::vector<std::string> hash_tags;
  std::vector<std::uint16_t> read_ports;
  // The ports for shard 0 of every proxy, then those for shard 1, and so on.
  std::vector<std::uint16_t> write_ports;
  std::size_t connection_count = 4000;
  std::size_t thread_count = 4;
  double rate = 0;
  double warmup_seconds = 4;
  double duration_seconds = 20;
  Options keys;
};

struct Shipments {
  explicit Shipments(const Options& options)
      : codec(options),
        distribution(options, codec),
        sent_scan_counts(options.document_count),
        acknowledged_scan_counts(options.document_count) {}

  ShipmentCodec codec;
  KeyDistribution distribution;
  std::vector<std::atomic<std::uint32_t>> sent_scan_counts;
  std::vector<std::atomic<std::uint32_t>> acknowledged_scan_counts;
  std::atomic<std::uint64_t> next_loaded_index = 0;
  std::atomic<std::uint64_t> inserted_count = 0;
};

double get_seconds() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

std::string encode_command(std::initializer_list<std::string_view> arguments) {
  std::string bytes = fmt::format("*{}\r\n", arguments.size());
  for (const std::string_view argument : arguments) {
    fmt::format_to(std::back_inserter(bytes), "${}\r\n{}\r\n", argument.size(), argument);
  }
  return bytes;
}

// The replies to a write's commands end with WAITAOF's array of two integers.
bool is_reply_complete(Kind kind, std::string_view reply) {
  CHECK(!reply.starts_with('-') && !reply.starts_with("$-1"), "error reply {}", reply);
  if (kind == Kind::read) return reply.size() == read_reply_prefix.size() + value_bytes + 2;
  return std::ranges::count(reply, '\n') == (kind == Kind::update ? 10 : 4);
}

class LoadThread {
 public:
  LoadThread(const Settings& settings, Shipments& shipments, std::size_t thread_index)
      : settings_(settings),
        shipments_(shipments),
        random_(thread_index),
        pools_(1 + settings.hash_tags.size()) {
    std::ranges::generate_n(std::back_inserter(text_), 1 << 20,
                            [&] { return static_cast<char>('a' + (random_() % 26)); });
    // Half of the connections serve reads, and each shard has an equal share of the rest.
    const std::size_t proxy_count = settings.read_ports.size();
    const std::size_t shard_count = settings.hash_tags.size();
    for (std::size_t index = 0; index < settings.connection_count / settings.thread_count / 2;
         ++index) {
      const std::size_t shard = index % shard_count;
      const std::size_t write_proxy = (index / shard_count + thread_index) % proxy_count;
      open_connection(settings.read_ports[index % proxy_count], pools_.back());
      open_connection(settings.write_ports[(shard * proxy_count) + write_proxy], pools_[shard]);
    }
  }

  void load_shipments() {
    for (;;) {
      while (pending_count_ < 64) {
        const std::uint64_t index = shipments_.next_loaded_index++;
        if (index >= settings_.keys.document_count) break;
        start_request({Kind::insert, index});
      }
      if (pending_count_ == 0) return;
      receive_replies(1);
    }
  }

  void run_job() {
    const double rate = settings_.rate / static_cast<double>(settings_.thread_count);
    double arrival_time = get_seconds();
    start_time_ = arrival_time + settings_.warmup_seconds;
    end_time_ = start_time_ + settings_.duration_seconds;
    while (arrival_time < end_time_) {
      while (arrival_time <= std::min(get_seconds(), end_time_)) {
        start_request(choose_request(arrival_time));
        arrival_time -= std::log(1 - random_.generate_fraction()) / rate;
      }
      receive_replies(std::clamp(arrival_time - get_seconds(), 0.0, 0.01));
    }
    while (pending_count_ > 0) receive_replies(1);
  }

  LatencyHistogram read_latencies;
  LatencyHistogram write_latencies;
  // The replies that arrived between the end of the warm-up and the end of the job.
  std::uint64_t completed_count = 0;

 private:
  struct Request {
    Kind kind = Kind::read;
    std::uint64_t index = 0;
    double scheduled_time = 0;
    std::uint32_t min_scan_count = 0;
  };
  struct Pool;
  struct Connection {
    int socket;
    Pool* pool;
    Request request;
    std::string reply;
  };
  struct Pool {
    std::deque<Connection*> idle_connections;
    std::deque<Request> waiting_requests;
  };

  void open_connection(std::uint16_t port, Pool& pool) {
    Connection& connection = connections_.emplace_back(socket(AF_INET, SOCK_STREAM, 0), &pool);
    const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    const int enabled = 1;
    epoll_event event{EPOLLIN, {.ptr = &connection}};
    CHECK(connect(connection.socket, reinterpret_cast<const sockaddr*>(&address),
                  sizeof(address)) == 0 &&
              setsockopt(connection.socket, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(int)) == 0 &&
              epoll_ctl(epoll_, EPOLL_CTL_ADD, connection.socket, &event) == 0,
          "cannot connect to port {}", port);
    pool.idle_connections.push_back(&connection);
  }

  Request choose_request(double scheduled_time) {
    const std::uint64_t count = settings_.keys.document_count;
    const double fraction = random_.generate_fraction();
    if (fraction >= 0.96)
      return {Kind::insert, count + shipments_.inserted_count++, scheduled_time};
    return {fraction < 0.8 ? Kind::read : Kind::update,
            shipments_.distribution.choose_index(random_, 0, count), scheduled_time};
  }

  std::string format_key(std::uint64_t index) const {
    return fmt::format("{{{}}}{:012}", settings_.hash_tags[index % settings_.hash_tags.size()],
                       index);
  }

  std::string_view generate_text(std::size_t length) {
    return std::string_view(text_).substr(random_() % (text_.size() - length), length);
  }

  std::string encode_request(const Request& request) {
    const std::string key = format_key(request.index);
    if (request.kind == Kind::read) return encode_command({"GET", key});
    const std::string wait_command = encode_command({"WAITAOF", "1", "1", "0"});
    if (request.kind == Kind::insert) {
      std::string value = std::string(4, '\0') + key;
      value += generate_text(value_bytes - value.size());
      return encode_command({"SET", key, value, "NX"}) + wait_command;
    }
    const std::size_t event_index = shipments_.sent_scan_counts[request.index]++ % 8;
    const std::string offset = std::to_string(first_event_offset + (event_index * event_bytes));
    return encode_command({"MULTI"}) +
           encode_command({"BITFIELD", key, "INCRBY", "u32", "0", "1"}) +
           encode_command({"SETRANGE", key, offset, generate_text(event_bytes)}) +
           encode_command({"EXEC"}) + wait_command;
  }

  void start_request(const Request& request) {
    ++pending_count_;
    Pool& pool = request.kind == Kind::read ? pools_.back()
                                            : pools_[request.index % settings_.hash_tags.size()];
    pool.waiting_requests.push_back(request);
    send_waiting_request(pool);
  }

  void send_waiting_request(Pool& pool) {
    if (pool.waiting_requests.empty() || pool.idle_connections.empty()) return;
    Connection& connection = *pool.idle_connections.front();
    pool.idle_connections.pop_front();
    Request& request = connection.request = pool.waiting_requests.front();
    pool.waiting_requests.pop_front();
    if (request.kind == Kind::read) {
      request.min_scan_count = shipments_.acknowledged_scan_counts[request.index];
    }
    const std::string bytes = encode_request(request);
    CHECK(send(connection.socket, bytes.data(), bytes.size(), MSG_NOSIGNAL) == std::ssize(bytes));
  }

  // A read has its key, and a scan count between those acknowledged before it and sent by now.
  // A write is synced on the primary and on at least one replica.
  void check_reply(const Request& request, std::string_view reply) const {
    if (request.kind != Kind::read) {
      CHECK(reply.starts_with("+OK") &&
                (reply.ends_with("*2\r\n:1\r\n:1\r\n") || reply.ends_with("*2\r\n:1\r\n:2\r\n")),
            "the reply to a write of shipment {} is {}", request.index, reply);
      return;
    }
    reply.remove_prefix(read_reply_prefix.size());
    const std::uint32_t scan_count = absl::big_endian::Load32(reply.data());
    CHECK(reply.substr(4).starts_with(format_key(request.index)) &&
              scan_count >= request.min_scan_count &&
              scan_count <= shipments_.sent_scan_counts[request.index],
          "wrong value of shipment {}, with scan_count {}", request.index, scan_count);
  }

  void receive_replies(double timeout_seconds) {
    const timespec timeout{0, std::min(std::lround(1e9 * timeout_seconds), 999'999'999L)};
    std::array<epoll_event, 256> events{};
    const int event_count = epoll_pwait2(epoll_, events.data(), events.size(), &timeout, nullptr);
    for (int index = 0; index < event_count; ++index) {
      Connection& connection = *static_cast<Connection*>(events[index].data.ptr);
      const ssize_t length = recv(connection.socket, buffer_.data(), buffer_.size(), 0);
      CHECK(length > 0, "a proxy closed its connection");
      connection.reply.append(buffer_.data(), length);
      if (is_reply_complete(connection.request.kind, connection.reply)) finish_request(connection);
    }
  }

  void finish_request(Connection& connection) {
    const Request& request = connection.request;
    check_reply(request, connection.reply);
    if (request.kind == Kind::update) ++shipments_.acknowledged_scan_counts[request.index];
    if (const double now = get_seconds(); now >= start_time_) {
      (request.kind == Kind::read ? read_latencies : write_latencies)
          .record_latency(std::lround(1e6 * (now - request.scheduled_time)));
      if (now < end_time_) ++completed_count;
    }
    --pending_count_;
    connection.reply.clear();
    connection.pool->idle_connections.push_back(&connection);
    send_waiting_request(*connection.pool);
  }

  const Settings& settings_;
  Shipments& shipments_;
  Random random_;
  // One for each shard's writes, then one for all reads.
  std::vector<Pool> pools_;
  std::deque<Connection> connections_;
  std::string text_;
  std::array<char, 8192> buffer_{};
  int epoll_ = epoll_create1(0);
  std::size_t pending_count_ = 0;
  double start_time_ = INFINITY;
  double end_time_ = INFINITY;
};

void run_load(const Settings& settings) {
  Shipments shipments(settings.keys);
  std::deque<LoadThread> loads;
  {
    std::barrier loaded(static_cast<std::ptrdiff_t>(settings.thread_count),
                        []() noexcept { std::fputs("running\n", stderr); });
    std::vector<std::jthread> threads;
    threads.reserve(settings.thread_count);
    for (std::size_t index = 0; index < settings.thread_count; ++index) {
      threads.emplace_back([&load = loads.emplace_back(settings, shipments, index), &loaded] {
        load.load_shipments();
        loaded.arrive_and_wait();
        load.run_job();
      });
    }
  }
  LatencyHistogram reads;
  LatencyHistogram writes;
  double completed_count = 0;
  for (const LoadThread& load : loads) {
    reads.add_histogram(load.read_latencies);
    writes.add_histogram(load.write_latencies);
    completed_count += static_cast<double>(load.completed_count);
  }
  fmt::print(R"({{"operations_per_second":{:.0f},"latencies":{{"all_reads":{},"all_writes":{}}}}})"
             "\n",
             completed_count / settings.duration_seconds, reads.to_json(false),
             writes.to_json(false));
}

}  // namespace
}  // namespace waybill::bench

int main(int argument_count, char** arguments) {
  waybill::bench::Settings settings;
  CLI::App app("Loads shipments into Valkey, runs the checked main job on them, and prints JSON");
  app.add_option("--hash-tags", settings.hash_tags, "A tag per shard")->required()->delimiter(',');
  app.add_option("--read-ports", settings.read_ports, "A port per proxy")
      ->required()
      ->delimiter(',');
  app.add_option("--write-ports", settings.write_ports, "A port per shard and proxy")
      ->required()
      ->delimiter(',');
  app.add_option("--documents", settings.keys.document_count)->check(CLI::PositiveNumber);
  app.add_option("--max-key-share", settings.keys.max_key_share);
  app.add_option("--connections", settings.connection_count)->check(CLI::PositiveNumber);
  app.add_option("--threads", settings.thread_count)->check(CLI::PositiveNumber);
  app.add_option("--rate", settings.rate, "Operations/s")->required()->check(CLI::PositiveNumber);
  app.add_option("--warmup", settings.warmup_seconds, "Seconds");
  app.add_option("--duration", settings.duration_seconds, "Seconds")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);
  CHECK(settings.write_ports.size() == settings.read_ports.size() * settings.hash_tags.size());
  waybill::bench::run_load(settings);
}
