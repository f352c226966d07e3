#pragma once

#include <functional>
#include <optional>
#include <string>
#include <thread>

#include "runtime/real/posix.h"

namespace waybill {

// While an instance lives, every thread but the one that created it waits out a shortage of file
// descriptors or threads instead of failing. Its job then looks like one on a hung disk. The event
// loop's thread must not wait, because it closes the connections. At most one per process.
class ShortageWaitScope {
 public:
  ShortageWaitScope();
  ShortageWaitScope(const ShortageWaitScope&) = delete;
  ShortageWaitScope& operator=(const ShortageWaitScope&) = delete;
  // The waiting calls fail.
  ~ShortageWaitScope();
};

// Call it after a failure for lack of a resource. Returns true, after a delay, if the caller should
// try again.
bool wait_for_resource(int error_number);
// The same, but returns false unless `error_number` means that no file descriptor is free.
bool wait_for_descriptor(int error_number);
// Returns the error number of the latest wait since the previous call, or zero.
int take_shortage_error_number();

// Calls open(2) with O_CLOEXEC and a mode for the owner alone, and obeys ShortageWaitScope. Sets
// errno if the result is not open.
FileDescriptor open_descriptor(const std::string& path, int flags);

// Returns nullopt if the process is at its limit of threads or memory.
std::optional<std::thread> start_thread(std::function<void()> function);

}  // namespace waybill
