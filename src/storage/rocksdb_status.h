#pragma once

#include <rocksdb/status.h>

#include "base/result.h"

namespace waybill::storage {

inline Status convert_status(const rocksdb::Status& status) {
  if (status.ok()) return {};
  if (status.IsIncomplete()) return Error{ErrorCode::unavailable};
  ErrorCode code = ErrorCode::io_error;
  if (status.IsCorruption() || status.IsPathNotFound()) code = ErrorCode::corruption;
  if (status.IsNoSpace()) code = ErrorCode::out_of_disk_space;
  return make_error(code, "RocksDB: {}", status.ToString());
}

}  // namespace waybill::storage
