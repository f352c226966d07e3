// Preloaded into a member, this delays its file I/O as a network volume would: 3,000 requests and
// 125 MiB per second for reads and writes together, in order of arrival, plus 1 ms per request.
// It saves up unused capacity for $WAYBILL_VOLUME_BURST_MS, as a token bucket does. It is active
// while the file $WAYBILL_VOLUME_SWITCH exists.
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <chrono>
#include <cstdarg>
#include <cstdlib>
#include <map>
#include <mutex>
#include <span>
#include <thread>
#include <utility>

#define GET_ORIGINAL(name)                                                                     \
  [] {                                                                                         \
    static const auto original = reinterpret_cast<decltype(&(name))>(dlsym(RTLD_NEXT, #name)); \
    return original;                                                                           \
  }()

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::int64_t requests_per_second = 3000;
constexpr std::int64_t bytes_per_second = 125 << 20;
constexpr std::int64_t max_request_bytes = 256 << 10;
constexpr Clock::duration request_latency = 1ms;
constexpr std::int64_t journal_commit_bytes = 16 << 10;

struct BufferedWrites {
  std::int64_t dirty_bytes = 0;
  Clock::time_point completion_time;
};

struct Volume {
  const Clock::duration burst_duration = 1ms * std::atoi(std::getenv("WAYBILL_VOLUME_BURST_MS"));
  std::mutex mutex;
  Clock::time_point next_request_time;
  Clock::time_point next_byte_time;
  std::map<int, BufferedWrites> writes_by_descriptor;
  // Of the reads that RWF_NOWAIT has started, by descriptor and offset.
  std::map<std::pair<int, off_t>, Clock::time_point> read_completion_times;

  // Returns when the transfer completes. Requires `mutex`.
  Clock::time_point queue_transfer(std::int64_t byte_count) {
    const Clock::time_point now = Clock::now();
    if (byte_count <= 0) return now;
    const std::int64_t request_count = (byte_count + max_request_bytes - 1) / max_request_bytes;
    const Clock::duration second = 1s;
    const Clock::time_point request_time = std::max(now - burst_duration, next_request_time);
    next_request_time = request_time + second * request_count / requests_per_second;
    next_byte_time =
        std::max(now - burst_duration, next_byte_time) + second * byte_count / bytes_per_second;
    return std::max({now, request_time, next_byte_time}) + request_latency;
  }
};

Volume& volume = *new Volume;

bool is_limited(int descriptor) {
  static const char* const switch_path = std::getenv("WAYBILL_VOLUME_SWITCH");
  struct stat status{};
  return fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode) && switch_path != nullptr &&
         access(switch_path, F_OK) == 0;
}

std::int64_t get_device_read_bytes() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_inblock * 512;
}

// Only the bytes that `read` fetches from the device count, so the page cache stays free.
ssize_t run_read(int descriptor, off_t offset, bool is_nonblocking, const auto& read) {
  if (!is_limited(descriptor)) return read();
  const std::int64_t initial_bytes = get_device_read_bytes();
  const ssize_t result = read();
  const int error_number = errno;
  const std::int64_t device_bytes = get_device_read_bytes() - initial_bytes;
  std::unique_lock lock(volume.mutex);
  Clock::time_point completion_time = volume.queue_transfer(device_bytes);
  if (const auto started = volume.read_completion_times.extract({descriptor, offset})) {
    completion_time = std::max(completion_time, started.mapped());
  }
  if (is_nonblocking && completion_time > Clock::now()) {
    volume.read_completion_times[{descriptor, offset}] = completion_time;
    errno = EAGAIN;
    return -1;
  }
  lock.unlock();
  std::this_thread::sleep_until(completion_time);
  errno = error_number;
  return result;
}

ssize_t run_write(int descriptor, std::size_t size, const auto& write) {
  if (!is_limited(descriptor)) return write();
  std::unique_lock lock(volume.mutex);
  Clock::time_point completion_time;
  if ((fcntl(descriptor, F_GETFL) & (O_DIRECT | O_DSYNC)) != 0) {
    completion_time = volume.queue_transfer(std::int64_t(size));
  } else {
    volume.writes_by_descriptor[descriptor].dirty_bytes += std::int64_t(size);
  }
  lock.unlock();
  const ssize_t result = write();
  if (result >= 0) std::this_thread::sleep_until(completion_time);
  return result;
}

// Queues the file's buffered writes and `extra_bytes`. Returns when they complete.
Clock::time_point start_write_back(int descriptor, std::int64_t extra_bytes) {
  const std::scoped_lock lock(volume.mutex);
  BufferedWrites& writes = volume.writes_by_descriptor[descriptor];
  writes.completion_time =
      std::max(writes.completion_time,
               volume.queue_transfer(std::exchange(writes.dirty_bytes, 0) + extra_bytes));
  return writes.completion_time;
}

int run_sync(int descriptor, int (*sync)(int)) {
  if (is_limited(descriptor)) {
    std::this_thread::sleep_until(start_write_back(descriptor, journal_commit_bytes));
  }
  return sync(descriptor);
}

// The caller of io_submit waits for all of its requests next.
void wait_for_requests(std::span<iocb* const> requests) {
  Clock::time_point completion_time;
  for (const iocb* request : requests) {
    if (!is_limited(int(request->aio_fildes))) continue;
    const std::scoped_lock lock(volume.mutex);
    completion_time = volume.queue_transfer(std::int64_t(request->aio_nbytes));
  }
  std::this_thread::sleep_until(completion_time);
}

}  // namespace

extern "C" {

ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  return run_read(descriptor, offset, false,
                  [&] { return GET_ORIGINAL(pread)(descriptor, bytes, size, offset); });
}

ssize_t preadv2(int descriptor, const iovec* vectors, int count, off_t offset, int flags) {
  return run_read(descriptor, offset, (flags & RWF_NOWAIT) != 0,
                  [&] { return GET_ORIGINAL(preadv2)(descriptor, vectors, count, offset, flags); });
}

ssize_t readahead(int descriptor, off64_t offset, size_t size) {
  return run_read(descriptor, offset, false,
                  [&] { return GET_ORIGINAL(readahead)(descriptor, offset, size); });
}

ssize_t write(int descriptor, const void* bytes, size_t size) {
  return run_write(descriptor, size, [&] { return GET_ORIGINAL(write)(descriptor, bytes, size); });
}

ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  return run_write(descriptor, size,
                   [&] { return GET_ORIGINAL(pwrite)(descriptor, bytes, size, offset); });
}

long syscall(long number, ...) noexcept {
  std::array<long, 6> values{};
  va_list arguments;
  va_start(arguments, number);
  for (long& value : values) value = va_arg(arguments, long);
  va_end(arguments);
  const long result = GET_ORIGINAL(syscall)(number, values[0], values[1], values[2], values[3],
                                            values[4], values[5]);
  if (number == SYS_io_submit && result > 0) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): syscall() passes pointers as integers.
    wait_for_requests({reinterpret_cast<iocb**>(values[2]), std::size_t(result)});
  }
  return result;
}

int fsync(int descriptor) { return run_sync(descriptor, GET_ORIGINAL(fsync)); }

int fdatasync(int descriptor) { return run_sync(descriptor, GET_ORIGINAL(fdatasync)); }

int sync_file_range(int descriptor, off64_t offset, off64_t size, unsigned flags) {
  if (is_limited(descriptor)) {
    if ((flags & SYNC_FILE_RANGE_WAIT_BEFORE) != 0) {
      std::unique_lock lock(volume.mutex);
      const Clock::time_point time = volume.writes_by_descriptor[descriptor].completion_time;
      lock.unlock();
      std::this_thread::sleep_until(time);
    }
    const Clock::time_point time = start_write_back(descriptor, 0);
    if ((flags & SYNC_FILE_RANGE_WAIT_AFTER) != 0) std::this_thread::sleep_until(time);
  }
  return GET_ORIGINAL(sync_file_range)(descriptor, offset, size, flags);
}

}  // extern "C"
