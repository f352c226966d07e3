#pragma once

// The resumable load of one collection's lost ranges. No document is inserted twice, because a
// client may have deleted it in between: a checkpoint in the catalog follows each batch, and the
// shards' retry records answer for the batch after the last checkpoint.

#include <string>

#include "backup/collection_loader.h"

namespace waybill::backup {

// The references outlive the load.
struct LostRangeLoad {
  ClusterAccess cluster;
  CollectionLoader& loader;
  const messages::LoadReference& reference;
  // As read after the catalog has recorded reference.load_number.
  const messages::LostRanges& lost;
  const std::string& directory;
  const CollectionBackup& backup;
  Progress& progress;
};

struct LoadOutcome {
  // Of the documents that a shard or the shard key refused. A repetition tries them again.
  std::uint64_t refused_count = 0;
  std::string first_refusal;
  // Documents were left untried, because the checkpoints could not hold further refusals.
  bool is_truncated = false;
  // Of the inserts that were repeated although the shards no longer had their retry records.
  std::uint64_t uncertain_count = 0;
};

// Inserts the backup's documents in `load.lost` that no earlier load has inserted or found to
// exist.
Task<Result<LoadOutcome>> load_lost_documents(LostRangeLoad load);

}  // namespace waybill::backup
