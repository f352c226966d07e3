#include "simulated_runtime/link_shaper.h"

namespace waybill::simulated_runtime {
namespace {

constexpr std::size_t max_packet_bytes = 4 * kibibyte;
constexpr std::size_t packet_header_bytes = 66;

}  // namespace

void LinkShaper::send_segment(Segment segment) {
  Link* link = find_link(segment);
  if (link == nullptr) {
    propagate_segment_(std::move(segment));
    return;
  }
  segment.get_source().queued_bytes += segment.bytes.size();
  const auto [entry, is_new] =
      flows_.try_emplace({segment.connection->id, segment.destination_index});
  entry->second.segments.push_back(std::move(segment));
  if (!is_new) return;
  link->active_flows.push_back(entry->first);
  if (link->active_flows.size() == 1) start_packet(*link);
}

LinkShaper::Link* LinkShaper::find_link(const Segment& segment) {
  const Host* source = segment.get_source().host;
  const Host* destination = segment.get_destination().host;
  if (links_.empty() || source == nullptr || destination == nullptr) return nullptr;
  auto entry = links_.find({source->name, destination->name});
  if (entry == links_.end()) entry = links_.find({source->name, ""});
  return entry == links_.end() ? nullptr : &entry->second;
}

void LinkShaper::start_packet(Link& link) {
  const Flow& flow = flows_.at(link.active_flows.front());
  const Segment& segment = flow.segments.front();
  const std::size_t unsent_bytes = segment.bytes.size() - flow.sent_bytes;
  // A closed receiver resets the connection, which discards the sender's queue.
  const bool is_reset = segment.get_destination().receiver == nullptr;
  const std::size_t packet_bytes =
      is_reset ? unsent_bytes : std::min(unsent_bytes, max_packet_bytes);
  const std::size_t wire_bytes = packet_header_bytes + (is_reset ? 0 : packet_bytes);
  link.sent_bytes += wire_bytes;
  events_.schedule_after(get_transfer_time(wire_bytes, link.bytes_per_second),
                         [this, &link, packet_bytes] { finish_packet(link, packet_bytes); });
}

void LinkShaper::finish_packet(Link& link, std::size_t packet_bytes) {
  const FlowId id = link.active_flows.front();
  link.active_flows.pop_front();
  Flow& flow = flows_.at(id);
  const Segment& segment = flow.segments.front();
  propagate_segment_({segment.connection, segment.destination_index, segment.kind,
                      segment.bytes.substr(flow.sent_bytes, packet_bytes), segment.send_time});
  std::size_t& queued_bytes = segment.get_source().queued_bytes;
  const bool was_full = queued_bytes > socket_buffer_bytes;
  queued_bytes -= packet_bytes;
  if (was_full && queued_bytes <= socket_buffer_bytes) {
    propagate_segment_({segment.connection, 1 - segment.destination_index, Segment::Kind::drain});
  }
  flow.sent_bytes += packet_bytes;
  if (flow.sent_bytes == segment.bytes.size()) {
    flow.segments.pop_front();
    flow.sent_bytes = 0;
  }
  if (flow.segments.empty()) {
    flows_.erase(id);
  } else {
    link.active_flows.push_back(id);
  }
  if (!link.active_flows.empty()) start_packet(link);
}

}  // namespace waybill::simulated_runtime
