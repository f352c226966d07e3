#include "simulation/cluster_parameters.h"

namespace waybill::simulation {
namespace {

void draw_storage_options(ParameterSource& source, node::Settings& settings) {
  DRAW_PARAMETER(source, settings, storage.cache_bytes, 16 * kibibyte, 256 * kibibyte, gibibyte);
  DRAW_PARAMETER(source, settings, storage.max_replay_bytes, 16 * kibibyte, gibibyte);
  DRAW_PARAMETER(source, settings, storage.scrub_interval, 300ms, 3s);
  DRAW_PARAMETER(source, settings, storage.max_inline_tombstones, 1, 4, 1000);
  DRAW_PARAMETER(source, settings, storage.value_chunk_bytes, 100, 512 * kibibyte, 512 * kibibyte);
  DRAW_PARAMETER(source, settings, storage.min_file_value_bytes, 32, 100, kibibyte);
  DRAW_PARAMETER(source, settings, storage.min_delta_value_bytes, 1, 1, 8 * kibibyte);
  DRAW_PARAMETER(source, settings, storage.min_value_to_delta_ratio, 1, 2);
  DRAW_PARAMETER(source, settings, storage.max_value_file_bytes, 2 * kibibyte, 32 * kibibyte);
  DRAW_PARAMETER(source, settings, storage.memory_bytes, 0, 1024 * gibibyte);
  DRAW_PARAMETER(source, settings, storage.memtable_page_entries, 2, 8, 64);
  DRAW_PARAMETER(source, settings, storage.standby_cache_interval, 1, 2, 16);
  DRAW_PARAMETER(source, settings, storage.tracked_range_removals, 1, 256);
  DRAW_PARAMETER(source, settings, storage.scan_segment_bytes, 256, 256 * kibibyte);
  DRAW_PARAMETER(source, settings, storage.min_cached_scan_entries, 0, 2, 256);
}

void draw_replication_options(ParameterSource& source, node::Settings& settings) {
  DRAW_PARAMETER(source, settings, replication.election_timeout, 100ms, 300ms, 300ms);
  DRAW_PARAMETER(source, settings, replication.idle_heartbeat_interval, 300ms, 1s);
  DRAW_PARAMETER(source, settings, replication.max_follower_lag, 150ms, 500ms, 2s);
  DRAW_PARAMETER(source, settings, replication.log_window_bytes, 4 * kibibyte, 32 * kibibyte,
                 gibibyte);
  DRAW_PARAMETER(source, settings, replication.log_retention, 5s, 1h, 1h);
  DRAW_PARAMETER(source, settings, replication.verified_log_bytes, 16 * kibibyte, gibibyte);
  DRAW_PARAMETER(source, settings, replication.idle_entry_interval, 2s, 60s);
  DRAW_PARAMETER(source, settings, replication.prewrite_segments, false, true);
  DRAW_PARAMETER(source, settings, replication.use_direct_io, false, true);
  DRAW_PARAMETER(source, settings, replication.log_cache_bytes, 0, 4 * kibibyte, 4 * mebibyte);
  DRAW_PARAMETER(source, settings, replication.max_pending_bytes, 2 * kibibyte, 32 * mebibyte);
  DRAW_PARAMETER(source, settings, replication.group_commit_interval, 0us, 1500us, 10ms);
  DRAW_PARAMETER(source, settings, replication.group_commit_entries, 2, 64);
  DRAW_PARAMETER(source, settings, replication.deferred_follower_interval, 0ms, 20ms, 200ms);
  DRAW_PARAMETER(source, settings, replication.fragment_bytes, 200, 2 * kibibyte, 60 * kibibyte);
  DRAW_PARAMETER(source, settings, replication.pull_window, 1, 4, 32);
  DRAW_PARAMETER(source, settings, replication.compression_round_trip, 0ms, 50ms, 50ms, 50ms);
  DRAW_PARAMETER(source, settings, replication.rebuild_chunk_bytes, kibibyte, mebibyte);
  DRAW_PARAMETER(source, settings, storage.maintenance_bytes_per_second, 0, 800 * kibibyte);
  DRAW_PARAMETER(source, settings, replication.checkpoint_timeout, 1s, 10s);
}

void draw_shard_options(ParameterSource& source, node::Settings& settings) {
  DRAW_PARAMETER(source, settings, shard.behind_timeout, 2ms, 200ms);
  DRAW_PARAMETER(source, settings, shard.max_queued_requests, 1, 16384, 16384);
  DRAW_PARAMETER(source, settings, shard.max_concurrent_requests, 4, 32768, 32768);
  DRAW_PARAMETER(source, settings, shard.max_loaded_documents, 1, 3, 32);
  DRAW_PARAMETER(source, settings, shard.slice_documents, 1, 3, 256);
  DRAW_PARAMETER(source, settings, shard.index_build_documents, 1, 3, 1024);
  DRAW_PARAMETER(source, settings, shard.index_sort_bytes, 100, 16 * mebibyte);
  DRAW_PARAMETER(source, settings, shard.index_checkpoint_documents, 1, 4, 131072);
  DRAW_PARAMETER(source, settings, shard.slice_bytes, 256, kibibyte, 256 * kibibyte);
  DRAW_PARAMETER(source, settings, shard.inline_scan_entries, 1, 64);
  DRAW_PARAMETER(source, settings, shard.scan_batch_entries, 2, 7, 16384);
  DRAW_PARAMETER(source, settings, shard.migration_chunk_bytes, 256, kibibyte, 64 * kibibyte);
  DRAW_PARAMETER(source, settings, shard.migration_bytes_per_second, 0, 0, 100 * kibibyte);
  DRAW_PARAMETER(source, settings, shard.migration_window_bytes, kibibyte, 4 * kibibyte,
                 16 * kibibyte);
  DRAW_PARAMETER(source, settings, shard.shard_key_cache_slots, 2, 256);
  DRAW_PARAMETER(source, settings, shard.max_migration_backlog_bytes, 4 * kibibyte, gibibyte,
                 gibibyte);
  DRAW_PARAMETER(source, settings, shard.migration_call_timeout, 300ms, 2s);
  DRAW_PARAMETER(source, settings, shard.fence_decision_delay, 20ms, 1s);
  DRAW_PARAMETER(source, settings, shard.record_retention, 1s, 30min, 30min);
  DRAW_PARAMETER(source, settings, shard.session_sweep_interval, 400ms, 1min);
  DRAW_PARAMETER(source, settings, shard.mark_chunk_count, 3, 2048);
  DRAW_PARAMETER(source, settings, shard.min_segment_bytes, 256, 32 * kibibyte);
  // With the first value of each, the checked counts come from checkpoints and their journals.
  DRAW_PARAMETER(source, settings, shard.max_segment_bytes, 0, 64 * mebibyte);
  DRAW_PARAMETER(source, settings, router.min_estimated_count, 0, 1'000'000);
  DRAW_PARAMETER(source, settings, shard.statistics_interval, 200ms, 2s);
  DRAW_PARAMETER(source, settings, shard.statistics_checkpoint_interval, 500ms, 10s);
  DRAW_PARAMETER(source, settings, shard.large_document_bytes, 0, 512, 16 * kibibyte);
}

void draw_config_options(ParameterSource& source, node::Settings& settings) {
  DRAW_PARAMETER(source, settings, config.request_wait, 20ms, 1s);
  DRAW_PARAMETER(source, settings, config.shard_call_timeout, 300ms, 1s);
  DRAW_PARAMETER(source, settings, config.shard_poll_wait, 20ms, 500ms);
  DRAW_PARAMETER(source, settings, config.migration_silence_timeout, 1s, 3s);
  DRAW_PARAMETER(source, settings, config.max_carried_ranges, 1, 256);
  DRAW_PARAMETER(source, settings, config.mark_chunk_size, 3, 4096);
  DRAW_PARAMETER(source, settings, config.mark_inheritance_timeout, 0ms, 5ms, 100ms);
  DRAW_PARAMETER(source, settings, config.mark_expiry_interval, 1s, 10min);
  DRAW_PARAMETER(source, settings, config.membership_poll_interval, 1s, 10s);
  DRAW_PARAMETER(source, settings, config.balancer.is_initially_enabled, false, true);
  DRAW_PARAMETER(source, settings, config.balancer.idle_round_interval, 300ms, 2s);
  DRAW_PARAMETER(source, settings, config.balancer.max_range_bytes, 2 * kibibyte, 64 * mebibyte);
  DRAW_PARAMETER(source, settings, config.balancer.min_size_difference_bytes, 512, 4 * mebibyte);
  DRAW_PARAMETER(source, settings, config.balancer.min_load_difference, 5, 100);
  DRAW_PARAMETER(source, settings, config.balancer.load_settling_time, 500ms, 10s);
  DRAW_PARAMETER(source, settings, config.balancer.merge_delay, 500ms, 1h);
  DRAW_PARAMETER(source, settings, config.balancer.primary_round_interval, 100ms, 5s);
}

void draw_router_options(ParameterSource& source, node::Settings& settings) {
  DRAW_PARAMETER(source, settings, router.request_timeout, 500ms, 10s);
  DRAW_PARAMETER(source, settings, router.attempt_timeout, 20ms, 300ms, 2s);
  DRAW_PARAMETER(source, settings, router.shard_stall_timeout, 50ms, 2s);
  DRAW_PARAMETER(source, settings, router.max_stalled_command_count, 1, 32);
  DRAW_PARAMETER(source, settings, router.write_round_statement_count, 2, 1024);
  DRAW_PARAMETER(source, settings, router.scan_round_bytes, kibibyte, 4 * mebibyte);
  DRAW_PARAMETER(source, settings, router.max_listed_range_count, 1, 64);
  DRAW_PARAMETER(source, settings, router.change_feed_bytes, 0, 4 * kibibyte, 8 * mebibyte);
  DRAW_PARAMETER(source, settings, router.routing.use_carried_deltas, false, true, true);
  DRAW_PARAMETER(source, settings, router.replica_set_client.discovery_delay, 20ms, 100ms, 1s);
}

void draw_transaction_options(ParameterSource& source, node::Settings& settings) {
  DRAW_PARAMETER(source, settings, shard.snapshot_window, 300ms, 65s, 65s);
  DRAW_PARAMETER(source, settings, shard.transaction_lifetime, 200ms, 2s, 5s);
  DRAW_PARAMETER(source, settings, shard.transaction_lock_delay, 5ms, 500ms);
  DRAW_PARAMETER(source, settings, shard.transaction_prepare_timeout, 100ms, 10s);
  DRAW_PARAMETER(source, settings, shard.transaction_resolve_delay, 1ms, 500ms);
  DRAW_PARAMETER(source, settings, router.snapshot_broadcast_shard_count, 0, 0, 6);
  DRAW_PARAMETER(source, settings, shard.entry_removal_delay, 1ms, 200ms);
  DRAW_PARAMETER(source, settings, shard.entry_sweep_interval, 300ms, 5min);
}

}  // namespace

node::Settings make_base_settings() {
  node::Settings settings;
  settings.shard.document_expiry_interval = 500ms;
  settings.router.enable_test_commands = true;
  settings.replication.min_segment_bytes = 8 * kibibyte;
  settings.replication.max_segment_bytes = 64 * kibibyte;
  return settings;
}

ClusterOptions draw_cluster_options(ParameterSource& source) {
  ClusterOptions options = {.settings = make_base_settings()};
  DRAW_PARAMETER(source, options, shard_count, 1, 2, 2, 2, 3, 3, 4);
  DRAW_PARAMETER(source, options, router_count, 2, 3, 4);
  draw_storage_options(source, options.settings);
  draw_replication_options(source, options.settings);
  draw_shard_options(source, options.settings);
  draw_config_options(source, options.settings);
  draw_router_options(source, options.settings);
  options.settings.io = {.thread_count = source.draw_switch("io_threads", 0.5) ? 2U : 0U,
                         .busy_percent = 0,
                         .shuffles_connections = source.draw_switch("shuffled_connections", 0.5)};
  if (source.draw_switch("upgraded_cluster", 0.25))
    options.initial_cluster_version = ClusterVersion::release_0_2;
  draw_transaction_options(source, options.settings);
  return options;
}

Duration get_max_true_follower_lag(const node::Settings& settings) {
  return std::chrono::duration_cast<Duration>(settings.replication.max_follower_lag /
                                              (1 - max_clock_drift));
}

}  // namespace waybill::simulation
