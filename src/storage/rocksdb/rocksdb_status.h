#pragma once

#include <absl/functional/function_ref.h>
#include <rocksdb/io_status.h>

#include <string_view>

#include "base/result.h"

namespace waybill::storage {

// Gives ErrorCode::corruption for damaged data, and for a file that the disk cannot deliver.
Status convert_status(const rocksdb::Status& status);

// Describes a failed read or look-up of `path`. The result is Corruption, unless `error_number`
// shows that the process lacks a resource or a permission, which no repair would change.
rocksdb::IOStatus make_read_status(std::string_view operation, std::string_view path,
                                   int error_number);

// True if `status` reports a failed sync, after which the file's durable content is unknown.
bool is_sync_failure(const rocksdb::Status& status);

// Calls `function`, which opens a file and returns a RocksDB status, again after each
// wait_for_descriptor that permits it.
rocksdb::IOStatus run_with_descriptor(absl::FunctionRef<rocksdb::IOStatus()> function);

}  // namespace waybill::storage
