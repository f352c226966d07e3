#include "storage/rocksdb/rocksdb_status.h"

#include <cerrno>

#include "runtime/real/posix_file.h"
#include "runtime/real/resource_shortage.h"

namespace waybill::storage {
namespace {

constexpr int max_error_number = EHWPOISON;

// Returns zero if `status` names no errno. RocksDB keeps only its text.
int find_error_number(const rocksdb::Status& status) {
  if (!status.IsIOError()) return 0;
  if (status.subcode() == rocksdb::Status::kStaleFile) return ESTALE;
  const std::string text = status.ToString();
  for (int number = 1; number <= max_error_number; ++number) {
    if (text.ends_with(": " + std::generic_category().message(number))) return number;
  }
  return 0;
}

}  // namespace

Status convert_status(const rocksdb::Status& status) {
  if (status.ok()) return {};
  if (status.IsIncomplete()) return Error{ErrorCode::unavailable};
  const int error_number = find_error_number(status);
  ErrorCode code = ErrorCode::io_error;
  if (status.IsCorruption() || status.IsPathNotFound() || is_damage_error_number(error_number)) {
    code = ErrorCode::corruption;
  }
  if (status.IsNoSpace() || error_number == EDQUOT) code = ErrorCode::out_of_disk_space;
  return make_error(code, "RocksDB: {}", status.ToString());
}

rocksdb::IOStatus make_read_status(std::string_view operation, std::string_view path,
                                   int error_number) {
  const std::string message = make_system_error(operation, path, error_number).message;
  if (error_number == ENOENT) return rocksdb::IOStatus::PathNotFound(message);
  return is_damage_error_number(error_number) ? rocksdb::IOStatus::Corruption(message)
                                              : rocksdb::IOStatus::IOError(message);
}

rocksdb::IOStatus run_with_descriptor(absl::FunctionRef<rocksdb::IOStatus()> function) {
  while (true) {
    rocksdb::IOStatus status = function();
    if (!wait_for_descriptor(find_error_number(status))) return status;
  }
}

bool is_sync_failure(const rocksdb::Status& status) {
  const std::string_view message = status.getState() != nullptr ? status.getState() : "";
  return message.starts_with("While fsync") || message.starts_with("While fdatasync") ||
         message.starts_with("While sync_file_range");
}

}  // namespace waybill::storage
