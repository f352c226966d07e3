#pragma once

#include "replication/administration.pb.h"
#include "replication/protocol.pb.h"
#include "rpc/method.h"

namespace waybill::replication {

// Its steps are short, and commits must not queue behind the requests that wait for them.
inline constexpr rpc::Method<PullRequest, PullReply> pull_method{110, WorkClass::control};
inline constexpr rpc::Method<VoteRequest, VoteReply> vote_method{111, WorkClass::control};
inline constexpr rpc::Method<Heartbeat, FollowerReport> heartbeat_method{112, WorkClass::control};
// From a primary that has stepped down in that term to its chosen successor.
inline constexpr rpc::Method<TakeOverRequest, Empty> take_over_method{113, WorkClass::control};
// From a follower that has news, or doubts that the primary is alive.
inline constexpr rpc::Method<FollowerReport, Heartbeat> report_method{114, WorkClass::control};
// Returns a commit index that was current after the request arrived.
inline constexpr rpc::Method<CommitRequest, IndexReply> get_commit_index_method{115};
inline constexpr rpc::Method<CheckpointRequest, CheckpointManifest> create_checkpoint_method{116};
inline constexpr rpc::Method<ChunkRequest, ChunkReply> read_chunk_method{
    117, WorkClass::maintenance, rpc::Cancellation::at_any_time};
inline constexpr rpc::Method<CheckpointUpdate, CheckpointUpdateReply> update_checkpoint_method{118};
// From a member without a usable Store: the entry of this index and term is committed.
inline constexpr rpc::Method<TermEnd, Empty> announce_commit_method{119};

}  // namespace waybill::replication
