#pragma once

#include "replication/administration.pb.h"
#include "replication/protocol.pb.h"
#include "rpc/method.h"

namespace waybill::replication {

inline constexpr rpc::Method<PullRequest, PullReply> pull_method{110};
inline constexpr rpc::Method<VoteRequest, VoteReply> vote_method{111};
// From the primary to a member that is not pulling. The reply holds that member's term.
inline constexpr rpc::Method<Announcement, TermMessage> announce_method{112};
// From a primary that has stepped down in that term to its chosen successor.
inline constexpr rpc::Method<TermMessage, Empty> take_over_method{113};
// Returns the entry through which a recovering member must hold the primary's log.
inline constexpr rpc::Method<RecoveryRequest, RecoveryReply> get_recovery_index_method{114};
// Returns a commit index that was current after the request arrived.
inline constexpr rpc::Method<CommitRequest, IndexReply> get_commit_index_method{115};
inline constexpr rpc::Method<CheckpointRequest, CheckpointManifest> create_checkpoint_method{116};
inline constexpr rpc::Method<ChunkRequest, ChunkReply> read_chunk_method{
    117, WorkClass::maintenance, rpc::Cancellation::at_any_time};
inline constexpr rpc::Method<CheckpointUpdate, CheckpointUpdateReply> update_checkpoint_method{118};

}  // namespace waybill::replication
