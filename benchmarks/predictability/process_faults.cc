// Preloaded into the nodes by process_faults.js. Makes a process's disk or name service fail on
// demand, and gives its connections a source address of their own, which packet filters can match.
#include <arpa/inet.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <netdb.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <mutex>

#define CALL_ORIGINAL(name, ...)                                                             \
  [&] {                                                                                      \
    static const auto original = reinterpret_cast<decltype(&name)>(dlsym(RTLD_NEXT, #name)); \
    return original(__VA_ARGS__);                                                            \
  }()

namespace {

// In the order of `faultNames` in process_faults.js.
enum class Fault : std::int32_t {
  none,
  hung_store_syncs,
  hung_disk,
  slow_disk,
  read_errors,
  working_dns,
  silent_dns
};

// The file $WAYBILL_FAULT_DIRECTORY/<pid>.
struct ControlFile {
  std::atomic<Fault> fault;
  // Calls that the fault has affected.
  std::atomic<std::int32_t> hit_count;
};

constexpr useconds_t slow_write_us = 50'000;
constexpr unsigned dns_timeout_seconds = 10;

ControlFile& map_control_file() {
  char path[4096];
  std::snprintf(path, sizeof path, "%s/%d", std::getenv("WAYBILL_FAULT_DIRECTORY"), getpid());
  const int descriptor = open(path, O_RDWR | O_CREAT | O_TRUNC, 0600);
  if (descriptor < 0 || ftruncate(descriptor, sizeof(ControlFile)) != 0) std::abort();
  void* const address =
      mmap(nullptr, sizeof(ControlFile), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) std::abort();
  close(descriptor);
  auto& file = *static_cast<ControlFile*>(address);
  if (const char* const fault = std::getenv("WAYBILL_INITIAL_FAULT")) {
    file.fault = static_cast<Fault>(std::atoi(fault));
  }
  return file;
}

ControlFile& control = map_control_file();

bool has_path_part(int descriptor, const char* part) {
  char link[64];
  char path[4096] = {};
  std::snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 && std::strstr(path, part) != nullptr;
}

// Call before anything that waits until the disk has written.
void delay_write(int descriptor) {
  const Fault fault = control.fault;
  if (fault == Fault::slow_disk) {
    static std::mutex disk;
    const std::lock_guard lock(disk);
    ++control.hit_count;
    usleep(slow_write_us);
  } else if (fault == Fault::hung_disk ||
             (fault == Fault::hung_store_syncs && !has_path_part(descriptor, "/replication"))) {
    ++control.hit_count;
    while (control.fault == fault) usleep(1000);
  }
}

bool inject_read_error(int descriptor) {
  if (control.fault != Fault::read_errors || !has_path_part(descriptor, ".sst")) return false;
  ++control.hit_count;
  errno = EIO;
  return true;
}

}  // namespace

extern "C" {

int fsync(int descriptor) {
  delay_write(descriptor);
  return CALL_ORIGINAL(fsync, descriptor);
}

int fdatasync(int descriptor) {
  delay_write(descriptor);
  return CALL_ORIGINAL(fdatasync, descriptor);
}

int sync_file_range(int descriptor, off64_t offset, off64_t size, unsigned flags) {
  if ((flags & (SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WAIT_AFTER)) != 0)
    delay_write(descriptor);
  return CALL_ORIGINAL(sync_file_range, descriptor, offset, size, flags);
}

ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  if (control.fault != Fault::none && (fcntl(descriptor, F_GETFL) & (O_DIRECT | O_DSYNC)) != 0) {
    delay_write(descriptor);
  }
  return CALL_ORIGINAL(pwrite, descriptor, bytes, size, offset);
}

ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  return inject_read_error(descriptor) ? -1 : CALL_ORIGINAL(pread, descriptor, bytes, size, offset);
}

ssize_t preadv2(int descriptor, const iovec* vectors, int count, off_t offset, int flags) {
  if (inject_read_error(descriptor)) return -1;
  return CALL_ORIGINAL(preadv2, descriptor, vectors, count, offset, flags);
}

// Under working_dns and silent_dns, every address counts as a host name that needs a look-up.
int getaddrinfo(const char* host, const char* service, const addrinfo* hints, addrinfo** results) {
  const Fault fault = control.fault;
  if (fault >= Fault::working_dns && hints != nullptr && (hints->ai_flags & AI_NUMERICHOST) != 0) {
    return EAI_NONAME;
  }
  if (fault != Fault::silent_dns) return CALL_ORIGINAL(getaddrinfo, host, service, hints, results);
  ++control.hit_count;
  sleep(dns_timeout_seconds);
  return EAI_AGAIN;
}

// The source address is 127.128.0.0 plus the PID, which has at most 22 bits.
int connect(int descriptor, const sockaddr* address, socklen_t size) {
  if (address->sa_family == AF_INET) {
    const int is_enabled = 1;
    setsockopt(descriptor, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &is_enabled, sizeof is_enabled);
    sockaddr_in source = {};
    source.sin_family = AF_INET;
    source.sin_addr.s_addr = htonl(0x7f800000U + static_cast<std::uint32_t>(getpid()));
    if (bind(descriptor, reinterpret_cast<const sockaddr*>(&source), sizeof source) != 0) return -1;
  }
  return CALL_ORIGINAL(connect, descriptor, address, size);
}

}  // extern "C"
