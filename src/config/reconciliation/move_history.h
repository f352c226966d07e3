#pragma once

// A shard on old disks may own a range that has since moved away and back. Its intervals then equal
// the catalog's, and only the history of its moves shows that its documents are outdated.

#include "config/catalog/catalog.h"

namespace waybill::config {

MoveHistory get_move_history(const Collection& collection, const messages::ShardRecord& shard);

// Adds a move at `routing_version` to `record`, which succeeds collection.record.
void record_move(const Collection& collection, const messages::MigrationDescription& move,
                 std::uint64_t routing_version, CollectionRecord& record);

// For a shard whose moves are unknown, except that none has a version above `max_version`.
MoveHistory make_unknown_history(const std::string& shard_name, std::uint64_t max_version);

}  // namespace waybill::config
