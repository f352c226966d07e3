#pragma once

#include <rocksdb/options.h>

#include <cstdint>
#include <string>

#include "storage/engine.h"

namespace waybill::storage {

// Writes `batch` to `path` as a synced table file that RocksDB can ingest. The file is not
// compressed, which the first compaction does anyway. It bypasses the page cache unless
// `recently_read_bytes`, the engine's reads since its last write, suggest that it will be read.
// See journal/write_back.md.
Status write_table_file(rocksdb::Options options, const EngineBatch& batch, const std::string& path,
                        std::uint64_t recently_read_bytes);

}  // namespace waybill::storage
