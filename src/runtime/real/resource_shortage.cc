#include "runtime/real/resource_shortage.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>

#include "base/time.h"

namespace waybill {
namespace {

constexpr Duration retry_delay = 10ms;

// The identifier of no thread outside a ShortageWaitScope.
std::atomic<std::thread::id> loop_thread_id;
std::atomic<int> shortage_error_number;

}  // namespace

ShortageWaitScope::ShortageWaitScope() {
  const std::thread::id previous_id = loop_thread_id.exchange(std::this_thread::get_id());
  CHECK(previous_id == std::thread::id(), "the process already has a ShortageWaitScope");
}

ShortageWaitScope::~ShortageWaitScope() { loop_thread_id = std::thread::id(); }

bool wait_for_resource(int error_number) {
  const std::thread::id excluded_id = loop_thread_id;
  if (excluded_id == std::thread::id() || excluded_id == std::this_thread::get_id()) return false;
  shortage_error_number = error_number;
  std::this_thread::sleep_for(retry_delay);
  return true;
}

bool wait_for_descriptor(int error_number) {
  return (error_number == EMFILE || error_number == ENFILE) && wait_for_resource(error_number);
}

int take_shortage_error_number() { return shortage_error_number.exchange(0); }

FileDescriptor open_descriptor(const std::string& path, int flags) {
  while (true) {
    const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
    if (descriptor >= 0 || !wait_for_descriptor(errno)) return FileDescriptor(descriptor);
  }
}

std::optional<std::thread> start_thread(std::function<void()> function) {
  try {
    return std::thread(std::move(function));
  } catch (const std::system_error&) {
    return std::nullopt;
  }
}

}  // namespace waybill
