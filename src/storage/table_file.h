#pragma once

#include <rocksdb/options.h>

#include <cstdint>
#include <string>

#include "storage/engine.h"

namespace waybill::storage {

// True if the keys and values of `batch` take more than `byte_count`.
bool exceeds_size(const EngineBatch& batch, std::uint64_t byte_count);

// Writes `batch` to `path` as a synced table file that RocksDB can ingest. The file is not
// compressed, which its first compaction does anyway. See journal/write_back.md.
Status write_table_file(rocksdb::Options options, const EngineBatch& batch,
                        const std::string& path);

}  // namespace waybill::storage
