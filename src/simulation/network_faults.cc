#include "simulation/fault_injector.h"

namespace waybill::simulation {
namespace {

using Links = std::vector<std::pair<std::string, std::string>>;

Links list_links_between(const std::vector<std::string>& near_side,
                         const std::vector<std::string>& far_side) {
  Links links;
  for (const std::string& near_host : near_side) {
    for (const std::string& far_host : far_side) {
      links.emplace_back(near_host, far_host);
      links.emplace_back(far_host, near_host);
    }
  }
  return links;
}

}  // namespace

Task<> FaultInjector::isolate_process(Process& target) {
  fabric_.isolate_host(target.get_name());
  co_await wait_for_fault_duration();
  fabric_.heal_host(target.get_name());
}

// Routers still reach the target, so it must find out by itself that it may not answer.
Task<> FaultInjector::isolate_from_replica_set(Process& target) {
  Links links;
  const double link_probability = random_.choose_value({0.5, 1.0, 1.0});
  for (const Process* member : cluster_.get_members(target.get_set_name())) {
    if (!random_.draw_boolean(link_probability)) continue;
    links.emplace_back(target.get_name(), member->get_name());
    links.emplace_back(member->get_name(), target.get_name());
  }
  return block_links(std::move(links));
}

Task<> FaultInjector::block_one_direction(Process& target) {
  Links links;
  const bool is_outbound = random_.draw_boolean();
  const double link_probability = random_.choose_value({0.5, 1.0});
  for (const Process& process : cluster_.get_processes()) {
    if (!random_.draw_boolean(link_probability)) continue;
    auto& [source, destination] = links.emplace_back(process.get_name(), target.get_name());
    if (is_outbound) std::swap(source, destination);
  }
  return block_links(std::move(links));
}

// The target's own connections still work, in both directions.
Task<> FaultInjector::block_port(Process& target) {
  std::vector<std::string> sources;
  const double source_probability = random_.choose_value({0.5, 1.0});
  for (const Process& process : cluster_.get_processes()) {
    if (random_.draw_boolean(source_probability)) sources.push_back(process.get_name());
  }
  for (const std::string& source : sources) fabric_.block_connections(source, target.get_name());
  co_await wait_for_fault_duration();
  for (const std::string& source : sources) fabric_.heal_connections(source, target.get_name());
}

Task<> FaultInjector::partition_cluster(Process& target) {
  std::vector<std::string> near_side;
  std::vector<std::string> far_side;
  for (const Process& process : cluster_.get_processes()) {
    const double near_probability = process.get_set_name().empty() ? 0.5 : 0.25;
    const bool is_near = &process == &target || random_.draw_boolean(near_probability);
    (is_near ? near_side : far_side).push_back(process.get_name());
  }
  return block_links(list_links_between(near_side, far_side));
}

// Both sets stay healthy and serve routers, but one misses the other's decisions.
Task<> FaultInjector::separate_replica_sets(Process& target) {
  const std::string& other_set = target.get_set_name() == config_set_name
                                     ? random_.choose_element(cluster_.get_shard_names())
                                     : config_set_name;
  std::vector<std::string> near_side;
  std::vector<std::string> far_side;
  for (const Process& process : cluster_.get_processes()) {
    if (process.get_set_name() == target.get_set_name()) near_side.push_back(process.get_name());
    if (process.get_set_name() == other_set) far_side.push_back(process.get_name());
  }
  return block_links(list_links_between(near_side, far_side));
}

Task<> FaultInjector::block_links(Links links) {
  return block_links(std::move(links), draw_fault_duration());
}

Task<> FaultInjector::block_links(Links links, Duration duration) {
  for (const auto& [source, destination] : links) fabric_.block_link(source, destination);
  co_await sleep_for(runtime_, duration);
  for (const auto& [source, destination] : links) fabric_.heal_link(source, destination);
}

Task<> FaultInjector::degrade_network(Process& /*target*/) {
  simulated_runtime::NetworkConditions& conditions = fabric_.get_conditions();
  conditions.latency.spike_probability = random_.choose_value({0.0, 0.2});
  conditions.reset_probability = random_.choose_value({0.0, 0.1});
  conditions.loss_probability = random_.choose_value({0.0, 0.2});
  conditions.duplication_probability = random_.choose_value({0.0, 0.3});
  conditions.reordering_probability = random_.choose_value({0.0, 0.3});
  co_await wait_for_fault_duration();
  conditions = parameters_.network;
}

// Drops, delays or later repeats one kind of message, while all other traffic flows.
Task<> FaultInjector::disturb_one_method(Process& target) {
  MessagePattern pattern = draw_message_pattern();
  if (random_.draw_boolean(0.3)) pattern.source = target.get_name();
  if (random_.draw_boolean(0.3)) pattern.destination = draw_target().get_set_name();
  const MessageAction action =
      random_.choose_value({MessageAction::drop, MessageAction::delay, MessageAction::duplicate});
  const auto max_match_count = random_.choose_value<std::size_t>({1, 3, 100});
  WAYBILL_LOG(runtime_, warning, "messages_disturbed",
              "method={} is_reply={} source={} destination={} action={} max_match_count={}",
              *pattern.method_id, pattern.direction == MessageDirection::reply, pattern.source,
              pattern.destination, get_action_name(action), max_match_count);
  MessageRule rule(cluster_.get_message_tap(), std::move(pattern), action, max_match_count);
  co_await sleep_for(runtime_, random_.draw_duration(100ms, 3s));
  rule.release();
}

}  // namespace waybill::simulation
