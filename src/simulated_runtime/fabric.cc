#include "simulated_runtime/fabric.h"

#include "base/bytes.h"

namespace waybill::simulated_runtime {

void Fabric::block_link(const std::string& source_host, const std::string& destination_host) {
  blocked_links_.emplace(source_host, destination_host);
}

void Fabric::heal_link(const std::string& source_host, const std::string& destination_host) {
  blocked_links_.erase({source_host, destination_host});
  release_held_segments();
}

void Fabric::heal_host(const std::string& host) {
  isolated_hosts_.erase(host);
  release_held_segments();
}

void Fabric::heal_connections(const std::string& source_host, const std::string& destination_host) {
  blocked_connections_.erase({source_host, destination_host});
  release_held_segments();
}

void Fabric::heal_all() {
  blocked_connections_.clear();
  blocked_links_.clear();
  isolated_hosts_.clear();
  release_held_segments();
}

bool Fabric::bind_address(const std::string& address, Host& host, SegmentReceiver& receiver) {
  Binding& binding = bindings_[address];
  if (binding.receiver != nullptr) return false;
  binding = {&host, &receiver};
  return true;
}

std::shared_ptr<Connection> Fabric::open_connection(Host& host, SegmentReceiver& receiver,
                                                    const std::string& address, Channel channel) {
  auto connection = std::make_shared<Connection>(Connection{++connection_count_, channel});
  connection->ends[0] = {&host, fmt::format("{}:{}", host.name, allocate_port()), &receiver};
  connection->ends[1] = {bindings_[address].host, address};
  send_segment({connection, 1, Segment::Kind::connect});
  return connection;
}

void Fabric::send_data(Segment segment) {
  if (interceptor_) interceptor_(segment);
  if (segment.bytes.empty()) return;
  if (random_.draw_boolean(conditions_.reset_probability)) {
    if (random_.draw_boolean()) send_segment(segment);
    reset_connection(segment.connection);
    return;
  }
  if (segment.connection->channel != Channel::internal) {
    if (segment.bytes.size() > 1 && random_.draw_boolean(conditions_.fragmentation_probability)) {
      Segment prefix = segment;
      prefix.bytes.resize(1 + random_.draw_below(segment.bytes.size() - 1));
      segment.bytes.erase(0, prefix.bytes.size());
      send_segment(std::move(prefix));
    }
  } else if (segment.get_destination().first_data_time) {
    if (random_.draw_boolean(conditions_.loss_probability)) return;
    if (random_.draw_boolean(conditions_.duplication_probability)) send_unordered(segment);
    if (random_.draw_boolean(conditions_.reordering_probability)) {
      send_unordered(std::move(segment));
      return;
    }
  }
  send_segment(std::move(segment));
}

void Fabric::send_segment(Segment segment) {
  const Host* source = segment.get_source().host;
  segment.send_time = events_.get_time() + (source ? source->turn_cpu_time : 0ns);
  link_shaper_.send_segment(std::move(segment));
}

void Fabric::propagate_segment(Segment segment) {
  Connection::End& destination = segment.get_destination();
  const SimulatedTime time =
      std::max(destination.last_arrival_time, std::max(events_.get_time(), segment.send_time) +
                                                  conditions_.latency.draw_latency(random_));
  destination.last_arrival_time = time;
  if (segment.kind == Segment::Kind::data && !destination.first_data_time) {
    destination.first_data_time = time;
  }
  schedule_arrival(time, std::move(segment));
}

void Fabric::release_held_segments() {
  for (Segment& segment : std::exchange(held_segments_, {})) deliver_segment(std::move(segment));
}

void Fabric::send_unordered(Segment segment) {
  const SimulatedTime send_time = events_.get_time() + segment.get_source().host->turn_cpu_time;
  const SimulatedTime time =
      std::max(*segment.get_destination().first_data_time,
               send_time + random_.draw_duration(0ns, conditions_.max_reordering_delay));
  schedule_arrival(time, std::move(segment));
}

void Fabric::reset_connection(const std::shared_ptr<Connection>& connection) {
  send_segment({connection, 0, Segment::Kind::close});
  send_segment({connection, 1, Segment::Kind::close});
}

void Fabric::schedule_arrival(SimulatedTime time, Segment segment) {
  events_.schedule_at(time, [this, segment = std::move(segment)]() mutable {
    deliver_segment(std::move(segment));
  });
}

void Fabric::deliver_segment(Segment segment) {
  if (is_blocked(segment)) {
    held_segments_.push_back(std::move(segment));
    return;
  }
  trace_hash_ = compute_checksum(
      segment.bytes, trace_hash_ * 31 + events_.get_time().count() + segment.connection->id);
  Connection::End& destination = segment.get_destination();
  if (segment.kind == Segment::Kind::connect) {
    const Binding& binding = bindings_[destination.address];
    destination.host = binding.host;
    destination.receiver = binding.receiver;
  }
  if (destination.receiver != nullptr) {
    destination.receiver->receive_segment(std::move(segment));
  } else if (segment.kind != Segment::Kind::close && segment.kind != Segment::Kind::drain) {
    send_segment({segment.connection, 1 - segment.destination_index, Segment::Kind::close});
  }
}

bool Fabric::is_blocked(const Segment& segment) const {
  const Host* source = segment.get_source().host;
  const Host* destination = segment.get_destination().host;
  if (source == nullptr || destination == nullptr) return false;
  if (!destination->has_power || destination->clock.is_frozen()) return true;
  if (source == destination) return false;
  const auto& [client, server] = segment.connection->ends;
  if (!blocked_connections_.empty() &&
      blocked_connections_.contains({client.host->name, server.host->name})) {
    return true;
  }
  return isolated_hosts_.contains(source->name) || isolated_hosts_.contains(destination->name) ||
         (!blocked_links_.empty() && blocked_links_.contains({source->name, destination->name}));
}

}  // namespace waybill::simulated_runtime
