#pragma once

#include <rocksdb/cache.h>

#include <cstdint>
#include <memory>

#include "storage/scoped_flag.h"

namespace waybill::storage {

// While this flag is set, the data blocks that this thread reads are freed after their use
// and do not stay in the block cache. Index and filter blocks stay. ReadOptions::fill_cache cannot
// express this, and block_read_monitor.h needs it to be true.
using TransientBlockScope = ScopedFlag<struct TransientBlockTag>;
// The same, but only for blocks of documents. One of pointers serves a hundred keys in less memory.
using TransientLargeBlockScope = ScopedFlag<struct TransientLargeBlockTag>;

// Returns an LRU cache that honors those flags.
std::shared_ptr<rocksdb::Cache> make_block_cache(std::uint64_t capacity_bytes);

}  // namespace waybill::storage
