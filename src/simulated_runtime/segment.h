#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>

#include "runtime/network.h"
#include "simulated_runtime/host.h"

namespace waybill::simulated_runtime {

struct Segment;

// The kernel side of a process's sockets.
class SegmentReceiver {
 public:
  virtual void receive_segment(Segment segment) = 0;

 protected:
  ~SegmentReceiver() = default;
};

// The state of a connection that both ends share. End 0 is the connecting side.
struct Connection {
  struct End {
    // Null if no process ever listened on the address.
    Host* host = nullptr;
    std::string address;
    // Null before the connection is accepted and after this end is closed.
    SegmentReceiver* receiver = nullptr;
    // Arrival times of the first data segment and of the last in-order segment to this end.
    std::optional<SimulatedTime> first_data_time;
    SimulatedTime last_arrival_time{};
    // Bytes from this end that wait for a limited link.
    std::size_t queued_bytes = 0;
  };

  std::uint64_t id = 0;
  Channel channel = Channel::plain;
  std::array<End, 2> ends;
};

// A data segment holds one turn's output of one stream.
struct Segment {
  // `drain` tells a sender that its socket buffer has room again.
  enum class Kind : std::uint8_t { connect, accept, data, close, drain };

  Connection::End& get_source() const { return connection->ends[1 - destination_index]; }
  Connection::End& get_destination() const { return connection->ends[destination_index]; }

  std::shared_ptr<Connection> connection;
  std::size_t destination_index = 0;
  Kind kind = Kind::data;
  std::string bytes;
  // Includes the CPU time that the sender's turn had used.
  SimulatedTime send_time{};
};

}  // namespace waybill::simulated_runtime
