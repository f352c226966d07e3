#pragma once

#include <string>

#include "storage/rocksdb/file_extents.h"

namespace waybill::storage {

// Verifies the footer, the metaindex block and the properties block of a table file. RocksDB 7.8
// parses these before it compares any checksum, and Debian's build then aborts on an assertion.
// Reads through `extents`, which afterwards hold those three.
rocksdb::IOStatus verify_table_tail(int file_descriptor, const std::string& path,
                                    std::uint64_t file_bytes, FileExtents& extents);

}  // namespace waybill::storage
