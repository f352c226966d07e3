#pragma once

// The operator's side of messages/lost_ranges.proto.

#include <string>

#include "backup/job.h"
#include "messages/lost_ranges.h"

namespace waybill::backup {

using LostCollection = messages::ListLostRangesReply::Collection;

Task<Result<messages::ListShardsReply>> list_current_shards(ClusterAccess cluster);

// Returns the registered replica set of the shard.
Result<replication::ReplicaSet> find_shard_set(const messages::ListShardsReply& shards,
                                               std::string_view shard_name);

// Waits for the shard's repair, which may find further lost ranges.
Task<Result<messages::ListLostRangesReply>> list_lost_ranges(Runtime& runtime,
                                                             replication::ReplicaSetClient& shard);

messages::LoadIdentity make_load_identity(Runtime& runtime,
                                          const messages::ListLostRangesReply& listed,
                                          const LostCollection& collection);

// Returns one line per collection, with its ranges and what they would serve after accept_loss.
std::string describe_lost_ranges(const messages::ListLostRangesReply& listed);

// Makes the shard serve the listed ranges with the documents that they have. Fails if a load has
// begun since the listing.
Task<Status> accept_lost_ranges(Runtime& runtime, replication::ReplicaSetClient& shard,
                                const messages::ListLostRangesReply& listed);

}  // namespace waybill::backup
