#pragma once

#include "base/time.h"
#include "messages/config.pb.h"
#include "messages/shard_administration.pb.h"
#include "rpc/method.h"

// The methods of the config service. Their contracts are in config.proto.
namespace waybill::messages::config_methods {

// Any member answers unless the request is linearizable.
inline constexpr rpc::Method<routing::RoutingRequest, routing::RoutingReply> get_routing{300};
inline constexpr rpc::Method<ListCollectionsRequest, ListCollectionsReply> list_collections{301};
inline constexpr rpc::Method<ListShardsRequest, ListShardsReply> list_shards{302};
inline constexpr rpc::Method<ListUsersRequest, UserList> list_users{303};
inline constexpr rpc::Method<ListMigrationsRequest, ListMigrationsReply> list_migrations{380};
inline constexpr rpc::Method<ReachShardRequest, ReachShardReply> reach_shard{309};
// From protocol version 3.
inline constexpr rpc::Method<ReportClaimRequest, ConfigAcknowledgement> report_claim{
    360, WorkClass::point, rpc::Cancellation::at_any_time};
inline constexpr rpc::Method<ConfirmShardRequest, ConfirmShardReply> confirm_shard{361};
inline constexpr Duration claim_report_interval = 500ms;
inline constexpr Duration claim_report_timeout = 750ms;
inline constexpr Duration claim_report_retry_delay = 100ms;

inline constexpr rpc::Method<CreateCollectionRequest, CollectionChangeReply> create_collection{310};
inline constexpr rpc::Method<ShardCollectionRequest, CollectionChangeReply> shard_collection{311};
inline constexpr rpc::Method<DropCollectionRequest, ConfigAcknowledgement> drop_collection{312};
inline constexpr rpc::Method<DropDatabaseRequest, ConfigAcknowledgement> drop_database{313};
inline constexpr rpc::Method<EnableShardingRequest, ConfigAcknowledgement> enable_sharding{314};
inline constexpr rpc::Method<CreateIndexesRequest, CollectionChangeReply> create_indexes{315};
inline constexpr rpc::Method<DropIndexesRequest, CollectionChangeReply> drop_indexes{316};
inline constexpr rpc::Method<AbsentWriteRequest, AbsentWriteReply> record_absent_write{317};
inline constexpr rpc::Method<ReadInheritedMarksRequest, ReadMarksReply> read_inherited_marks{370};
inline constexpr rpc::Method<ModifyCollectionRequest, CollectionChangeReply> modify_collection{318};
inline constexpr rpc::Method<RenameCollectionRequest, CollectionChangeReply> rename_collection{319};

inline constexpr rpc::Method<SplitRangesRequest, CollectionChangeReply> split_ranges{320};
inline constexpr rpc::Method<MergeRangesRequest, CollectionChangeReply> merge_ranges{321};
inline constexpr rpc::Method<MoveRangeRequest, CollectionChangeReply> move_range{322};
inline constexpr rpc::Method<DecideMigrationRequest, MigrationDecision> decide_migration{323};

inline constexpr rpc::Method<AddShardRequest, ShardRecord> add_shard{330};
inline constexpr rpc::Method<RemoveShardRequest, RemoveShardReply> remove_shard{331};
inline constexpr rpc::Method<ConfigureBalancerRequest, BalancerStatusReply> configure_balancer{332};
inline constexpr rpc::Method<ChangeShardZoneRequest, ConfigAcknowledgement> change_shard_zone{413};
inline constexpr rpc::Method<UpdateZoneRangeRequest, CollectionChangeReply> update_zone_range{414};
inline constexpr rpc::Method<ChangeUserRequest, ConfigAcknowledgement> change_user{333};
inline constexpr rpc::Method<AwaitRevocationsRequest, ConfigAcknowledgement> await_revocations{420};
inline constexpr rpc::Method<RecoverCatalogRequest, RecoverCatalogReply> recover_catalog{334};

}  // namespace waybill::messages::config_methods
