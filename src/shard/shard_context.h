#pragma once

#include "replication/replica.h"
#include "runtime/runtime.h"
#include "shard/index/first_entry_cache.h"
#include "shard/options.h"
#include "storage/store.h"

namespace waybill::shard {

class OwnershipCheck;
class Catalog;
class FragmentRegistry;
class KeyLocks;
class Overlay;
class ShardKeyCache;
class Statistics;

// The parts of one member that its request handlers and background tasks share.
struct ShardContext {
  Runtime& runtime;
  const Options& options;
  storage::Store& store;
  replication::Replica& replica;
  Catalog& catalog;
  Overlay& overlay;
  ShardKeyCache& shard_key_cache;
  OwnershipCheck& ownership_check;
  Statistics& statistics;
  FragmentRegistry& fragments;
  KeyLocks& key_locks;
  // Shared with the scans' background jobs.
  std::shared_ptr<FirstEntryCache> first_entries = std::make_shared<FirstEntryCache>();
};

}  // namespace waybill::shard
