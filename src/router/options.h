#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/time.h"
#include "base/work_sizes.h"
#include "replication/options.h"
#include "routing/options.h"
#include "rpc/client.h"
#include "runtime/task.h"
#include "security/user.pb.h"

namespace waybill::router {

// The lifetime of an idle session, as the handshake states it.
inline constexpr std::chrono::minutes logical_session_timeout = 30min;

struct Options {
  // How long a request without maxTimeMS is retried while it makes no progress.
  Duration request_timeout = 10s;
  // How long the first attempt on a shard searches for its primary, or waits for a fence, a
  // commit or a follower. It doubles after each attempt that times out.
  Duration attempt_timeout = 2s;
  // Timeout of one attempt on the config service. Must exceed the time after which that service
  // reports an operation as still in progress.
  Duration config_attempt_timeout = 3s;
  // How long read preference primaryPreferred waits for the primary before it tries followers.
  Duration preferred_primary_timeout = 500ms;
  // The delay before a retry doubles from the minimum to the maximum.
  Duration minimum_backoff = 1ms;
  Duration maximum_backoff = 50ms;
  // A request that made no progress for this long gets a retryable error at its maxTimeMS, not
  // MaxTimeMSExpired.
  Duration stall_threshold = 100ms;
  // A shard that serves no request within this time is stalled. Only this many
  // commands then wait for it, and the others are refused as overload. Zero
  // disables the limit and the detection of an isolated router.
  Duration shard_stall_timeout = 350ms;
  std::size_t max_stalled_command_count = 32;
  // Least time between two refreshes that unreachable shards cause.
  Duration unreachable_refresh_interval = 1s;

  // Bounds on the statements of a write command that are in flight together.
  std::size_t write_round_statement_count = 1024;
  std::size_t write_round_bytes = work_sizes::batch_bytes;
  // Bytes that one scan requests from all its shards together.
  std::size_t scan_round_bytes = work_sizes::batch_bytes;
  // A request that spans more ranges names "all your ranges" instead of listing intervals.
  std::size_t max_listed_range_count = 64;
  // A cursor batch without batchSize ends at this size, which bounds the time spent copying it.
  std::size_t default_batch_bytes = work_sizes::batch_bytes;
  // The latest changes that are kept for all streams. One that is further behind reads by itself.
  std::uint64_t change_feed_bytes = 8 * mebibyte;
  // Memory for one sort without an index, or for one blocking pipeline stage.
  std::size_t query_memory_bytes = 100 * mebibyte;
  // The same for all running queries together. See QueryMemory.
  std::size_t max_running_query_bytes = gibibyte;
  // For the temporary files of sorts and groups above query_memory_bytes, and their total size.
  std::string spill_directory = "/var/tmp";
  std::uint64_t max_spill_bytes = 32 * gibibyte;
  // The count command without a filter reports the shards' running totals, and scans nothing, for
  // a collection of at least this many documents.
  std::int64_t min_estimated_count = 1'000'000;

  std::size_t max_connection_count = 20'000;
  // Commands that wait for shards. Further ones are refused as overload.
  std::size_t max_running_command_count = 12'000;
  // Large requests and unsent replies of all connections. Above it, the connections that have held
  // their buffers longest are closed.
  std::size_t max_client_buffer_bytes = 512 * mebibyte;
  // A connection is closed if it takes longer to send its first request, to finish sending a
  // request, or to read a reply.
  Duration client_timeout = 60s;
  std::size_t max_session_count = 1'000'000;
  std::size_t max_cursor_count = 10'000;
  // Documents that all idle cursors hold.
  std::size_t max_cursor_bytes = gibibyte;
  Duration cursor_timeout = 10min;
  // How far a client's $clusterTime or afterClusterTime may be ahead of this router's wall clock.
  Duration max_cluster_time_drift = 60s;

  Duration slow_operation_threshold = 100ms;
  // On shutdown: how long commands are still served after drivers were told to use other routers.
  Duration quiesce_period = 500ms;
  // Enables configureFailPoint, with which any client can make commands fail. Only for tests.
  bool enable_test_commands = false;
  // From a transaction's first statement until its abort, unless its commit has begun.
  Duration transaction_lifetime = 60s;
  // With more shards, a transaction opens only those that it uses. See journal/transactions.md.
  std::uint32_t snapshot_broadcast_shard_count = 6;
  // Reported by buildInfo as waybillVersion.
  std::string product_version;
  // The built-in user. If it is set, clients must authenticate.
  std::optional<security::User> root_user;
  // Returns the BSON fields of the reply to clusterStatus.
  std::function<Task<std::string>()> describe_cluster;

  routing::Options routing;
  replication::ClientOptions replica_set_client;
  rpc::ClientOptions rpc;

  Duration get_stall_check_interval() const { return shard_stall_timeout / 4; }
  // Replaces shard_stall_timeout while a replica set is evidently replacing its primary.
  Duration get_failover_timeout() const { return 3 * shard_stall_timeout; }
};

}  // namespace waybill::router
