#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "simulated_runtime/link_shaper.h"

namespace waybill::simulated_runtime {

// Probabilities are per data segment.
struct NetworkConditions {
  // A spike delays the rest of the connection too, as a TCP retransmission does.
  LatencyModel latency = {50us, 250us};
  // Closes the connection at both ends, before or after the segment is delivered.
  double reset_probability = 0;
  // These three affect Channel::internal only, whose segments are whole RPC frames, and never the
  // first segment in each direction, which holds the handshake.
  double loss_probability = 0;
  double duplication_probability = 0;
  double reordering_probability = 0;
  // The extra delay of a duplicated or reordered segment is at most this.
  Duration max_reordering_delay = 100ms;
  // Delivers a segment of another channel in two parts.
  double fragmentation_probability = 0;
};

// The network between all hosts. Segments over a blocked link are held, and arrive when it heals.
class Fabric {
 public:
  // May change or remove the bytes of a data segment, and may pass a copy to send_segment later.
  using Interceptor = std::function<void(Segment&)>;

  Fabric(EventQueue& events, Random random)
      : events_(events),
        random_(random),
        link_shaper_(events, [this](Segment segment) { propagate_segment(std::move(segment)); }) {}

  NetworkConditions& get_conditions() { return conditions_; }
  LinkShaper& get_link_shaper() { return link_shaper_; }
  // Blocks one direction.
  void block_link(const std::string& source_host, const std::string& destination_host);
  // Blocks the connections that `source_host` opens, or has opened, to `destination_host`, as a
  // firewall rule on a port does. Those that `destination_host` opens still work.
  void block_connections(const std::string& source_host, const std::string& destination_host) {
    blocked_connections_.emplace(source_host, destination_host);
  }
  void heal_connections(const std::string& source_host, const std::string& destination_host);
  // Blocks both directions between `host` and every other host.
  void isolate_host(const std::string& host) { isolated_hosts_.insert(host); }
  void heal_link(const std::string& source_host, const std::string& destination_host);
  // Undoes isolate_host.
  void heal_host(const std::string& host);
  void heal_all();
  void set_interceptor(Interceptor interceptor) { interceptor_ = std::move(interceptor); }
  // Returns a hash of the time, connection and bytes of every segment delivered so far.
  std::uint64_t get_trace_hash() const { return trace_hash_; }

  // The remaining methods are for SimulatedNetwork and for interceptors.

  // Returns false if `address` already has a listener.
  bool bind_address(const std::string& address, Host& host, SegmentReceiver& receiver);
  void unbind_address(const std::string& address) { bindings_.at(address).receiver = nullptr; }
  std::uint16_t allocate_port() { return 32768 + port_count_++ % 32768; }
  std::shared_ptr<Connection> open_connection(Host& host, SegmentReceiver& receiver,
                                              const std::string& address, Channel channel);
  // Applies the interceptor and the fault probabilities, then sends the segment.
  void send_data(Segment segment);
  // Sends the segment in order and without faults.
  void send_segment(Segment segment);
  void release_held_segments();

 private:
  struct Binding {
    Host* host = nullptr;
    SegmentReceiver* receiver = nullptr;
  };

  void propagate_segment(Segment segment);
  void send_unordered(Segment segment);
  void reset_connection(const std::shared_ptr<Connection>& connection);
  void schedule_arrival(SimulatedTime time, Segment segment);
  void deliver_segment(Segment segment);
  bool is_blocked(const Segment& segment) const;

  EventQueue& events_;
  Random random_;
  LinkShaper link_shaper_;
  NetworkConditions conditions_;
  Interceptor interceptor_;
  std::map<std::string, Binding> bindings_;
  std::set<std::pair<std::string, std::string>> blocked_links_;
  std::set<std::pair<std::string, std::string>> blocked_connections_;
  std::set<std::string> isolated_hosts_;
  std::vector<Segment> held_segments_;
  std::uint64_t connection_count_ = 0;
  std::uint64_t port_count_ = 0;
  std::uint64_t trace_hash_ = 0;
};

}  // namespace waybill::simulated_runtime
