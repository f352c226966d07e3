#pragma once

#include <rocksdb/options.h>

#include <cstdint>
#include <string>

#include "storage/engine.h"
#include "storage/rocksdb/table_file_system.h"

namespace waybill::storage {

// True if the keys and values of `batch` take more than `byte_count`.
bool exceeds_size(const EngineBatch& batch, std::uint64_t byte_count);

// Returns options for a table reader that reads every block from its file.
rocksdb::Options make_uncached_options(rocksdb::Options options);

// Writes `batch` to `path` as a synced table file that RocksDB can ingest. The file is not
// compressed, which its first compaction does anyway. See journal/write_back.md.
//
// An ingestion takes the file's key range from its first and last block. RocksDB 7.8 records an
// empty range if it cannot read the first, which hides every key, and aborts on the last. So on
// success, policy.batch_extents holds verified copies of all that an ingestion reads.
Status write_table_file(rocksdb::Options options, TablePolicy& policy, const EngineBatch& batch,
                        const std::string& path);

}  // namespace waybill::storage
