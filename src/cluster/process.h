#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "runtime/real/posix.h"

namespace waybill::cluster {

// A node holds a POSIX lock on its PID file for as long as it lives. The kernel reports the lock's
// owner, so a stale file or a reused PID never names a wrong process.

// Locks the file, creating it if necessary, and writes this process's PID to it. The lock lasts
// until the descriptor closes. Fails if another process holds it.
Result<FileDescriptor> lock_pid_file(const std::string& path);
// Returns the process that holds the lock.
std::optional<pid_t> find_lock_owner(const std::string& path);

// Starts this program in a new session, with its output appended to `log_path`.
Result<pid_t> spawn_detached_process(const std::vector<std::string>& arguments,
                                     const std::string& log_path);
// Requires a child of this process.
bool has_child_exited(pid_t pid);

}  // namespace waybill::cluster
