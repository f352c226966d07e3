#pragma once

#include <string>

#include "base/result.h"

namespace waybill::storage {

// Verifies the footer, the metaindex block and the properties block of a table file. RocksDB 7.8
// parses these before it compares any checksum, and Debian's build then aborts on an assertion.
// Gives ErrorCode::corruption for damage, also if the disk cannot read it.
Status verify_table_tail(int file_descriptor, const std::string& path);

}  // namespace waybill::storage
