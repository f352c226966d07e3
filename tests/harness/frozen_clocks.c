// An LD_PRELOAD library that emulates the clocks of a paused virtual machine. It subtracts from
// every clock the nanoseconds in the first 8 bytes of the file $WAYBILL_FROZEN_TIME_PATH.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const int64_t nanoseconds_per_second = 1000000000;
static const volatile int64_t* frozen_nanoseconds;

__attribute__((constructor)) static void map_frozen_time(void) {
  const int file = open(getenv("WAYBILL_FROZEN_TIME_PATH"), O_RDONLY | O_CLOEXEC);
  void* address = mmap(NULL, sizeof(int64_t), PROT_READ, MAP_SHARED, file, 0);
  if (address == MAP_FAILED) abort();
  close(file);
  frozen_nanoseconds = address;
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock, time);
  if (result != 0 || frozen_nanoseconds == NULL) return result;
  const int64_t nanoseconds =
      time->tv_sec * nanoseconds_per_second + time->tv_nsec - *frozen_nanoseconds;
  time->tv_sec = nanoseconds / nanoseconds_per_second;
  time->tv_nsec = nanoseconds % nanoseconds_per_second;
  return 0;
}
