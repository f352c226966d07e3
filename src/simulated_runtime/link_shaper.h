#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>

#include "simulated_runtime/segment.h"

namespace waybill::simulated_runtime {

// Limits the bandwidth of chosen links. The connections on a link share it equally, packet by
// packet, as TCP flows do, and each connection's segments stay in order. A data segment arrives in
// parts, so the fabric must not duplicate or reorder segments on a limited link.
class LinkShaper {
 public:
  // A sender sees this many queued bytes of a connection as accepted by its kernel.
  static constexpr std::size_t socket_buffer_bytes = 256 * kibibyte;

  // Calls `propagate_segment` for each packet that has left its link, and with a drain segment for
  // the sender once the rest of a connection's queue fits its socket buffer.
  LinkShaper(EventQueue& events, std::function<void(Segment)> propagate_segment)
      : events_(events), propagate_segment_(std::move(propagate_segment)) {}

  // An empty `destination_host` limits the sum of what `source_host` sends over its other links.
  // Requires bytes_per_second > 0.
  void set_bandwidth(const std::string& source_host, const std::string& destination_host,
                     std::uint64_t bytes_per_second) {
    links_[{source_host, destination_host}].bytes_per_second = bytes_per_second;
  }
  // Queues the segment on its link, or propagates it at once if that has no limit.
  void send_segment(Segment segment);
  // The bytes that have left over the link, with packet headers. Requires a limited link.
  std::uint64_t get_sent_bytes(const std::string& source_host,
                               const std::string& destination_host) const {
    return links_.at({source_host, destination_host}).sent_bytes;
  }

 private:
  // One direction of one connection.
  struct Flow {
    std::deque<Segment> segments;
    // Of the first segment.
    std::size_t sent_bytes = 0;
  };
  // The connection's identifier and the index of the receiving end.
  using FlowId = std::pair<std::uint64_t, std::size_t>;

  struct Link {
    std::uint64_t bytes_per_second = 0;
    std::uint64_t sent_bytes = 0;
    // The first one is transmitting a packet.
    std::deque<FlowId> active_flows;
  };

  Link* find_link(const Segment& segment);
  void start_packet(Link& link);
  void finish_packet(Link& link, std::size_t packet_bytes);

  EventQueue& events_;
  std::function<void(Segment)> propagate_segment_;
  std::map<std::pair<std::string, std::string>, Link> links_;
  // The flows with queued segments.
  std::map<FlowId, Flow> flows_;
};

}  // namespace waybill::simulated_runtime
