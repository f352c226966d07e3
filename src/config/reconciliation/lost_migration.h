#pragma once

#include "config/catalog/catalog.h"
#include "messages/shard_administration.pb.h"

namespace waybill::config {

// True if `shard`, which reports `state` after a recovery, may have lost the entries of a committed
// migration. The writes before such a migration are live on its recipient, but no log holds them.
// False while `state` has a migration, whose decision the shard must log first.
bool lacks_migration(const Catalog& catalog, ShardId shard, const messages::ShardCatalog& state);

}  // namespace waybill::config
