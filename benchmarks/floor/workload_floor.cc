// Measures the least CPU time of the workloads with large requests or replies: the same bytes,
// hops, syncs and three stored copies as a cluster's, with none of its logic. Nothing is parsed,
// indexed, checksummed or compacted. Each node is one thread.

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <array>
#include <atomic>
#include <cstring>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "base/check.h"
#include "bench/key_distribution.h"
#include "floor.h"
#include "loopback.h"

namespace waybill::floor {
namespace {

constexpr std::size_t shard_count = 3;
constexpr std::size_t header_bytes = 200;
constexpr std::size_t block_bytes = 4096;
constexpr std::size_t table_write_bytes = 512 * kibibyte;
constexpr std::size_t file_bytes = 32 * mebibyte;

enum class Action : std::uint8_t { read, scan, update, insert, remove };

struct Command {
  double weight = 1;
  Action action = Action::read;
  std::size_t document_count = 1;
  bool is_ordered = false;
};

struct Settings {
  Options host;
  bench::Options data;
  std::vector<Command> commands;
  // Each member keeps this much of the inserted documents in memory.
  std::size_t cache_bytes = 3 * gibibyte;
  std::atomic<bool> is_running = true;
  std::atomic<std::uint64_t> completed_count = 0;
};

struct Connection;

// A client's command on a proxy.
struct Progress {
  std::size_t unsent_count = 0;
  std::size_t pending_call_count = 0;
};

// Only its size is sent. Both ends share this description, in place of parsing.
struct Message {
  std::size_t byte_count = header_bytes;
  const Command* command = nullptr;
  std::size_t document_count = 0;
  Connection* client = nullptr;
  // For a round of replication: the writes, each with its document's number.
  std::vector<std::pair<Action, std::uint64_t>> writes;
};

struct Connection {
  int socket = -1;
  Connection* peer = nullptr;
  bool is_outgoing = false;
  bool is_blocked = false;
  std::size_t received_bytes = 0;
  std::vector<iovec> output;
  Progress progress;
  std::mutex mutex;
  std::deque<Message> arriving;
};

char* map_memory(std::size_t byte_count) {
  void* memory = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  CHECK(memory != MAP_FAILED, "cannot map {} bytes", byte_count);
  madvise(memory, byte_count, MADV_HUGEPAGE);
  return static_cast<char*>(memory);
}

// A prewritten file that is overwritten in a circle with direct I/O.
class CircularFile {
 public:
  CircularFile(const std::string& path, int flags, const char* memory)
      : file_(open(path.c_str(), O_WRONLY | O_CREAT | O_DIRECT | flags, 0600)) {
    CHECK(file_ >= 0, "cannot create {}", path);
    write_bytes(memory, file_bytes);
    CHECK(fsync(file_) == 0);
  }

  void write_bytes(const char* memory, std::size_t byte_count) {
    byte_count = (byte_count + block_bytes - 1) / block_bytes * block_bytes;
    if (offset_ + byte_count > file_bytes) offset_ = 0;
    CHECK(pwrite(file_, memory, byte_count, static_cast<off_t>(offset_)) ==
          static_cast<ssize_t>(byte_count));
    offset_ += byte_count;
  }

 private:
  int file_;
  std::size_t offset_ = 0;
};

// One epoll loop, which sends once per socket and turn.
class Node {
 public:
  explicit Node(Settings& settings) : settings_(settings), epoll_(epoll_create1(0)) {
    std::memset(buffer_, 1, file_bytes);
  }
  virtual ~Node() = default;

  void connect_to(Node& responder) {
    const auto [outgoing, incoming] = connect_sockets();
    Connection& near = add_connection(outgoing);
    Connection& far = responder.add_connection(incoming);
    near.peer = &far;
    far.peer = &near;
    near.is_outgoing = true;
    responders_.push_back(&near);
  }

  void run_loop() {
    std::array<epoll_event, 256> events{};
    while (settings_.is_running) {
      finish_turn();
      const int event_count = epoll_wait(epoll_, events.data(), events.size(), 10);
      for (int index = 0; index < event_count; ++index) {
        if ((events[index].events & EPOLLIN) == 0) continue;
        receive_input(*static_cast<Connection*>(events[index].data.ptr));
      }
    }
  }

 protected:
  virtual void handle_message(Connection& connection, Message message) = 0;
  virtual void finish_turn() {
    std::erase_if(unflushed_, [&](auto* each) { return flush(*each); });
  }

  // Without `bytes`, it sends those that were received last, which are in the CPU's cache.
  void send_message(Connection& connection, Message message, char* bytes = nullptr) {
    if (connection.output.empty()) unflushed_.push_back(&connection);
    connection.output.push_back({bytes != nullptr ? bytes : buffer_, message.byte_count});
    const std::lock_guard lock(connection.peer->mutex);
    connection.peer->arriving.push_back(std::move(message));
  }

  std::size_t get_request_bytes(Action action, std::size_t document_count) const {
    constexpr std::size_t update_bytes = 300;
    constexpr std::size_t filter_bytes = 50;
    if (action == Action::scan) return header_bytes;
    return header_bytes + document_count * (action == Action::insert ? settings_.data.document_bytes
                                            : action == Action::update ? update_bytes
                                                                       : filter_bytes);
  }

  Settings& settings_;
  char* buffer_ = map_memory(file_bytes);
  std::vector<Connection*> responders_;
  bench::Random random_{reinterpret_cast<std::uintptr_t>(this)};

 private:
  Connection& add_connection(int socket) {
    Connection& connection = connections_.emplace_back();
    connection.socket = socket;
    set_interest(connection, EPOLL_CTL_ADD, EPOLLIN);
    return connection;
  }

  void set_interest(Connection& connection, int operation, std::uint32_t events) const {
    epoll_event event{events, {.ptr = &connection}};
    CHECK(epoll_ctl(epoll_, operation, connection.socket, &event) == 0);
  }

  // Returns true if all output was sent.
  bool flush(Connection& connection) {
    std::vector<iovec>& output = connection.output;
    const msghdr header{.msg_iov = output.data(), .msg_iovlen = output.size()};
    std::size_t sent_bytes =
        std::max<ssize_t>(sendmsg(connection.socket, &header, MSG_DONTWAIT), 0);
    auto unsent = output.begin();
    for (; unsent != output.end() && unsent->iov_len <= sent_bytes; ++unsent) {
      sent_bytes -= unsent->iov_len;
    }
    output.erase(output.begin(), unsent);
    if (!output.empty()) {
      output[0] = {static_cast<char*>(output[0].iov_base) + sent_bytes,
                   output[0].iov_len - sent_bytes};
    }
    if (std::exchange(connection.is_blocked, !output.empty()) != !output.empty()) {
      set_interest(connection, EPOLL_CTL_MOD, output.empty() ? EPOLLIN : EPOLLIN | EPOLLOUT);
    }
    return output.empty();
  }

  void receive_input(Connection& connection) {
    const ssize_t count = recv(connection.socket, buffer_, mebibyte, 0);
    CHECK(count > 0);
    connection.received_bytes += count;
    while (true) {
      std::unique_lock lock(connection.mutex);
      std::deque<Message>& arriving = connection.arriving;
      if (arriving.empty() || arriving.front().byte_count > connection.received_bytes) return;
      Message message = std::move(arriving.front());
      arriving.pop_front();
      lock.unlock();
      connection.received_bytes -= message.byte_count;
      handle_message(connection, std::move(message));
    }
  }

  int epoll_;
  std::deque<Connection> connections_;
  std::vector<Connection*> unflushed_;
};

class Client final : public Node {
 public:
  explicit Client(Settings& settings) : Node(settings) {
    std::vector<double> weights;
    weights.reserve(settings.commands.size());
    for (const Command& command : settings.commands) weights.push_back(command.weight);
    mix_ = {weights.begin(), weights.end()};
  }

  void send_first_requests() {
    for (Connection* connection : responders_) send_request(*connection);
  }

 private:
  void send_request(Connection& connection) {
    const Command& command = settings_.commands[mix_(random_)];
    send_message(connection, {get_request_bytes(command.action, command.document_count), &command});
  }

  void handle_message(Connection& connection, Message /*message*/) override {
    ++settings_.completed_count;
    send_request(connection);
  }

  boost::random::discrete_distribution<std::size_t, double> mix_;
};

class Proxy final : public Node {
 public:
  using Node::Node;

 private:
  void handle_message(Connection& connection, Message message) override {
    Connection& client = connection.is_outgoing ? *message.client : connection;
    Progress& progress = client.progress;
    if (!connection.is_outgoing) {
      progress.unsent_count = message.command->document_count;
    } else if (--progress.pending_call_count > 0) {
      return;
    }
    if (progress.unsent_count == 0) return send_message(client, std::move(message));
    send_round(client, *message.command);
  }

  // Each statement has a random shard. A round of an ordered command ends where the shard changes.
  void send_round(Connection& client, const Command& command) {
    std::array<std::size_t, shard_count> counts{};
    const std::size_t first_shard = random_() % shard_count;
    for (std::size_t shard = first_shard; client.progress.unsent_count > 0;) {
      ++counts[shard];
      --client.progress.unsent_count;
      if (command.action != Action::scan) shard = random_() % shard_count;
      if (command.is_ordered && shard != first_shard) break;
    }
    for (std::size_t shard = 0; shard < shard_count; ++shard) {
      if (counts[shard] == 0) continue;
      ++client.progress.pending_call_count;
      send_message(*responders_[shard], {get_request_bytes(command.action, counts[shard]), &command,
                                         counts[shard], &client});
    }
  }
};

// A primary has one round in flight, which replicates its writes and confirms its reads.
class Member final : public Node {
 public:
  Member(Settings& settings, const bench::KeyDistribution& keys, const std::string& path)
      : Node(settings),
        keys_(keys),
        document_bytes_(settings.data.document_bytes),
        document_count_(settings.data.document_count),
        documents_(map_memory((document_count_ + settings.data.scan_limit) * document_bytes_ +
                              header_bytes)),
        cache_(map_memory(settings.cache_bytes + table_write_bytes + document_bytes_)),
        log_(path + ".log", O_DSYNC, buffer_),
        table_(path + ".table", 0, buffer_) {
    std::memset(documents_, 1, (document_count_ + settings.data.scan_limit) * document_bytes_);
  }

 private:
  struct Reply {
    Connection* connection;
    Message message;
    char* bytes;
  };

  void handle_message(Connection& connection, Message message) override {
    if (responders_.empty()) {
      store_round(message);
      return send_message(connection, {.document_count = message.document_count});
    }
    if (!connection.is_outgoing) return execute_request(connection, std::move(message));
    if (message.document_count != round_number_) return;
    for (Reply& reply : std::exchange(unconfirmed_, {})) {
      send_message(*reply.connection, std::move(reply.message), reply.bytes);
    }
  }

  std::uint64_t choose_document() { return keys_.choose_index(random_, 0, document_count_); }

  void execute_request(Connection& connection, Message message) {
    const Action action = message.command->action;
    char* bytes = nullptr;
    message.byte_count = header_bytes;
    if (action == Action::read || action == Action::scan) {
      message.byte_count += message.document_count * document_bytes_;
      bytes = documents_ + document_bytes_ * (action == Action::read ? choose_document()
                                                                     : random_() % document_count_);
    } else {
      for (std::size_t count = 0; count < message.document_count; ++count) {
        round_.writes.emplace_back(action, choose_document());
        round_.byte_count += get_logged_bytes(action);
      }
    }
    waiting_.push_back({&connection, std::move(message), bytes});
  }

  std::size_t get_logged_bytes(Action action) const {
    constexpr std::size_t key_bytes = 50;
    constexpr std::size_t changed_bytes = 750;
    if (action == Action::insert) return key_bytes + document_bytes_;
    return key_bytes + (action == Action::update ? changed_bytes : 0);
  }

  void finish_turn() override {
    const bool begins_round = unconfirmed_.empty() && !waiting_.empty();
    if (begins_round) {
      unconfirmed_.swap(waiting_);
      round_.document_count = ++round_number_;
      for (Connection* follower : responders_) send_message(*follower, round_);
    }
    Node::finish_turn();
    if (begins_round) store_round(std::exchange(round_, {}));
  }

  // An update changes its document in place, and is never written back.
  void store_round(const Message& round) {
    if (round.writes.empty()) return;
    log_.write_bytes(buffer_, round.byte_count);
    for (const auto& [action, number] : round.writes) {
      if (action == Action::update) {
        std::memcpy(documents_ + number * document_bytes_, buffer_,
                    std::min(document_bytes_, get_logged_bytes(action)));
      }
      if (action == Action::insert) store_document();
    }
  }

  void store_document() {
    std::memcpy(cache_ + cached_bytes_, buffer_, document_bytes_);
    cached_bytes_ += document_bytes_;
    if (cached_bytes_ - written_bytes_ < table_write_bytes) return;
    table_.write_bytes(cache_ + written_bytes_, table_write_bytes);
    written_bytes_ += table_write_bytes;
    if (cached_bytes_ >= settings_.cache_bytes) cached_bytes_ = written_bytes_ = 0;
  }

  const bench::KeyDistribution& keys_;
  const std::size_t document_bytes_;
  const std::size_t document_count_;
  char* documents_;
  char* cache_;
  std::size_t cached_bytes_ = 0;
  std::size_t written_bytes_ = 0;
  CircularFile log_;
  CircularFile table_;
  Message round_;
  std::size_t round_number_ = 0;
  std::vector<Reply> waiting_;
  std::vector<Reply> unconfirmed_;
};

// The commands of the variants in workloads.js.
std::map<std::string, std::vector<Command>> list_workloads(const bench::Options& data) {
  const Command inserts{10, Action::insert, data.batch_size};
  return {{"batched_inserts", {inserts}},
          {"range_scans", {{1, Action::scan, data.scan_limit}}},
          {"large_documents", {{80, Action::read}, {16, Action::update}, {4, Action::insert}}},
          {"ordered_updates", {{1, Action::update, data.batch_size, true}}},
          {"mixed_batches", {{80, Action::read}, inserts, {10, Action::remove, data.batch_size}}}};
}

double sum_cpu_us(std::vector<std::jthread>& threads) {
  double cpu_us = 0;
  for (std::jthread& thread : threads) {
    clockid_t clock{};
    CHECK(pthread_getcpuclockid(thread.native_handle(), &clock) == 0);
    cpu_us += read_clock_us(clock);
  }
  return cpu_us;
}

// Prints the fields of a report of `waybill bench` that the floor has.
void measure_workload(Settings& settings) {
  const bench::ShipmentCodec codec(settings.data);
  const bench::KeyDistribution keys(settings.data, codec);
  std::array clients{Client(settings), Client(settings)};
  std::array proxies{Proxy(settings), Proxy(settings)};
  std::deque<Member> members;
  for (std::size_t index = 0; index < 3 * shard_count; ++index) {
    members.emplace_back(settings, keys, fmt::format("{}/{}", settings.host.directory, index));
    if (index >= shard_count) members[index % shard_count].connect_to(members.back());
    for (Proxy& proxy : proxies) {
      if (index < shard_count) proxy.connect_to(members.back());
    }
  }
  for (std::size_t index = 0; index < settings.data.connection_count; ++index) {
    clients[index / proxies.size() % clients.size()].connect_to(proxies[index % proxies.size()]);
  }

  std::vector<std::jthread> server_threads;
  std::vector<std::jthread> client_threads;
  server_threads.reserve(proxies.size() + members.size());
  client_threads.reserve(clients.size());
  for (Proxy& proxy : proxies) server_threads.emplace_back(&Node::run_loop, &proxy);
  for (Member& member : members) server_threads.emplace_back(&Node::run_loop, &member);
  for (Client& client : clients) {
    client_threads.emplace_back([&] {
      set_thread_affinity(settings.host.client_cpus);
      client.send_first_requests();
      client.run_loop();
    });
  }
  std::this_thread::sleep_for(std::chrono::seconds(1));
  const double start_cpu_us = sum_cpu_us(server_threads);
  const std::uint64_t start_count = settings.completed_count;
  std::this_thread::sleep_for(std::chrono::duration<double>(settings.host.duration_seconds));
  const double cpu_us = sum_cpu_us(server_threads) - start_cpu_us;
  const auto command_count = static_cast<double>(settings.completed_count - start_count);
  settings.is_running = false;
  fmt::print(R"({{"operations_per_second":{:.0f},"server_cpu_us_per_operation":{:.1f}}})"
             "\n",
             command_count / settings.host.duration_seconds, cpu_us / command_count);
}

}  // namespace
}  // namespace waybill::floor

int main(int argument_count, char** arguments) {
  using namespace waybill::floor;
  Settings settings;
  waybill::bench::Options& data = settings.data;
  std::string workload;
  CLI::App app("Measures the least CPU time per request of a workload, and prints JSON");
  app.add_option("--workload", workload)
      ->required()
      ->transform(CLI::IsMember(list_workloads(data)));
  app.add_option("--directory", settings.host.directory, "Empty directory for temporary files")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.add_option("--documents", data.document_count, "Documents in all shards")
      ->check(CLI::Range(100, 100'000'000));
  app.add_option("--document-bytes", data.document_bytes)->check(CLI::Range(200, 100'000));
  app.add_option("--batch-size", data.batch_size)->check(CLI::Range(1, 100));
  app.add_option("--scan-limit", data.scan_limit)->check(CLI::Range(1, 300));
  app.add_option("--connections", data.connection_count)->check(CLI::Range(1, 1000));
  app.add_option("--cache-bytes", settings.cache_bytes, "Of each member");
  app.add_option("--duration", settings.host.duration_seconds, "Seconds measured")
      ->check(CLI::PositiveNumber);
  app.add_option("--client-cpus", settings.host.client_cpus, "CPUs of the clients")->delimiter(',');
  CLI11_PARSE(app, argument_count, arguments);

  data.document_count /= shard_count;
  settings.commands = list_workloads(data).at(workload);
  measure_workload(settings);
}
