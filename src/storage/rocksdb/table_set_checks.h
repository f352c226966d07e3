#pragma once

#include <rocksdb/db.h>

#include <string>

#include "base/result.h"

// Finds damage in RocksDB's list of table files that RocksDB itself accepts. The functions block,
// and give ErrorCode::corruption.
namespace waybill::storage {

// Verifies that the MANIFEST on the disk consists of whole records up to its committed size.
// RocksDB takes a wrong length, zeros or a truncation near the end for an interrupted append, and
// would open an older state.
Status verify_manifest_records(rocksdb::DB& database);

// Call it before the database in `directory` opens, which would delete the files of the records
// that it skips. Fails if the last record seems incomplete, but its checksum matches a shorter
// length.
Status verify_manifest_end(rocksdb::Env& environment, const std::string& directory);

// Call it after the database in `directory` has failed to open. A power loss can leave an append to
// the MANIFEST with its full size and unwritten sectors, which RocksDB takes for damage. Truncates
// such an append and returns true, but only if the table files show that the remaining records
// hold every committed write. Otherwise changes nothing.
Result<bool> truncate_torn_manifest_append(const rocksdb::Options& engine_options,
                                           const std::string& directory);

// Verifies that each ingested file's keys lie within its recorded range. Commit 69cc460 recorded a
// wrong range after a failed read. A file that cannot be read passes: reads report that.
Status verify_key_ranges(rocksdb::DB& database);

}  // namespace waybill::storage
