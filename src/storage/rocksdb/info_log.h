#pragma once

#include <rocksdb/env.h>

#include <memory>
#include <string>

namespace waybill::storage {

// Appends RocksDB's warnings to the file LOG in `directory`, and drops those that cannot be
// written. RocksDB's own logger aborts on the second line that finds the disk full.
std::shared_ptr<rocksdb::Logger> make_info_log(const std::string& directory);

}  // namespace waybill::storage
