#pragma once

#include "messages/conflict_queue.pb.h"
#include "messages/key_conversion.pb.h"
#include "messages/migration.pb.h"
#include "messages/shard.pb.h"
#include "messages/shard_administration.pb.h"
#include "replication/replica_set.pb.h"
#include "rpc/method.h"

namespace waybill::messages::shard_methods {

// Router to shard. A write that is cancelled keeps what its finished steps have appended.
inline constexpr rpc::Method<GetRequest, GetReply> get_documents{200, WorkClass::point,
                                                                 rpc::Cancellation::at_any_time};
inline constexpr rpc::Method<ScanRequest, ScanReply> scan_documents{201, WorkClass::point,
                                                                    rpc::Cancellation::at_any_time};
inline constexpr rpc::Method<WriteRequest, WriteReply> write_documents{
    202, WorkClass::point, rpc::Cancellation::at_any_time};
inline constexpr rpc::Method<LocateRequest, LocateReply> locate_document{
    203, WorkClass::point, rpc::Cancellation::at_any_time};
inline constexpr rpc::Method<CollectionSizeRequest, CollectionSizeReply> get_collection_size{204};
// Only routers of release 0.2.0 call it.
inline constexpr rpc::Method<ProgressRequest, ProgressReply> check_progress{209};
inline constexpr rpc::Method<ReleaseSnapshotRequest, Acknowledgement> release_snapshot{212};
inline constexpr rpc::Method<ListUsersRequest, UserList> read_users{421};
// Only for a shard whose LocateReply had is_contended.
inline constexpr rpc::Method<AcquireLeaseRequest, AcquireLeaseReply> acquire_lease{
    216, WorkClass::point, rpc::Cancellation::at_any_time};
inline constexpr rpc::Method<ReleaseLeaseRequest, Acknowledgement> release_lease{217};

// Config to shard.
inline constexpr rpc::Method<CreateIncarnationRequest, Acknowledgement> create_incarnation{220};
inline constexpr rpc::Method<InheritMarksRequest, Acknowledgement> inherit_marks{221,
                                                                                 WorkClass::bulk};
inline constexpr rpc::Method<DropIncarnationRequest, Acknowledgement> drop_incarnation{222};
inline constexpr rpc::Method<ReadMarksRequest, ReadMarksReply> read_marks{223, WorkClass::bulk};
inline constexpr rpc::Method<ReceiveRangeRequest, OperationProgress> receive_range{225};
inline constexpr rpc::Method<FinishMigrationRequest, Acknowledgement> finish_migration{226};
inline constexpr rpc::Method<RekeyCollectionRequest, OperationProgress> rekey_collection{227};
inline constexpr rpc::Method<SetIndexesRequest, OperationProgress> set_indexes{228};
inline constexpr rpc::Method<StatisticsRequest, StatisticsReply> get_statistics{229};
inline constexpr rpc::Method<SplitKeysRequest, SplitKeysReply> find_split_keys{230,
                                                                               WorkClass::bulk};
inline constexpr rpc::Method<ReadCatalogRequest, ShardCatalog> read_catalog{237};
inline constexpr rpc::Method<RenameIncarnationRequest, Acknowledgement> rename_incarnation{238};
// Replies with the committed membership.
inline constexpr rpc::Method<ClaimShardRequest, replication::ReplicaSet> claim_shard{239};

// Recipient to donor.
inline constexpr rpc::Method<BeginTransferRequest, BeginTransferReply> begin_transfer{240};
inline constexpr rpc::Method<FetchChunkRequest, FetchChunkReply> fetch_chunk{241};

// Between shards that convert keys.
inline constexpr rpc::Method<AdoptDocumentRequest, Acknowledgement> adopt_document{260};
inline constexpr rpc::Method<CheckConversionRequest, CheckConversionReply> check_conversion{261};

}  // namespace waybill::messages::shard_methods
