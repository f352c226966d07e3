#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "document/bson.h"
#include "replication/replica_set_client.h"
#include "router/auth/user_cache.h"
#include "router/dispatch/catalog_gate.h"
#include "router/dispatch/collection_view.h"
#include "router/dispatch/health_monitor.h"
#include "router/dispatch/shard_directory.h"
#include "router/dispatch/shard_partitioner.h"
#include "router/operations/peer_routers.h"
#include "router/options.h"
#include "router/protocol/buffer_budget.h"
#include "router/protocol/buffer_pool.h"
#include "router/protocol/command_monitor.h"
#include "router/protocol/connection_limiter.h"
#include "router/protocol/fail_point.h"
#include "router/protocol/refusal_pacer.h"
#include "router/protocol/request_backlog.h"
#include "router/protocol/trailer_cache.h"
#include "router/read/cursor_registry.h"
#include "router/read/snapshot_lease.h"
#include "router/write/contended_keys.h"
#include "router/write/large_statement.h"
#include "router/write/session_limiter.h"
#include "router/write/session_pool.h"
#include "routing/routing_cache.h"
#include "rpc/client.h"
#include "runtime/task_group.h"

namespace waybill::router {

class ChangeFeed;
class CommandRunner;
class Connection;
class GlobalIndexCache;
class QueryMemory;
class SpillDirectory;
class TransactionRegistry;

enum class Lifecycle : std::uint8_t {
  serving,
  // Commands are served, but hello fails so that drivers select other routers.
  quiescing,
  // Each connection closes after its current command.
  draining,
};

// The state that all connections of one router share.
struct Services {
  Services(Runtime& node_runtime, rpc::Identity identity, replication::ReplicaSet config_set,
           Options router_options);
  ~Services();

  // Returns an ObjectId greater than those that this router generated in the same second.
  document::ObjectId generate_object_id();
  // False while hello fails, so that drivers select other routers.
  bool is_selectable() const {
    return lifecycle == Lifecycle::serving && !health_monitor.is_isolated();
  }
  // Answers the awaitable hellos of drivers' monitors.
  void announce_topology_change();
  std::int64_t get_unix_ms() { return to_milliseconds(runtime.get_wall_time().time_since_epoch()); }

  Runtime& runtime;
  // See Router::get_options.
  Options options;
  const MonotonicTime start_time;
  std::uint64_t object_id_counter;
  // Distinguishes this process from its predecessors in topologyVersion.
  const document::ObjectId process_id;

  rpc::Client rpc_client;
  replication::ReplicaSetClient config_client;
  // Covers every catalog command that this router has acknowledged.
  replication::CommitEvidence config_commit_evidence;
  routing::RoutingCache routing_cache;
  ShardDirectory shards;
  HealthMonitor health_monitor;
  CatalogGate catalog_gate;
  ShardPartitioner partitioner;
  PatternCache patterns;
  SessionPool sessions;
  SessionLimiter session_limiter;
  LargeStatementQueues large_statements{runtime, shards};
  ContendedKeys contended_keys;
  // Of destroyed ConflictTickets.
  TaskGroup lease_releases{runtime, WorkClass::point};
  // Drops the temporary collections of commands that have failed.
  TaskGroup cleanup_tasks{runtime, WorkClass::bulk};
  SnapshotReleaser snapshot_releaser{runtime, rpc_client};
  CursorRegistry cursors;
  auth::UserCache users;
  FailPoint fail_point;
  CommandMonitor monitor;
  BufferBudget buffer_budget;
  TrailerCache trailers;
  BufferPool request_buffers;
  BufferPool reply_buffers;
  // The most recently used is last.
  std::vector<std::unique_ptr<CommandRunner>> idle_runners;
  ConnectionLimiter connection_limiter;
  RequestBacklog request_backlog{runtime};
  RefusalPacer refusal_pacer{runtime};

  Lifecycle lifecycle = Lifecycle::serving;
  // The counter of topologyVersion.
  std::int64_t topology_counter = 0;
  IntrusiveList<Connection> connections;
  Condition connection_closed;
  std::size_t connection_count = 0;
  std::int64_t accepted_connection_count = 0;
  // Of clients' requests, and of the replies.
  std::int64_t received_bytes = 0;
  std::int64_t sent_bytes = 0;
  std::size_t running_command_count = 0;
  // The running commands that have waited for much memory, in that order.
  IntrusiveList<QueryMemory, QueryMemory> large_queries;
  std::uint64_t last_operation_number = 0;
  // Null until a query may need it.
  std::shared_ptr<SpillDirectory> spill_directory;
  PeerRouters peers;
  const std::unique_ptr<ChangeFeed> change_feed;
  const std::unique_ptr<GlobalIndexCache> global_indexes;
  const std::unique_ptr<TransactionRegistry> transactions;
};

}  // namespace waybill::router
