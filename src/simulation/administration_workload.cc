#include "simulation/administration_workload.h"

#include <fmt/printf.h>

#include "replication/methods.h"

namespace waybill::simulation {

AdministrationWorkload::AdministrationWorkload(Cluster& cluster, Recorder& recorder,
                                               ParameterSource& source,
                                               std::vector<std::string> collections)
    : cluster_(cluster),
      recorder_(recorder),
      random_(cluster.get_world().get_random().fork()),
      collections_(std::move(collections)),
      commands_(source, {{"move", 40, &AdministrationWorkload::move_range},
                         {"split", 8, &AdministrationWorkload::split_range},
                         {"merge", 8, &AdministrationWorkload::merge_ranges},
                         {"rekey", 4, &AdministrationWorkload::shard_collection},
                         {"drop", 6, &AdministrationWorkload::recreate_collection},
                         {"drop_database", 1, &AdministrationWorkload::drop_database},
                         {"index", 8, &AdministrationWorkload::change_index},
                         {"balancer", 3, &AdministrationWorkload::toggle_balancer},
                         {"add_shard", 1, &AdministrationWorkload::add_shard},
                         {"remove_shard", 2, &AdministrationWorkload::remove_shard},
                         {"replace_member", 3, &AdministrationWorkload::replace_member},
                         {"add_non_voting", 2, &AdministrationWorkload::add_non_voting_member}}),
      tasks_(cluster.get_client_runtime()) {
  DRAW_PARAMETER(source, parameters_, operator_count, 1, 2, 3);
  DRAW_PARAMETER(source, parameters_, max_operator_pause, 50ms, 300ms, 1s);
}

Task<> AdministrationWorkload::create_collections() {
  Client client(cluster_, recorder_);
  for (const std::string& collection : collections_) {
    if (random_.draw_boolean(0.15)) continue;
    co_await shard_collection(client, collection);
    for (int index = 0; index < 2; ++index) {
      co_await split_range(client, collection);
      co_await move_range(client, collection);
    }
  }
}

void AdministrationWorkload::start() {
  const RetryPolicy policy = {.attempt_timeout = 2s};
  for (int index = 0; index < parameters_.operator_count; ++index) {
    tasks_.spawn(run_operator(clients_.emplace_back(cluster_, recorder_, policy)));
  }
}

Task<> AdministrationWorkload::run_operator(Client& client) {
  const std::size_t router_count = cluster_.get_router_addresses().size();
  while (const auto* entry = commands_.choose_entry(random_)) {
    co_await sleep_for(cluster_.get_client_runtime(),
                       random_.draw_duration(1ms, parameters_.max_operator_pause));
    client.session.select_router(random_.draw_below(router_count));
    co_await (this->*entry->behavior)(client, random_.choose_element(collections_));
  }
}

Task<> AdministrationWorkload::move_range(Client& client, std::string collection) {
  const auto layout = co_await client.administration.read_layout(collection);
  if (!layout) co_return;
  const Range& range = random_.choose_element(layout->ranges);
  const std::string min = random_.draw_boolean(0.8) ? range.min : draw_bound(*layout);
  std::vector<std::string> recipients = cluster_.get_shard_names();
  if (recipients.size() > 1) std::erase(recipients, range.shard);
  co_await client.administration.move_range(collection, min, random_.choose_element(recipients));
  if (random_.draw_boolean(0.2)) {
    co_await client.administration.move_range(collection, min, range.shard);
  }
}

Task<> AdministrationWorkload::split_range(Client& client, std::string collection) {
  const auto layout = co_await client.administration.read_layout(collection);
  if (!layout) co_return;
  if (random_.draw_boolean(0.8)) {
    co_await client.administration.split_range(collection, draw_bound(*layout));
  } else {
    co_await client.administration.split_at_median(collection, draw_bound(*layout));
  }
}

Task<> AdministrationWorkload::merge_ranges(Client& client, std::string collection) {
  const auto layout = co_await client.administration.read_layout(collection);
  if (!layout) co_return;
  const std::vector<Range>& ranges = layout->ranges;
  const std::size_t first = random_.draw_below(ranges.size());
  std::size_t last = first;
  while (last + 1 < ranges.size() && ranges[last + 1].shard == ranges[first].shard) ++last;
  co_await client.administration.merge_ranges(collection, ranges[first].min, ranges[last].max);
}

Task<> AdministrationWorkload::shard_collection(Client& client, std::string collection) {
  const char* shard_key =
      random_.choose_value({"{'_id': 1}", "{'_id': 1}", "{'_id': 'hashed'}", "{'depot': 1}",
                            "{'depot': 1, '_id': 1}", "{'depot': 'hashed'}"});
  co_await client.administration.shard_collection(collection, shard_key);
  // No recorded document expires, so the history shows any that a wrong clock deletes.
  if (recorder_.assumes_single_wrong_clock() && random_.draw_boolean()) {
    co_await client.administration.create_expiry_index(collection);
  }
}

Task<> AdministrationWorkload::recreate_collection(Client& client, std::string collection) {
  co_await client.writes.drop_collection(collection);
  // During a pause, a write usually creates the collection, which is then re-keyed.
  const Duration max_pause = random_.choose_value<Duration>({0s, 300ms});
  co_await sleep_for(cluster_.get_client_runtime(), random_.draw_duration(0s, max_pause));
  co_await shard_collection(client, collection);
}

Task<> AdministrationWorkload::drop_database(Client& client, std::string collection) {
  co_await client.writes.drop_database(collections_);
  co_await shard_collection(client, collection);
}

Task<> AdministrationWorkload::change_index(Client& client, std::string collection) {
  const std::string field = random_.choose_value({"tag", "events", "depot", "event_count"});
  if (random_.draw_boolean(0.75)) {
    co_await client.administration.create_index(collection, field);
  } else {
    co_await client.administration.drop_index(collection, field);
  }
}

Task<> AdministrationWorkload::toggle_balancer(Client& client, std::string /*collection*/) {
  const char* command = random_.draw_boolean(0.7) ? "{'balancerStart': 1}" : "{'balancerStop': 1}";
  co_await client.administration.run_command("admin", command);
}

Task<> AdministrationWorkload::add_shard(Client& /*client*/, std::string /*collection*/) {
  if (std::exchange(has_added_shard_, true)) co_return;
  const MonotonicTime deadline = cluster_.get_client_runtime().get_deadline_after(5s);
  // If the faults prevent it, the shard runs without being registered.
  std::ignore = co_await cluster_.register_shard(cluster_.start_shard(), deadline);
}

Task<> AdministrationWorkload::remove_shard(Client& client, std::string /*collection*/) {
  if (!removed_shard_) removed_shard_ = random_.choose_element(cluster_.get_shard_names());
  const std::string command = fmt::sprintf("{'removeShard': '%s'}", *removed_shard_);
  recorder_.add_removal_request(*removed_shard_);
  for (int attempt = 0; attempt < 5; ++attempt) {
    const CommandResult result = co_await client.administration.run_command("admin", command);
    if (!result.is_ok) co_return;
    if (result.get_reply().get("state").as_string() == "completed") {
      for (Process* member : cluster_.get_members(*removed_shard_)) member->retire();
      recorder_.add_stopped_shard(*removed_shard_, client.session.get_cluster_time());
      co_return;
    }
    co_await sleep_for(cluster_.get_client_runtime(), 200ms);
  }
}

Task<> AdministrationWorkload::add_non_voting_member(Client& /*client*/,
                                                     std::string /*collection*/) {
  const std::vector<std::string> set_names = cluster_.get_set_names();
  const std::string& set_name = random_.choose_element(set_names);
  const Process* primary = cluster_.find_primary(set_name);
  if (non_voting_member_ != nullptr || primary == nullptr ||
      ClusterVersion{primary->get_status().replica_set().cluster_version()} <
          ClusterVersion::release_0_3) {
    co_return;
  }
  non_voting_member_ = &cluster_.start_successor(set_name);
  replication::ChangeMembersRequest request;
  request.mutable_added()->set_name(non_voting_member_->get_name());
  request.mutable_added()->set_address(non_voting_member_->get_address());
  request.mutable_added()->set_is_non_voting(true);
  request.set_timeout_ms(500);
  Runtime& runtime = cluster_.get_client_runtime();
  while (true) {
    const auto reply = co_await cluster_.get_set_client(set_name).call_primary_idempotent(
        replication::change_members_method, request, runtime.get_deadline_after(1s));
    if (reply.ok()) break;
    co_await sleep_for(runtime, 100ms);
  }
  WAYBILL_PROBE(runtime, "non_voting_member_added");
}

Task<> AdministrationWorkload::replace_member(Client& /*client*/, std::string /*collection*/) {
  if (std::exchange(has_replaced_member_, true)) co_return;
  const std::vector<std::string> set_names = cluster_.get_set_names();
  const std::string& set_name = random_.choose_element(set_names);
  const std::vector<Process*> members = cluster_.get_members(set_name);
  Process& removed = *random_.choose_element(members);
  if (removed.is_retired() || &removed == non_voting_member_) co_return;
  const Process& added = cluster_.start_successor(set_name);
  replication::ChangeMembersRequest request;
  request.mutable_added()->set_name(added.get_name());
  request.mutable_added()->set_address(added.get_address());
  request.set_removed_name(removed.get_name());
  request.set_timeout_ms(500);
  Runtime& runtime = cluster_.get_client_runtime();
  WAYBILL_LOG(runtime, info, "replacement_started", "{} by {}", removed.get_name(),
              added.get_name());
  while (true) {
    const auto reply = co_await cluster_.get_set_client(set_name).call_primary_idempotent(
        replication::change_members_method, request, runtime.get_deadline_after(1s));
    if (reply.ok()) break;
    co_await sleep_for(runtime, 100ms);
  }
  WAYBILL_LOG(runtime, info, "replacement_ended", "{} is retired", removed.get_name());
  removed.retire();
}

std::string AdministrationWorkload::draw_bound(const CollectionLayout& layout) {
  const Key key = random_.draw_between(0, key_count - 1);
  std::vector<std::string> fields;
  for (const auto& [name, value] : document::DocumentView(layout.shard_key)) {
    const auto hash = static_cast<std::int64_t>(random_.generate());

    fields.push_back(fmt::format("'{}': {{'$numberLong': '{}'}}", name,
                                 value.is_string() ? hash : get_field_value(key, name)));
  }
  return fmt::format("{{{}}}", fmt::join(fields, ", "));
}

}  // namespace waybill::simulation
