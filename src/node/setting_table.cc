#include "node/setting_table.h"

#include <algorithm>

namespace waybill::node {
namespace {

using Bytes = Setting::Bytes;

constexpr std::string_view changeable_names[] = {"max_follower_lag_ms",
                                                 "log_retention_ms",
                                                 "migration_bytes_per_second",
                                                 "ttl_interval_ms",
                                                 "max_range_bytes",
                                                 "balancer_min_size_difference_bytes",
                                                 "balancer_merge_delay_ms",
                                                 "balancer_max_migrations",
                                                 "balancer_bytes_per_second",
                                                 "balancer_window",
                                                 "balancer_primary_interval_ms",
                                                 "primary_domains",
                                                 "dead_member_timeout_ms",
                                                 "max_concurrent_replacements",
                                                 "request_timeout_ms",
                                                 "max_running_command_count",
                                                 "client_timeout_ms",
                                                 "cursor_timeout_ms",
                                                 "query_memory_bytes",
                                                 "slow_operation_threshold_ms"};

Setting make_log_level_setting(LogLevel& level) {
  return {"log_level", &level, "debug, info, warning, error or off"};
}

std::vector<Setting> list_process_settings(Settings& settings) {
  return {
      {"pacing_period_ms", &settings.pacing_period,
       "Under steady load, a node reads requests up to this far apart, which saves CPU time and "
       "adds up to "
       "twice this to a read; 0 reads them at once; at most a 16th of election_timeout_ms applies",
       0, 20},
      make_log_level_setting(settings.log_level),
      {"failure_domain", &settings.failure_domain,
       "The rack or zone that fails together with this member; by default its address's host"},
      {"marker_directory", Setting::Path{&settings.marker_directory},
       "Directory on tmpfs for the markers that tell a restart from a reboot"},
      {"shutdown_timeout_ms", &settings.shutdown_timeout,
       "Longest wait of a stopping member for its leadership transfer, and for its flush"},
      {"cache_bytes", Bytes{&settings.storage.cache_bytes},
       "All of a member's data caches together", mebibyte},
      {"follower_cache_interval", &settings.storage.standby_cache_interval,
       "A follower caches a written document if it is rewritten soon, and one in this many others; "
       "1 keeps its cache warmest",
       1},
      {"max_replay_bytes", Bytes{&settings.storage.max_replay_bytes},
       "Applied data after which storage is made durable; bounds the replay at a restart",
       mebibyte},
      {"min_file_value_bytes", Bytes{&settings.storage.min_file_value_bytes},
       "A document of at least this size is stored in a value file; 1MiB keeps every new one in "
       "the "
       "table files",
       1},
      {"range_removal_delay_ms", &settings.storage.range_removal_delay,
       "Longest time until a dropped collection or index is written back, which frees its space"},
      {"maintenance_bytes_per_second", Bytes{&settings.storage.maintenance_bytes_per_second},
       "Most disk traffic of compactions, scrubs, rebuilds, moves and index builds together, which "
       "falls to an eighth while it delays requests; 0 is unlimited"},
      {"scrub_interval_ms", &settings.storage.scrub_interval,
       "A member reads and verifies all of its stored data once in this time", 1},
      {"read_thread_count", &settings.read_thread_count,
       "Most reads that wait for the disk at once", 1, 256},
      {"io_thread_count", &settings.io.thread_count,
       "Most threads that serve routers' connections for a shard member; 0 serves them on its "
       "event loop",
       0, 64},
      {"io_thread_busy_percent", &settings.io.busy_percent,
       "A member uses those threads once its event loop is this busy; 0 always uses them", 0, 100},
      {"shuffle_io_connections", &settings.io.shuffles_connections,
       "Move connections among those threads at random; only for tests"},
  };
}

std::vector<Setting> list_replication_settings(replication::Options& options) {
  return {
      {"election_timeout_ms", &options.election_timeout,
       "Silence after which a follower campaigns, and stall after which a primary hands over; must "
       "be equal on all members of a set",
       20},
      {"max_follower_lag_ms", &options.max_follower_lag, "A follower further behind refuses reads",
       1},
      {"log_retention_ms", &options.log_retention,
       "How long a member retains its log for change streams, the archiver and followers", 1000},
      {"log_window_bytes", Bytes{&options.log_window_bytes},
       "Most log that a member retains; by default a tenth of its file system", 256 * kibibyte},
      {"prewrite_log_segments", &options.prewrite_segments,
       "Zero-fill or recycle log segments before use"},
      {"use_direct_io", &options.use_direct_io, "Write the log with O_DIRECT and O_DSYNC"},
      {"group_commit_interval_ms", &options.group_commit_interval,
       "Least time between two log syncs under concurrent writes", 0, 1000},
      {"group_commit_entries", &options.group_commit_entries,
       "Entries that start a log sync before group_commit_interval_ms has passed, unless the "
       "member is paced",
       1},
      {"deferred_follower_interval_ms", &options.deferred_follower_interval,
       "How often the follower that commits do not need gets entries under concurrent writes, and "
       "at most every fourth batch; 0 "
       "sends it every batch",
       0, 1000},
  };
}

std::vector<Setting> list_shard_settings(shard::Options& options) {
  return {
      {"migration_bytes_per_second", Bytes{&options.migration_bytes_per_second},
       "Speed limit of a migration that has no limit of its own; 0 is unlimited"},
      {"migration_chunk_bytes", Bytes{&options.migration_chunk_bytes},
       "Most data in one message and one log entry of a migration", kibibyte, 16 * mebibyte},
      {"migration_window_bytes", Bytes{&options.migration_window_bytes},
       "Most data of a migration in transit; at least its speed times the round trip", kibibyte,
       64 * mebibyte},
      {"ttl_interval_ms", &options.document_expiry_interval,
       "How often documents that have expired under a TTL index are deleted", 1},
  };
}

std::vector<Setting> list_balancer_settings(config::BalancerOptions& options) {
  return {
      {"balancer_enabled", &options.is_initially_enabled,
       "Whether the balancer of a new cluster runs; balancerStart and balancerStop change it"},
      {"max_range_bytes", Bytes{&options.max_range_bytes},
       "The balancer splits larger ranges, unless they hold less than a 10,000th of their "
       "collection",
       kibibyte},
      {"balancer_min_size_difference_bytes", Bytes{&options.min_size_difference_bytes},
       "The balancer ignores smaller differences in data size"},
      {"balancer_merge_delay_ms", &options.merge_delay,
       "Age at which the balancer merges empty neighbouring ranges"},
      {"balancer_max_migrations", &options.max_concurrent_migrations,
       "Most migrations that the balancer runs at once", 1},
      {"balancer_bytes_per_second", Bytes{&options.migration_bytes_per_second},
       "Speed limit of each migration that the balancer starts; 0 is the shard's own limit"},
      {"balancer_window", &options.window,
       "The time of day in UTC, such as 22:00-06:00, outside which the balancer only drains "
       "shards; empty is the whole day"},
      {"balancer_primary_interval_ms", &options.primary_round_interval,
       "How often the balancer checks that primaries are spread evenly over hosts; 0 disables "
       "that"},
      {"primary_domains", &options.primary_domains,
       "Failure domains, best first; each set's primary moves to the first that has a healthy "
       "member"},
  };
}

std::vector<Setting> list_replacement_settings(config::Options& options) {
  return {
      {"dead_member_timeout_ms", &options.dead_member_timeout,
       "Absence after which a spare replaces a member", 1000},
      {"max_concurrent_replacements", &options.max_concurrent_replacements,
       "Most members that spares replace at once", 1},
  };
}

std::vector<Setting> list_router_settings(router::Options& options) {
  return {
      {"request_timeout_ms", &options.request_timeout,
       "How long a router retries a request that has no maxTimeMS", 1},
      {"shard_stall_timeout_ms", &options.shard_stall_timeout,
       "A shard that delays all requests by this time is stalled; 0 disables that"},
      {"max_stalled_command_count", &options.max_stalled_command_count,
       "Most commands per router that wait for a stalled shard; further ones are refused as "
       "overload",
       1},
      {"max_connection_count", &options.max_connection_count, "Most client connections per router",
       1},
      {"max_running_command_count", &options.max_running_command_count,
       "Most commands in progress per router; further ones are refused as overload", 1},
      {"max_client_buffer_bytes", Bytes{&options.max_client_buffer_bytes},
       "Most memory per router for partly received requests and unsent replies", mebibyte},
      {"client_timeout_ms", &options.client_timeout,
       "Longest time that a client may take to send a request or to read a reply", 1},
      {"max_session_count", &options.max_session_count, "Most recently writing sessions per router",
       1},
      {"max_cursor_count", &options.max_cursor_count, "Most open cursors per router", 1},
      {"max_cursor_bytes", Bytes{&options.max_cursor_bytes},
       "Most memory per router for the documents of open cursors", kibibyte},
      {"cursor_timeout_ms", &options.cursor_timeout, "An idle cursor is closed after this time", 1},
      {"query_memory_bytes", Bytes{&options.query_memory_bytes},
       "Most memory for one sort without an index or one blocking pipeline stage", kibibyte},
      {"max_running_query_bytes", Bytes{&options.max_running_query_bytes},
       "Most memory per router for all running sorts and groups", kibibyte},
      {"spill_directory", Setting::Path{&options.spill_directory},
       "Directory for the temporary files of sorts and groups above query_memory_bytes"},
      {"max_spill_bytes", Bytes{&options.max_spill_bytes},
       "Most disk space per router for those files"},
      {"slow_operation_threshold_ms", &options.slow_operation_threshold,
       "Slower commands are logged"},
      {"quiesce_period_ms", &options.quiesce_period,
       "How long a stopping router serves after telling drivers to use other routers"},
      {"snapshot_broadcast_shard_count", &options.snapshot_broadcast_shard_count,
       "With at most this many shards, every transaction first contacts all of them"},
      {"enable_test_commands", &options.enable_test_commands,
       "Accept configureFailPoint; never enable it in production"},
  };
}

}  // namespace

std::vector<Setting> list_identity_settings(Settings& settings) {
  return {
      {"name", Setting::Name{&settings.name}, "This node's name, unique in the cluster"},
      {"cluster_id", Setting::Name{&settings.cluster_id},
       "The cluster's name; nodes refuse peers and data with another"},
      {"cluster_uuid", Setting::Uuid{&settings.cluster_uuid},
       "What 'waybill cluster init' has printed; routers and shard members require it"},
      {"listen", Setting::Address{&settings.listen_address},
       "host:port, or a port on loopback; other interfaces require credentials_directory"},
      {"advertised_address", Setting::Address{&settings.advertised_address},
       "host:port at which other nodes reach a spare; by default its listen address"},
      {"metrics_listen", Setting::Address{&settings.metrics_address},
       "The same for HTTP metrics, health checks and the status page; empty disables them"},
      {"config_members", &settings.config_members,
       "The config service's first three members, and then any spares: name=host:port,..."},
      {"shard", Setting::Name{&settings.set_name}, "A shard member's shard"},
      {"members", &settings.members,
       "The members of that shard at its first start: name=host:port,..."},
      {"data_directory", Setting::Path{&settings.data_directory},
       "A shard or config member's log and data"},
      {"credentials_directory", Setting::Path{&settings.credentials_directory},
       "From 'waybill generate-credentials'; enables TLS and authentication"},
      {"pid_file", Setting::Path{&settings.pid_file},
       "A file that holds the process's PID and a lock"},
  };
}

std::vector<Setting> list_tuning_settings(Settings& settings) {
  std::vector<Setting> table;
  for (const std::vector<Setting>& group :
       {list_process_settings(settings), list_replication_settings(settings.replication),
        list_shard_settings(settings.shard), list_balancer_settings(settings.config.balancer),
        list_replacement_settings(settings.config), list_router_settings(settings.router)}) {
    table.insert(table.end(), group.begin(), group.end());
  }
  return table;
}

std::vector<Setting> list_changeable_settings(const RunningOptions& options) {
  std::vector<Setting> table;
  const auto add_group = [&table](const std::vector<Setting>& group) {
    std::ranges::copy_if(group, std::back_inserter(table), [](const Setting& setting) {
      return std::ranges::count(changeable_names, setting.name) > 0;
    });
  };
  if (options.log_level != nullptr) table.push_back(make_log_level_setting(*options.log_level));
  if (options.replication != nullptr) add_group(list_replication_settings(*options.replication));
  if (options.shard != nullptr) {
    add_group(list_shard_settings(*options.shard));
    add_group(list_replication_settings(options.shard->replication));
  }
  if (options.config != nullptr) {
    add_group(list_balancer_settings(options.config->balancer));
    add_group(list_replacement_settings(*options.config));
  }
  if (options.router != nullptr) add_group(list_router_settings(*options.router));
  return table;
}

RunningOptions get_all_options(Settings& settings) {
  return {&settings.log_level, &settings.replication, &settings.shard, &settings.config,
          &settings.router};
}

}  // namespace waybill::node
