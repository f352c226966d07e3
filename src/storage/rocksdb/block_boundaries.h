#pragma once

#include <rocksdb/flush_block_policy.h>

#include <memory>

namespace waybill::storage {

// Ends a data block at its usual size, or earlier if it has many small entries, unless the index
// key that would separate it from the next is large beside it. RocksDB keeps the top level of each
// file's index in memory, and that level has every separator above 4 KiB. Keys with a long common
// prefix would thus all stay in memory.
std::shared_ptr<rocksdb::FlushBlockPolicyFactory> make_block_boundary_policy();

}  // namespace waybill::storage
