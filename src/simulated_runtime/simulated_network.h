#pragma once

#include <list>
#include <map>
#include <memory>
#include <vector>

#include "simulated_runtime/fabric.h"
#include "simulated_runtime/mailbox.h"

namespace waybill::simulated_runtime {

// One process's sockets. Addresses are unique across hosts; listening on 0.0.0.0 binds the host's
// name. It outlives its streams and listeners.
class SimulatedNetwork final : public Network, SegmentReceiver {
 public:
  SimulatedNetwork(Fabric& fabric, Host& host, Mailbox& mailbox)
      : fabric_(fabric), host_(host), mailbox_(mailbox) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address, Channel channel,
                                           AcceptHandler handle_accept) override;
  std::unique_ptr<Stream> connect(const std::string& address, Channel channel) override;

  bool has_unflushed_streams() const { return !unflushed_sockets_.empty(); }
  void flush_streams();
  // Closes every socket and discards all later output. After a power loss, `notifies_peers` is
  // false: a peer learns of it only from the reply to its next segment.
  void halt(bool notifies_peers);

 private:
  class DetachedSocket;
  class SimulatedListener;
  class SimulatedStream;

  // The connection's identifier and the index of this process's end.
  using SocketId = std::pair<std::uint64_t, std::size_t>;
  struct Socket {
    std::shared_ptr<Connection> connection;
    // Null until the process has accepted the connection, and while that is detached.
    SimulatedStream* stream = nullptr;
    // The segments that have arrived. The mailbox has a call of dispatch_segment for each.
    std::list<Segment> segments;
  };

  void receive_segment(Segment segment) override;
  void post_dispatch(SocketId id);
  void dispatch_segment(SocketId id);
  void accept_connection(const Segment& segment);
  void close_socket(SocketId id, bool notifies_peer);
  SimulatedStream* find_stream(SocketId id) const;

  Fabric& fabric_;
  Host& host_;
  Mailbox& mailbox_;
  std::map<std::string, AcceptHandler> accept_handlers_;
  std::map<SocketId, Socket> sockets_;
  std::vector<SocketId> unflushed_sockets_;
  // Identifies the turn.
  std::uint64_t flush_count_ = 0;
  bool is_halted_ = false;
};

}  // namespace waybill::simulated_runtime
