#include "runtime/real/thread_priority.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <tuple>
#include <utility>

#include "base/time.h"

namespace waybill {
namespace {

// The shortest that the kernel accepts. A waking thread waits for the end of the current slice.
constexpr Duration background_slice = 100us;

// The first version of the kernel's sched_attr, which glibc 2.36 does not declare.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = 0;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t runtime_ns = 0;
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

}  // namespace

void mark_thread_as_background() {
  thread_local bool is_marked = false;
  if (std::exchange(is_marked, true)) return;
  SchedulingAttributes attributes{.policy = SCHED_BATCH,
                                  .nice = ::getpriority(PRIO_PROCESS, 0),
                                  .runtime_ns = background_slice.count()};
  // A failure costs only latency.
  static_cast<void>(::syscall(SYS_sched_setattr, 0, &attributes, 0));
}

void reduce_thread_weight() {
  constexpr int nice_increment = 10;
  // On Linux, each thread has its own nice value. A failure costs only latency.
  std::ignore = ::nice(nice_increment);
}

}  // namespace waybill
