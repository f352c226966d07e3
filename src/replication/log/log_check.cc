#include "replication/log/log_check.h"

#include "replication/log/recovery.h"

namespace waybill::replication {

storage::LogCheck make_log_check(FileSystem& file_system, Options options) {
  return [&file_system,
          options = std::move(options)](const storage::AppliedPosition& position) -> Status {
    ASSIGN_OR_RETURN(const RecoveredLog log, scan_log(file_system, options.get_log_directory(),
                                                      to_log_position(position), options));
    if (log.discarded_entry_count == 0) return {};
    return make_error(ErrorCode::corruption, "the log does not continue from index {}",
                      position.index);
  };
}

Result<bool> does_log_contain(FileSystem& file_system, const Options& options,
                              const LogPosition& position) {
  ASSIGN_OR_RETURN(const RecoveredLog log,
                   scan_log(file_system, options.get_log_directory(), position, options));
  return !log.segments.empty();
}

}  // namespace waybill::replication
