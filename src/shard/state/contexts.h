#pragma once

// What the lower layers of a shard use. Take the first of these that suffices.

#include <memory>

#include "replication/replica.h"
#include "runtime/runtime.h"
#include "shard/index/first_entry_cache.h"
#include "shard/options.h"
#include "storage/store/store.h"

namespace waybill::shard {

class Catalog;
class CountJournal;
class Overlay;
class ShardKeyCache;

// Reads of the applied state, in any role.
struct StoreContext {
  Runtime& runtime;
  const Options& options;
  storage::Store& store;
  ShardKeyCache& shard_key_cache;
  // Shared with the scans' background jobs.
  std::shared_ptr<FirstEntryCache> first_entries = std::make_shared<FirstEntryCache>();
};

// The log, and the state that follows it: the applied catalog and the primary's pending writes.
struct LogContext : StoreContext {
  replication::Replica& replica;
  Catalog& catalog;
  Overlay& overlay;
  CountJournal& count_journal;
};

}  // namespace waybill::shard
