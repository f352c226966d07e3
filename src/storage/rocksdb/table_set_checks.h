#pragma once

#include <rocksdb/db.h>

#include <functional>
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
// that it skips. A crash or a power loss can leave any bytes after the MANIFEST's last intact
// record, but so can damage to a committed one. Truncates them if the intact records name only
// existing files and `check_state` accepts their state. Otherwise it fails, and changes nothing.
Status truncate_torn_manifest_end(const rocksdb::Options& engine_options,
                                  const std::string& directory,
                                  const std::function<Status(rocksdb::DB&)>& check_state);

// Fails if the MANIFEST names a missing table file while the directory has one that it does not
// name. The MANIFEST may then lack its last records, and opening would delete their files.
Status check_manifest_is_current(const rocksdb::Options& engine_options,
                                 const std::string& directory);

// Opens the table files of level 0 for good. Call it before the first scan of a database that was
// opened without paranoid_checks: RocksDB 7.8 frees the range tombstones of the preceding file
// twice if an iterator cannot open one of them.
Status open_level0_files(rocksdb::DB& database);

// Verifies that each ingested file's keys lie within its recorded range. Commit 69cc460 recorded a
// wrong range after a failed read. A file that cannot be read passes: reads report that.
Status verify_key_ranges(rocksdb::DB& database);

}  // namespace waybill::storage
