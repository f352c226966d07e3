#pragma once

#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "base/cluster_version.h"
#include "document/json.h"
#include "document/key_encoding.h"
#include "document/value.h"
#include "messages/config_methods.h"
#include "messages/shard_methods.h"
#include "replication/methods.h"
#include "router/dispatch/shard_health.h"
#include "router/router.h"
#include "routing/routing_delta.h"
#include "rpc/server.h"
#include "simulated_runtime/simulated_runtime.h"
#include "wire/client.h"

namespace waybill::router::testing {

// A real router in front of a config service and two shards whose answers a test scripts. Every
// collection is sharded by _id: shard 1 owns the keys below 100 and shard 2 the others.
class ScriptedCluster {
 public:
  static constexpr const char* router_address = "router:1";

  explicit ScriptedCluster(Options options = {})
      : router(router_runtime, {"cluster", "router", ""}, make_config_set(), std::move(options)) {
    rpc::Server& config = add_server("config");
    register_script(config, messages::config_methods::list_shards, list_shards);
    register_script(config, messages::config_methods::get_routing, get_routing);
    register_script(config, messages::config_methods::reach_shard, reach_shard);
    register_script(config, messages::config_methods::configure_balancer, configure_balancer);
    register_script(config, replication::get_status_method, get_status);
    for (const char* name : {"shard1", "shard2"}) {
      rpc::Server& shard = add_server(name);
      register_script(shard, messages::shard_methods::get_documents, get_documents);
      register_script(shard, messages::shard_methods::scan_documents, scan_documents);
      register_script(shard, messages::shard_methods::write_documents, write_documents);
      register_script(shard, messages::shard_methods::locate_document, locate_document);
      register_script(shard, messages::shard_methods::get_collection_size, get_collection_size);
      register_script(shard, replication::get_status_method, get_status);
    }
    CHECK(router.start(router_address).ok());
  }

  // Runs a command, given as JSON without $db, and returns its reply.
  std::string run_command(std::string json, std::string_view database = "test") {
    json.insert(json.size() - 1, fmt::format(", '$db': '{}'", database));
    const std::string body = document::make_document(json);
    return std::string(*runtime.run_task(client.run_command(body, no_deadline)));
  }

  static messages::WriteReply make_write_reply(const messages::WriteRequest& request) {
    messages::WriteReply reply;
    while (reply.results_size() < request.statements_size()) reply.add_results()->set_count(1);
    return reply;
  }

  template <typename Request, typename Reply>
  using Script = std::function<Result<Reply>(const Request&)>;

  Script<messages::ListShardsRequest, messages::ListShardsReply> list_shards = make_shard_list;
  Script<routing::RoutingRequest, routing::RoutingReply> get_routing = make_routing_reply;
  Script<messages::WriteRequest, messages::WriteReply> write_documents = make_write_reply;
  Script<messages::GetRequest, messages::GetReply> get_documents = [](const auto& request) {
    messages::GetReply reply;
    while (reply.documents_size() < request.keys_size()) reply.add_documents();
    return reply;
  };
  Script<messages::ScanRequest, messages::ScanReply> scan_documents = [](const auto&) {
    return messages::ScanReply();
  };
  Script<messages::LocateRequest, messages::LocateReply> locate_document = [](const auto&) {
    return messages::LocateReply();
  };
  Script<messages::CollectionSizeRequest, messages::CollectionSizeReply> get_collection_size =
      [](const auto&) { return messages::CollectionSizeReply(); };

  Script<replication::Empty, replication::MemberStatus> get_status = [](const auto&) {
    return replication::MemberStatus();
  };
  Script<messages::ReachShardRequest, messages::ReachShardReply> reach_shard = [](const auto&) {
    return messages::ReachShardReply();
  };
  Script<messages::ConfigureBalancerRequest, messages::BalancerStatusReply> configure_balancer =
      [](const auto&) { return messages::BalancerStatusReply(); };
  // Whether a shard says that it serves requests of a kind.
  std::function<bool(std::string_view shard, RequestKind)> has_progress = [](auto, auto) {
    return true;
  };

  // Unless it is zero, the shards state that they are the primary of this term.
  std::uint64_t term = 0;

  // Every script runs this long after its request arrived, and write_documents this much later.
  Duration answer_delay{};
  Duration write_delay{};

  simulated_runtime::World world;
  // Hosts the client, the config service and the shards.
  simulated_runtime::SimulatedRuntime runtime{world, "host"};
  simulated_runtime::SimulatedRuntime router_runtime{world, "router"};
  std::deque<rpc::Server> servers;
  Router router;
  wire::Client client{runtime, router_address};

  static replication::ReplicaSet make_config_set() {
    replication::ReplicaSet config_set;
    config_set.set_name("config");
    replication::Member& member = *config_set.add_members();
    member.set_name("config");
    member.set_address("host:1");
    return config_set;
  }

  static messages::ListShardsReply make_shard_list(const messages::ListShardsRequest&) {
    messages::ListShardsReply reply;
    reply.set_cluster_version(to_underlying(newest_cluster_version));
    for (const std::uint32_t id : {1, 2}) {
      messages::ShardRecord& shard = *reply.add_shards();
      shard.set_id(id);
      shard.set_name(fmt::format("shard{}", id));
      messages::ShardMember& member = *shard.add_members();
      member.set_name(shard.name());
      member.set_address(fmt::format("host:{}", id + 1));
    }
    return reply;
  }

  static routing::RoutingReply make_routing_reply(const routing::RoutingRequest& request) {
    routing::RoutingDelta map;
    map.set_incarnation(1);
    map.set_to_version(1);
    routing::CollectionMetadata& metadata = *map.mutable_metadata();
    metadata.set_name(request.name());
    metadata.set_incarnation(1);
    metadata.set_is_sharded(true);
    metadata.set_shard_key(document::make_document("{'_id': 1}"));
    const std::string bound = document::encode_key(document::Value::make_int32(100));
    routing::append_range(map, {"", bound, ShardId{1}, RoutingVersion{1}});
    routing::append_range(map, {bound, document::key_space_max, ShardId{2}, RoutingVersion{1}});
    for (const std::uint32_t id : {1, 2}) {
      routing::ShardVersionRecord& version = *map.add_shard_versions();
      version.set_shard_id(id);
      version.set_shard_version(1);
    }
    routing::RoutingReply reply;
    reply.set_exists(true);
    reply.set_delta(map.SerializeAsString());
    return reply;
  }

 private:
  rpc::Server& add_server(const std::string& name) {
    rpc::Server& server = servers.emplace_back(runtime, rpc::Identity{"cluster", name, name});
    CHECK(server.listen(fmt::format("host:{}", servers.size())).ok());
    server.register_handler(replication::find_primary_method,
                            [this, name](auto&& request) { return report_health(name, request); });
    return server;
  }

  Task<Result<replication::FindPrimaryReply>> report_health(
      std::string_view name, const replication::FindPrimaryRequest& request) {
    co_await sleep_for(runtime, request.wait_ms() * 1ms);
    replication::FindPrimaryReply reply;
    if (term > 0) {
      reply.mutable_replica_set()->set_name(std::string(name));
      reply.set_primary_name(std::string(name));
      reply.set_term(term);
    }
    replication::ServiceDelays& delays = *reply.mutable_delays();
    if (has_progress(name, RequestKind::read)) delays.set_read_ms(0);
    if (has_progress(name, RequestKind::write)) delays.set_write_ms(0);
    co_return reply;
  }

  template <typename Request, typename Reply>
  Task<Result<Reply>> run_script(const Script<Request, Reply>& script, const Request& request) {
    if (answer_delay > Duration::zero()) co_await sleep_for(runtime, answer_delay);
    if (std::is_same_v<Request, messages::WriteRequest> && write_delay > Duration::zero()) {
      co_await sleep_for(runtime, write_delay);
    }
    co_return script(request);
  }

  template <typename Request, typename Reply>
  void register_script(rpc::Server& server, rpc::Method<Request, Reply> method,
                       const Script<Request, Reply>& script) {
    server.register_handler(
        method, [this, &script](Request&& request) { return run_script(script, request); });
  }
};

}  // namespace waybill::router::testing
