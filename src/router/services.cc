#include "router/services.h"

#include "document/value.h"
#include "messages/config_methods.h"
#include "messages/routing_fetch.h"
#include "router/changes/change_feed.h"
#include "router/global_index/index_cache.h"
#include "router/protocol/command_runner.h"
#include "router/protocol/connection.h"
#include "router/transaction/transaction_registry.h"

namespace waybill::router {

Services::Services(Runtime& node_runtime, rpc::Identity identity,
                   replication::ReplicaSet config_set, Options router_options)
    : runtime(node_runtime),
      options(std::move(router_options)),
      start_time(runtime.get_monotonic_time()),
      object_id_counter(runtime.generate_random() / 2),
      process_id(generate_object_id()),
      rpc_client(runtime, std::move(identity), options.rpc),
      config_client(runtime, rpc_client, std::move(config_set), options.replica_set_client),
      routing_cache(runtime, std::bind_front(messages::fetch_routing, std::ref(config_client)),
                    options.routing),
      shards(runtime, options, rpc_client, config_client, routing_cache),
      health_monitor(runtime, options, rpc_client, config_client, shards,
                     [this] { announce_topology_change(); }),
      catalog_gate(runtime, options, config_client, shards,
                   [this] { health_monitor.record_waiting_command(); }),
      partitioner(options.max_listed_range_count),
      sessions(runtime),
      session_limiter(options.max_session_count),
      cursors(runtime, options),
      users(runtime, config_client, shards, options.root_user),
      monitor(runtime, options.slow_operation_threshold),
      buffer_budget(options.max_client_buffer_bytes),
      connection_closed(runtime),
      peers(*this),
      change_feed(std::make_unique<ChangeFeed>(*this)),
      global_indexes(std::make_unique<GlobalIndexCache>(runtime, config_client)),
      transactions(std::make_unique<TransactionRegistry>(runtime, options, shards)) {}

Services::~Services() = default;

void Services::announce_topology_change() {
  ++topology_counter;
  for (Connection& connection : connections) connection.wake();
}

document::ObjectId Services::generate_object_id() {
  return document::make_object_id(get_seconds(make_hybrid_time(runtime.get_wall_time())),
                                  ++object_id_counter);
}

}  // namespace waybill::router
