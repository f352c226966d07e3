// Preloaded by fake_clock.js: adds the seconds in the file $FAKE_CLOCK_FILE to CLOCK_REALTIME.
// It allocates nothing, because jemalloc reads the clock while it initializes, which deadlocks
// libfaketime.
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int64_t read_offset_seconds(void) {
  int64_t seconds = 0;
  const int file = open(getenv("FAKE_CLOCK_FILE"), O_RDONLY | O_CLOEXEC);
  if (file < 0) return 0;
  if (read(file, &seconds, sizeof(seconds)) != sizeof(seconds)) abort();
  close(file);
  return seconds;
}

int clock_gettime(clockid_t clock, struct timespec* result) {
  const int status = (int)syscall(SYS_clock_gettime, clock, result);
  if (status == 0 && clock == CLOCK_REALTIME) result->tv_sec += read_offset_seconds();
  return status;
}

time_t time(time_t* result) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (result != NULL) *result = now.tv_sec;
  return now.tv_sec;
}
