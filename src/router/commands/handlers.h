#pragma once

#include "router/context.h"
#include "router/protocol/operation_storage.h"

// The handlers of the command table, by source file.
namespace waybill::router {

// query_commands.cc
Operation& create_find(Context& context, OperationStorage& storage);
Task<Status> run_get_more(Context& context);
Task<Status> run_kill_cursors(Context& context);
Task<Status> run_aggregate(Context& context);
Task<Status> run_count(Context& context);
Task<Status> run_distinct(Context& context);

// explain_command.cc
Task<Status> run_explain(Context& context);
// Explains the command that context.request holds.
Task<Status> explain_request(Context& context, bool includes_execution);

// write_commands.cc
Operation& create_insert(Context& context, OperationStorage& storage);
Operation& create_update(Context& context, OperationStorage& storage);
Operation& create_delete(Context& context, OperationStorage& storage);
Operation& create_find_and_modify(Context& context, OperationStorage& storage);

// handshake_commands.cc
Task<Status> run_hello(Context& context);
Task<Status> run_ping(Context& context);
Task<Status> run_build_info(Context& context);
// Stores what `client` of a hello request says in the connection's state.
void record_client_metadata(Context& context);

// operation_commands.cc
Task<Status> run_current_operations(Context& context);
// Returns the documents of the stage {$currentOp: options}.
Task<Result<std::vector<std::string>>> run_current_operations_stage(Context& context,
                                                                    ValueView options);
Task<Status> run_kill_operation(Context& context);
Task<Status> run_start_session(Context& context);
Task<Status> run_refresh_sessions(Context& context);
Task<Status> run_end_sessions(Context& context);
Task<Status> run_kill_sessions(Context& context);
Task<Status> run_kill_all_sessions(Context& context);

// diagnostic_commands.cc
Task<Status> run_list_commands(Context& context);
Task<Status> run_get_parameter(Context& context);
Task<Status> run_get_log(Context& context);
Task<Status> run_is_router(Context& context);
Task<Status> run_host_info(Context& context);
Task<Status> run_get_default_concerns(Context& context);
Task<Status> run_profile(Context& context);
Task<Status> run_server_status(Context& context);
Task<Status> run_cluster_status(Context& context);
Task<Status> run_configure_fail_point(Context& context);

// collection_commands.cc
Task<Status> run_create(Context& context);
Task<Status> run_drop(Context& context);
Task<Status> run_rename_collection(Context& context);
Task<Status> run_drop_database(Context& context);
Task<Status> run_list_collections(Context& context);
Task<Status> run_list_databases(Context& context);
Task<Status> run_collection_statistics(Context& context);
Task<Status> run_data_size(Context& context);
Task<Status> run_database_statistics(Context& context);

// index_commands.cc
Task<Status> run_create_indexes(Context& context);
Task<Status> run_drop_indexes(Context& context);
Task<Status> run_list_indexes(Context& context);

// modify_command.cc
Task<Status> run_modify_collection(Context& context);

// range_commands.cc
Task<Status> run_enable_sharding(Context& context);
Task<Status> run_shard_collection(Context& context);
Task<Status> run_split(Context& context);
Task<Status> run_merge_chunks(Context& context);
Task<Status> run_update_zone_key_range(Context& context);
Task<Status> run_move_range(Context& context);
Task<Status> run_move_chunk(Context& context);
Task<Status> run_get_shard_version(Context& context);

// topology_commands.cc
Task<Status> run_list_shards(Context& context);
Task<Status> run_add_shard(Context& context);
Task<Status> run_remove_shard(Context& context);
Task<Status> run_add_shard_to_zone(Context& context);
Task<Status> run_remove_shard_from_zone(Context& context);
Task<Status> run_balancer_start(Context& context);
Task<Status> run_balancer_stop(Context& context);
Task<Status> run_balancer_status(Context& context);
// The update of config.collections with which the shell sets noBalance.
Task<Status> update_collection_balancing(Context& context);

// The MongoDB release whose behaviour the router presents.
inline constexpr std::string_view mongodb_version = "7.0.0";

}  // namespace waybill::router
