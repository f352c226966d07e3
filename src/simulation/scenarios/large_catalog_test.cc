// The config primary's longest turn does not depend on the size of the catalog. The simulator
// counts a microsecond for each collection or range that a task visits.

#include "config/catalog.pb.h"
#include "replication/replica.h"
#include "routing/routing_delta.h"
#include "routing/routing_table.h"
#include "simulation/scenarios/scenario.h"

namespace waybill::simulation {
namespace {

constexpr std::uint64_t first_incarnation = 1'000'000;
// One pass over 10,000 collections takes 10 ms.
constexpr double max_turn_seconds = 0.003;

class LargeCatalogScenario : public Scenario {
 protected:
  static std::string get_name(std::uint64_t index) { return fmt::format("tenants.c{}", index); }
  // Ordered like the indexes.
  static std::string make_bound(int index) {
    return index == 0 ? std::string() : fmt::format("{:07}", index);
  }

  // Logs `change` directly, because commands would take minutes. The shards do not learn of it.
  void log_change(const config::CatalogChange& change) {
    replication::Replica& replica = *wait_for_primary("config").get_node().get_replica();
    const auto position =
        replica.append_entry(change.SerializeAsString(), replication::Urgency::immediate);
    ASSERT_TRUE(position.ok());
    wait_until("the change is applied",
               [&] { return replica.get_applied_index() >= position->index; });
  }

  void add_collections(int collection_count, int range_count) {
    routing::RoutingRequest request;
    request.set_name(database_name + "." + collection);
    routing::RoutingDelta model;
    ASSERT_TRUE(model.ParseFromString(
        send_request(config_methods::get_routing, request, "config")->delta()));
    config::CatalogChange change;
    for (int index = 0; index < collection_count; ++index) {
      config::CollectionChange& added = *change.add_collections();
      routing::CollectionMetadata& metadata = *added.mutable_record()->mutable_metadata();
      metadata = model.metadata();
      metadata.set_name(get_name(index));
      metadata.set_incarnation(first_incarnation + index);
      routing::RoutingDelta& map = *added.mutable_delta();
      *map.mutable_metadata() = metadata;
      map.set_incarnation(metadata.incarnation());
      map.set_to_version(metadata.key_version());
      map.add_shard_versions()->set_shard_id(1);
      map.mutable_shard_versions(0)->set_shard_version(map.to_version());
      for (int range = 0; range < range_count; ++range) {
        const std::string max =
            range + 1 < range_count ? make_bound(range + 1) : std::string(document::key_space_max);
        routing::append_range(
            map, {make_bound(range), max, ShardId{1}, RoutingVersion{map.to_version()}});
      }
      if (change.collections_size() == 100 || index + 1 == collection_count)
        log_change(std::exchange(change, {}));
    }
    // Ends the window of get_longest_turn.
    world_.run_for(12s);
  }

  // Of the last 10 s.
  double get_longest_turn_seconds() {
    world_.run_for(1s);
    return wait_for_primary("config")
        .get_runtime()
        .get_metrics()
        .get_gauge("waybill_max_delay_seconds", "", R"(source="loop_lag",window="10s")")
        .get_value();
  }

  void expect_success(const std::string& command) {
    Client& client = connect_client(0);
    EXPECT_TRUE(run_task(client.administration.run_command("admin", command)).is_ok)
        << client.session.get_last_failure();
    EXPECT_LT(get_longest_turn_seconds(), max_turn_seconds) << command;
  }

  template <typename Request, typename Reply>
  Pending<Result<Reply>> start_request(rpc::Method<Request, Reply> method, const Request& request) {
    return start_task(cluster_.get_set_client("config").call_primary_idempotent(
        method, request, cluster_.get_client_runtime().get_deadline_after(30s)));
  }
};

TEST_F(LargeCatalogScenario, TurnsStayShortWithManyCollections) {
  constexpr int collection_count = 10'000;
  add_collections(collection_count, 50);
  expect_success("{'balancerStart': 1}");
  world_.run_for(5s);
  EXPECT_LT(get_longest_turn_seconds(), max_turn_seconds) << "in the balancer's rounds";
  expect_success("{'shardCollection': 'depot.scans', 'key': {'_id': 1}}");
  expect_success("{'split': 'depot.scans', 'middle': {'_id': 1}}");
  expect_success("{'moveRange': 'depot.scans', 'min': {'_id': 1}, 'toShard': 'shard0'}");
  expect_success("{'renameCollection': 'depot.scans', 'to': 'depot.events'}");
  EXPECT_TRUE(
      run_task(connect_client(0).administration.run_command("depot", "{'dropDatabase': 1}")).is_ok);
  EXPECT_EQ(send_request(config_methods::list_collections, {}, "config")->collections_size(),
            collection_count + 1);
  expect_success("{'removeShard': 'shard2'}");
  transfer_leadership(*get_followers("config").front());
  world_.run_for(5s);
  EXPECT_LT(get_longest_turn_seconds(), max_turn_seconds) << "on a new primary";
}

TEST_F(LargeCatalogScenario, ListingShowsOneStateOfTheCatalog) {
  constexpr int collection_count = 10'000;
  add_collections(collection_count, 1);
  wait_for_primary("config").get_host().uncharged_unit_time = 1ms;
  const messages::ListCollectionsRequest request;
  const auto listing = start_request(config_methods::list_collections, request);
  const Scheduler& scheduler = wait_for_primary("config").get_runtime().get_scheduler();
  const std::uint64_t first_turn = scheduler.get_turn_count();
  wait_until("the listing has begun",
             [&] { return scheduler.get_turn_count() > first_turn + 100; });
  // The listing has passed the first of these, and has not reached the second.
  config::CatalogChange change;
  change.add_removed_collections(get_name(0));
  change.add_removed_collections(get_name(collection_count - 1));
  log_change(change);
  const int listed_count = finish_task(listing)->collections_size();
  EXPECT_TRUE(listed_count == collection_count - 1 || listed_count == collection_count + 1)
      << listed_count;
}

TEST_F(LargeCatalogScenario, TurnsStayShortWithManyRangesInOneCollection) {
  constexpr int range_count = 500'000;
  add_collections(1, range_count);
  routing::RoutingRequest request;
  request.set_name(get_name(0));
  const auto reply = send_request(config_methods::get_routing, request, "config");
  routing::RoutingDelta full_map;
  ASSERT_TRUE(full_map.ParseFromString(reply->delta()));
  EXPECT_EQ(routing::RoutingTable::create(full_map)->get_range_count(), range_count);
  expect_success("{'balancerStart': 1}");
  world_.run_for(5s);
  EXPECT_LT(get_longest_turn_seconds(), max_turn_seconds);
}

}  // namespace
}  // namespace waybill::simulation
