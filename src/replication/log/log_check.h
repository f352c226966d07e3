#pragma once

#include "replication/entry.h"
#include "replication/options.h"
#include "runtime/file_system.h"
#include "storage/disk/data_directory.h"

// Questions about the active log of a member that has not opened it. They block, and change no
// file.
namespace waybill::replication {

// The result fails if the log has an entry after the position that it cannot reach from there.
storage::LogCheck make_log_check(FileSystem& file_system, Options options);

// True if the log holds the entry at `position`, or begins right after it.
Result<bool> does_log_contain(FileSystem& file_system, const Options& options,
                              const LogPosition& position);

}  // namespace waybill::replication
