#pragma once

#include <rocksdb/status.h>

#include <cerrno>
#include <cstring>

#include "base/result.h"

namespace waybill::storage {

inline Status convert_status(const rocksdb::Status& status) {
  if (status.ok()) return {};
  if (status.IsIncomplete()) return Error{ErrorCode::unavailable};
  ErrorCode code = ErrorCode::io_error;
  // RocksDB keeps only the text of an errno.
  const bool is_unreadable =
      status.IsIOError() && status.ToString().find(std::strerror(EIO)) != std::string::npos;
  if (status.IsCorruption() || status.IsPathNotFound() || is_unreadable) {
    code = ErrorCode::corruption;
  }
  if (status.IsNoSpace()) code = ErrorCode::out_of_disk_space;
  return make_error(code, "RocksDB: {}", status.ToString());
}

}  // namespace waybill::storage
