#pragma once

#include <rocksdb/statistics.h>

#include <cstdint>
#include <memory>

namespace waybill::storage {

// RocksDB 7.8's merging iterator drops a file's read error while it skips keys under a range
// tombstone, and then silently omits the rest of that file. These statistics detect it: every block
// cache miss that a read satisfies is followed by a block cache insertion on the same thread.
std::shared_ptr<rocksdb::Statistics> make_block_read_monitor();

// Returns the calling thread's misses without an insertion, and its failed openings of table files.
// If it differs before and after an iterator step with ReadOptions::fill_cache, the step failed to
// read a block.
std::int64_t get_failed_block_read_count();

}  // namespace waybill::storage
