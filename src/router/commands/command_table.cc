#include "router/commands/command_table.h"

#include <algorithm>
#include <array>
#include <utility>

#include "router/auth/auth.h"
#include "router/commands/handlers.h"
#include "router/dispatch/config_calls.h"
#include "router/global_index/index_commands.h"
#include "router/transaction/transaction_commands.h"

namespace waybill::router {
namespace {

using security::Privilege;

constexpr CommandTrait collection = CommandTrait::names_collection;
constexpr CommandTrait document_write = collection | CommandTrait::writes_documents;
constexpr CommandTrait read_only = CommandTrait::read_only;
constexpr CommandTrait document_read = CommandTrait::reads_documents | read_only;
constexpr CommandTrait admin = CommandTrait::admin_only;
constexpr CommandTrait admin_namespace = admin | CommandTrait::names_namespace;

template <CommandHandler handler>
Task<Status> change_catalog(Context& context) {
  return run_catalog_command(context, handler);
}

template <OperationFactory create_operation>
constexpr Command make_command(std::string_view name, Privilege privilege, CommandTrait traits) {
  return {name, run_as_task<create_operation>, privilege, traits, create_operation};
}

// Searched in order, so the most frequent commands come first.
constexpr std::array commands = std::to_array<Command>({
    make_command<create_find>("find", Privilege::read, collection | document_read),
    make_command<create_update>("update", Privilege::write, document_write),
    make_command<create_insert>("insert", Privilege::write, document_write),
    make_command<create_delete>("delete", Privilege::write, document_write),
    make_command<create_find_and_modify>("findAndModify", Privilege::write, document_write),
    // Requires the privileges of the command that opened the cursor.
    {"getMore", run_get_more, Privilege::authenticated, document_read},
    {"killCursors", run_kill_cursors, Privilege::authenticated, document_read},
    // Its first stage decides the privilege.
    {"aggregate", run_aggregate, Privilege::authenticated, CommandTrait::reads_documents},
    {"count", run_count, Privilege::read, collection | document_read},
    {"distinct", run_distinct, Privilege::read, collection | document_read},
    {"explain", run_explain, Privilege::read, read_only},
    {"commitTransaction", run_commit_transaction, Privilege::authenticated, admin},
    {"abortTransaction", run_abort_transaction, Privilege::authenticated, admin},

    {"hello", run_hello, Privilege::none, CommandTrait::handshake | read_only},
    {"isMaster", run_hello, Privilege::none, CommandTrait::handshake | read_only},
    {"ping", run_ping, Privilege::none, read_only},
    {"buildInfo", run_build_info, Privilege::none, read_only},
    {"startSession", run_start_session, Privilege::authenticated},
    {"refreshSessions", run_refresh_sessions, Privilege::authenticated},
    {"endSessions", run_end_sessions, Privilege::authenticated},
    {"killSessions", run_kill_sessions, Privilege::authenticated},
    {"killAllSessions", run_kill_all_sessions, Privilege::cluster_admin},
    // Other users' operations require cluster_admin.
    {"currentOp", run_current_operations, Privilege::authenticated, admin | read_only},
    {"killOp", run_kill_operation, Privilege::cluster_admin, admin},
    {"listTransactions", run_list_transactions, Privilege::cluster_admin, admin | read_only},
    {"resolveTransaction", run_resolve_transaction, Privilege::cluster_admin, admin},
    {"listCommands", run_list_commands, Privilege::authenticated, read_only},
    {"getParameter", run_get_parameter, Privilege::cluster_admin, admin | read_only},
    {"getLog", run_get_log, Privilege::cluster_admin, admin | read_only},
    {"serverStatus", run_server_status, Privilege::cluster_admin, read_only},
    {"isdbgrid", run_is_router, Privilege::authenticated, read_only},
    {"hostInfo", run_host_info, Privilege::cluster_admin, read_only},
    {"getDefaultRWConcern", run_get_default_concerns, Privilege::cluster_admin, admin | read_only},
    {"profile", run_profile, Privilege::cluster_admin, read_only},
    {"clusterStatus", run_cluster_status, Privilege::cluster_admin, admin},
    {"configureFailPoint", run_configure_fail_point, Privilege::cluster_admin,
     admin | CommandTrait::test_only},

    {"create", change_catalog<run_create>, Privilege::define, collection},
    {"drop", change_catalog<run_drop>, Privilege::define, collection},
    // Checks the privileges on the databases of both names.
    {"renameCollection", change_catalog<run_rename_collection>, Privilege::authenticated,
     admin_namespace},
    {"dropDatabase", change_catalog<run_drop_database>, Privilege::db_admin},
    {"listCollections", run_list_collections, Privilege::list, read_only},
    // Lists only the databases that the user may list.
    {"listDatabases", run_list_databases, Privilege::authenticated, admin | read_only},
    {"createIndexes", change_catalog<run_create_indexes>, Privilege::define, collection},
    {"dropIndexes", change_catalog<run_drop_indexes>, Privilege::define, collection},
    {"collMod", change_catalog<run_modify_collection>, Privilege::define, collection},
    {"listIndexes", run_list_indexes, Privilege::list, collection | read_only},
    {"verifyGlobalIndex", run_verify_global_index, Privilege::read, collection | read_only},
    {"collStats", run_collection_statistics, Privilege::list, collection | read_only},
    // Checks the privilege on the database of its name.
    {"dataSize", run_data_size, Privilege::authenticated, read_only},
    {"dbStats", run_database_statistics, Privilege::list, read_only},

    {"enableSharding", change_catalog<run_enable_sharding>, Privilege::cluster_admin, admin},
    {"shardCollection", change_catalog<run_shard_collection>, Privilege::cluster_admin,
     admin_namespace},
    {"split", change_catalog<run_split>, Privilege::cluster_admin, admin_namespace},
    {"mergeChunks", change_catalog<run_merge_chunks>, Privilege::cluster_admin, admin_namespace},
    {"moveRange", change_catalog<run_move_range>, Privilege::cluster_admin, admin_namespace},
    {"moveChunk", change_catalog<run_move_chunk>, Privilege::cluster_admin, admin_namespace},
    {"getShardVersion", run_get_shard_version, Privilege::cluster_admin,
     admin_namespace | read_only},
    {"listShards", run_list_shards, Privilege::cluster_admin, admin | read_only},
    {"addShard", change_catalog<run_add_shard>, Privilege::cluster_admin, admin},
    {"removeShard", change_catalog<run_remove_shard>, Privilege::cluster_admin, admin},
    {"addShardToZone", change_catalog<run_add_shard_to_zone>, Privilege::cluster_admin, admin},
    {"removeShardFromZone", change_catalog<run_remove_shard_from_zone>, Privilege::cluster_admin,
     admin},
    {"updateZoneKeyRange", change_catalog<run_update_zone_key_range>, Privilege::cluster_admin,
     admin_namespace},
    {"balancerStart", change_catalog<run_balancer_start>, Privilege::cluster_admin, admin},
    {"balancerStop", change_catalog<run_balancer_stop>, Privilege::cluster_admin, admin},
    {"balancerStatus", run_balancer_status, Privilege::cluster_admin, admin | read_only},
    // A router's tables need no flush, because shards refuse stale ones.
    {"flushRouterConfig", run_ping, Privilege::cluster_admin, admin},

    {"saslStart", auth::run_sasl_start, Privilege::none},
    {"saslContinue", auth::run_sasl_continue, Privilege::none},
    {"connectionStatus", auth::run_connection_status, Privilege::none, read_only},
    {"createUser", change_catalog<auth::run_create_user>, Privilege::user_admin},
    {"updateUser", change_catalog<auth::run_update_user>, Privilege::user_admin},
    {"grantRolesToUser", change_catalog<auth::run_grant_roles_to_user>, Privilege::user_admin},
    {"revokeRolesFromUser", change_catalog<auth::run_revoke_roles_from_user>,
     Privilege::user_admin},
    {"dropUser", change_catalog<auth::run_drop_user>, Privilege::user_admin},
    {"usersInfo", auth::run_users_info, Privilege::user_admin, read_only},
});

constexpr std::array aliases = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"ismaster", "isMaster"},
    {"buildinfo", "buildInfo"},
    {"findandmodify", "findAndModify"},
    {"collstats", "collStats"},
    {"dbstats", "dbStats"},
    {"deleteIndexes", "dropIndexes"},
    {"enablesharding", "enableSharding"},
    {"shardcollection", "shardCollection"},
    {"movechunk", "moveChunk"},
    {"listshards", "listShards"},
    {"addshard", "addShard"},
    {"removeshard", "removeShard"},
});

constexpr std::array unsupported_commands = std::to_array<std::string_view>({
    "mapReduce",
    "reshardCollection",
    "refineCollectionShardKey",
    "movePrimary",
    "convertToCapped",
    "compact",
    "balancerCollectionStatus",
    "connPoolStats",
    "getCmdLineOpts",
    "logout",
    "validate",
    "createSearchIndexes",
    "updateSearchIndex",
    "dropSearchIndex",
    "createRole",
    "updateRole",
    "dropRole",
    "dropAllRolesFromDatabase",
    "grantPrivilegesToRole",
    "revokePrivilegesFromRole",
    "grantRolesToRole",
    "revokeRolesFromRole",
    "dropAllUsersFromDatabase",
    "setParameter",
    "fsync",
    "shutdown",
});

}  // namespace

std::span<const Command> get_commands() { return commands; }

const Command* find_command(std::string_view name) {
  const auto* command = std::ranges::find(commands, name, &Command::name);
  if (command != commands.end()) return command;
  for (const auto& [alias, canonical_name] : aliases) {
    if (alias == name) return std::ranges::find(commands, canonical_name, &Command::name);
  }
  return nullptr;
}

Error make_unknown_command_error(std::string_view name) {
  if (std::ranges::count(unsupported_commands, name) > 0) {
    return make_unsupported_error(fmt::format("command '{}'", name));
  }
  return make_error(ErrorCode::command_not_found, "no such command: '{}'", name);
}

}  // namespace waybill::router
