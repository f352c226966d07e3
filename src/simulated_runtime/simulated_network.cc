#include "simulated_runtime/simulated_network.h"

namespace waybill::simulated_runtime {

class SimulatedNetwork::SimulatedListener final : public Listener {
 public:
  SimulatedListener(SimulatedNetwork& network, std::string address, std::uint16_t port)
      : network_(network), address_(std::move(address)), port_(port) {}
  ~SimulatedListener() override {
    if (network_.accept_handlers_.erase(address_) > 0) network_.fabric_.unbind_address(address_);
  }

  std::uint16_t get_port() const override { return port_; }

 private:
  SimulatedNetwork& network_;
  std::string address_;
  std::uint16_t port_;
};

// Its socket stays in the network that it left, and collects segments there.
class SimulatedNetwork::DetachedSocket final : public DetachedStream {
 public:
  DetachedSocket(SimulatedNetwork& network, std::shared_ptr<Connection> connection,
                 std::size_t end_index)
      : network_(network), connection_(std::move(connection)), end_index_(end_index) {}
  ~DetachedSocket() override {
    if (connection_ && is_open()) network_.close_socket({connection_->id, end_index_}, true);
  }

  std::unique_ptr<Stream> attach_to(Network& network) override;

 private:
  // False once network_ has halted, after which it may no longer exist.
  bool is_open() const { return connection_->ends[end_index_].receiver != nullptr; }

  SimulatedNetwork& network_;
  std::shared_ptr<Connection> connection_;
  std::size_t end_index_;
};

class SimulatedNetwork::SimulatedStream final : public Stream {
 public:
  SimulatedStream(SimulatedNetwork& network, std::shared_ptr<Connection> connection,
                  std::size_t end_index, bool was_connected)
      : network_(network),
        connection_(std::move(connection)),
        end_index_(end_index),
        was_connected_(was_connected) {
    if (network_.is_halted_) return;
    Socket& socket = network_.sockets_[get_id()];
    socket.connection = connection_;
    socket.stream = this;
  }
  ~SimulatedStream() override {
    if (is_detached_) return;
    send_output();
    network_.close_socket(get_id(), true);
  }

  std::size_t get_unsent_bytes() const override {
    const std::size_t queued_bytes = connection_->ends[end_index_].queued_bytes;
    return get_pending_bytes() + queued_bytes -
           std::min(queued_bytes, LinkShaper::socket_buffer_bytes);
  }
  const std::string& get_peer_address() const override {
    return connection_->ends[1 - end_index_].address;
  }
  bool was_connected() const override { return was_connected_; }

  std::unique_ptr<DetachedStream> detach() override {
    if (network_.find_stream(get_id()) != this || !was_connected_ || get_unsent_bytes() > 0)
      return nullptr;
    is_detached_ = true;
    Socket& socket = network_.sockets_.at(get_id());
    socket.stream = nullptr;
    socket.segments.splice(socket.segments.begin(), unread_segments_);
    return std::make_unique<DetachedSocket>(network_, connection_, end_index_);
  }

  void flush_output() {
    is_flush_requested_ = false;
    if (send_output() && get_unsent_bytes() == 0) deliver_drain();
  }

  // A loop that pays for its input reads a bounded amount of it per turn, as the real one does.
  void handle_segment(const Segment& segment) {
    if (network_.host_.cpu_costs.per_kibibyte == 0ns) return deliver_segment(segment);
    std::size_t offset = 0;
    do {
      unread_segments_.push_back({segment.connection, segment.destination_index, segment.kind,
                                  segment.bytes.substr(offset, max_read_bytes)});
      offset += max_read_bytes;
    } while (offset < segment.bytes.size());
    if (!is_read_scheduled_) read_segment();
  }

 private:
  static constexpr std::size_t max_read_bytes = 256 * kibibyte;

  void read_segment() {
    // The call may have been posted before the connection left this network and returned.
    if (unread_segments_.empty()) return;
    const std::uint64_t turn_number = network_.flush_count_;
    if (std::exchange(read_turn_number_, turn_number) != turn_number) turn_read_bytes_ = 0;
    const std::size_t byte_count = unread_segments_.front().bytes.size();
    const bool may_read = turn_read_bytes_ + byte_count <= max_read_bytes;
    std::optional<Segment> segment;
    if (may_read) {
      turn_read_bytes_ += byte_count;
      segment = std::move(unread_segments_.front());
      unread_segments_.pop_front();
    }
    is_read_scheduled_ = !unread_segments_.empty();
    if (is_read_scheduled_) {
      network_.mailbox_.post([&network = network_, id = get_id()] {
        if (SimulatedStream* stream = network.find_stream(id)) stream->read_segment();
      });
    }
    // The handler may destroy this stream.
    if (segment) deliver_segment(*segment);
  }

  void deliver_segment(const Segment& segment) {
    if (segment.kind == Segment::Kind::accept) {
      was_connected_ = true;
      request_flush();
    } else if (segment.kind == Segment::Kind::data) {
      network_.host_.charge_for_bytes(segment.bytes.size());
      deliver_data(segment.bytes);
    } else if (segment.kind == Segment::Kind::drain) {
      if (get_unsent_bytes() == 0) deliver_drain();
    } else {
      network_.close_socket(get_id(), false);
      deliver_close(make_error(ErrorCode::host_unreachable, "connection to {} was {}",
                               get_peer_address(), was_connected_ ? "closed" : "refused"));
    }
  }

  SocketId get_id() const { return {connection_->id, end_index_}; }

  void request_flush() override {
    if (!std::exchange(is_flush_requested_, true)) network_.unflushed_sockets_.push_back(get_id());
  }

  void request_delivery() override {
    network_.mailbox_.post([&network = network_, id = get_id()] {
      if (SimulatedStream* stream = network.find_stream(id)) stream->deliver_data({});
    });
  }

  // Returns whether there was output to send.
  bool send_output() {
    const bool is_open = connection_->ends[end_index_].receiver != nullptr;
    if (!is_open || !was_connected_ || get_pending_output().empty()) return false;
    network_.host_.charge_for_bytes(get_pending_bytes());
    network_.fabric_.send_data({connection_, 1 - end_index_, Segment::Kind::data,
                                std::exchange(get_pending_output(), {})});
    return true;
  }

  SimulatedNetwork& network_;
  std::shared_ptr<Connection> connection_;
  std::size_t end_index_;
  bool was_connected_;
  bool is_flush_requested_ = false;
  bool is_detached_ = false;
  std::list<Segment> unread_segments_;
  bool is_read_scheduled_ = false;
  std::uint64_t read_turn_number_ = 0;
  std::size_t turn_read_bytes_ = 0;
};

std::unique_ptr<Stream> SimulatedNetwork::DetachedSocket::attach_to(Network& network) {
  auto& target = static_cast<SimulatedNetwork&>(network);
  const SocketId id = {connection_->id, end_index_};
  if (is_open()) {
    auto entry = network_.sockets_.extract(id);
    for (std::size_t count = entry.mapped().segments.size(); count > 0; --count)
      target.post_dispatch(id);
    connection_->ends[end_index_].receiver = &target;
    target.sockets_.insert(std::move(entry));
  }
  return std::make_unique<SimulatedStream>(target, std::move(connection_), end_index_, true);
}

Result<std::unique_ptr<Listener>> SimulatedNetwork::listen(const std::string& address,
                                                           Channel /*channel*/,
                                                           AcceptHandler handle_accept) {
  ASSIGN_OR_RETURN(HostAndPort parsed, parse_address(address));
  if (parsed.host == "0.0.0.0") parsed.host = host_.name;
  if (parsed.port == 0) parsed.port = fabric_.allocate_port();
  std::string bound_address = fmt::format("{}:{}", parsed.host, parsed.port);
  if (is_halted_ || !fabric_.bind_address(bound_address, host_, *this)) {
    return make_error(ErrorCode::socket_exception, "cannot listen on {}", bound_address);
  }
  accept_handlers_[bound_address] = std::move(handle_accept);
  return std::make_unique<SimulatedListener>(*this, std::move(bound_address), parsed.port);
}

std::unique_ptr<Stream> SimulatedNetwork::connect(const std::string& address, Channel channel) {
  std::shared_ptr<Connection> connection =
      is_halted_ ? std::make_shared<Connection>()
                 : fabric_.open_connection(host_, *this, address, channel);
  return std::make_unique<SimulatedStream>(*this, std::move(connection), 0, false);
}

void SimulatedNetwork::flush_streams() {
  ++flush_count_;
  for (const SocketId& id : std::exchange(unflushed_sockets_, {})) {
    if (SimulatedStream* stream = find_stream(id)) stream->flush_output();
  }
}

void SimulatedNetwork::halt(bool notifies_peers) {
  is_halted_ = true;
  for (const auto& [address, handler] : accept_handlers_) fabric_.unbind_address(address);
  accept_handlers_.clear();
  while (!sockets_.empty()) close_socket(sockets_.begin()->first, notifies_peers);
}

void SimulatedNetwork::receive_segment(Segment segment) {
  const SocketId id = {segment.connection->id, segment.destination_index};
  if (segment.kind == Segment::Kind::connect) {
    // The kernel completes the handshake even if the process is paused.
    sockets_[id] = {segment.connection};
    fabric_.send_segment({segment.connection, 0, Segment::Kind::accept});
    mailbox_.post([this, segment = std::move(segment)] { accept_connection(segment); });
  } else if (const auto entry = sockets_.find(id); entry != sockets_.end()) {
    entry->second.segments.push_back(std::move(segment));
    post_dispatch(id);
  }
}

void SimulatedNetwork::post_dispatch(SocketId id) {
  mailbox_.post([this, id] { dispatch_segment(id); });
}

void SimulatedNetwork::dispatch_segment(SocketId id) {
  const auto entry = sockets_.find(id);
  if (entry == sockets_.end()) return;
  Socket& socket = entry->second;
  if (socket.stream == nullptr || socket.segments.empty()) return;
  const Segment segment = std::move(socket.segments.front());
  socket.segments.pop_front();
  socket.stream->handle_segment(segment);
}

void SimulatedNetwork::accept_connection(const Segment& segment) {
  const SocketId id = {segment.connection->id, segment.destination_index};
  const auto entry = accept_handlers_.find(segment.get_destination().address);
  if (entry == accept_handlers_.end()) {
    close_socket(id, true);
    return;
  }
  // The handler may destroy its listener.
  const AcceptHandler handle_accept = entry->second;
  handle_accept(std::make_unique<SimulatedStream>(*this, segment.connection, 1, true));
}

void SimulatedNetwork::close_socket(SocketId id, bool notifies_peer) {
  const auto entry = sockets_.extract(id);
  if (entry.empty()) return;
  const std::shared_ptr<Connection>& connection = entry.mapped().connection;
  connection->ends[id.second].receiver = nullptr;
  if (notifies_peer) fabric_.send_segment({connection, 1 - id.second, Segment::Kind::close});
}

SimulatedNetwork::SimulatedStream* SimulatedNetwork::find_stream(SocketId id) const {
  const auto entry = sockets_.find(id);
  return entry == sockets_.end() ? nullptr : entry->second.stream;
}

}  // namespace waybill::simulated_runtime
