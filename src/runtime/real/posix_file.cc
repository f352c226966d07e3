#include "runtime/real/posix_file.h"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>

#include "base/bytes.h"

namespace waybill {
namespace {

constexpr std::array process_error_numbers = {EACCES, EAGAIN, EDQUOT,  EFBIG,  EINTR,
                                              EMFILE, ENFILE, ENOBUFS, ENOLCK, ENOMEM,
                                              ENOSPC, EPERM,  EROFS};
constexpr std::size_t max_parallel_read_count = 32;

// Linux's native asynchronous I/O. Unlike io_uring, container runtimes allow it by default.
struct AsynchronousContext {
  AsynchronousContext() {
    if (syscall(SYS_io_setup, max_parallel_read_count, &id) != 0) id = 0;
  }
  AsynchronousContext(const AsynchronousContext&) = delete;
  AsynchronousContext& operator=(const AsynchronousContext&) = delete;
  ~AsynchronousContext() {
    if (id != 0) syscall(SYS_io_destroy, id);
  }

  // Zero if the system has refused it.
  aio_context_t id = 0;
};

struct PendingRead {
  PosixFile& get_file() const { return static_cast<PosixFile&>(*read->file); }
  void finish(const char* bytes) {
    read->bytes = std::string_view(bytes, read->size);
    is_finished = true;
  }

  // These three are of a direct read, and require the file's direct descriptor.
  std::uint64_t get_aligned_offset() const {
    return read->offset - read->offset % get_file().get_direct_alignment();
  }
  std::uint64_t get_aligned_size() const {
    const std::uint64_t alignment = get_file().get_direct_alignment();
    return (read->offset + read->size - get_aligned_offset() + alignment - 1) / alignment *
           alignment;
  }
  void finish_if_complete(std::int64_t read_bytes) {
    const std::uint64_t padding_bytes = read->offset - get_aligned_offset();
    if (read_bytes >= std::int64_t(padding_bytes + read->size)) finish(buffer + padding_bytes);
  }

  ExtentRead* read = nullptr;
  // Whole pages that can hold the extent at any alignment.
  char* buffer = nullptr;
  bool is_finished = false;
};

std::size_t get_buffer_bytes(const ExtentRead& read) {
  return align_to_direct_io(read.offset % direct_io_alignment + read.size);
}

// These two leave a read unfinished if it fails, or if the system does not allow it.
void read_one_directly(PendingRead& pending) {
  const int descriptor = pending.get_file().get_direct_descriptor();
  if (descriptor < 0) return;
  pending.finish_if_complete(::pread(descriptor, pending.buffer, pending.get_aligned_size(),
                                     off_t(pending.get_aligned_offset())));
}

void read_directly(std::span<PendingRead> reads) {
  if (reads.size() == 1) return read_one_directly(reads.front());
  thread_local const AsynchronousContext context;
  if (context.id == 0) return;
  std::array<iocb, max_parallel_read_count> requests;
  std::array<iocb*, max_parallel_read_count> request_pointers{};
  long request_count = 0;
  for (std::size_t index = 0; index < reads.size(); ++index) {
    const PendingRead& pending = reads[index];
    const int descriptor = pending.get_file().get_direct_descriptor();
    if (descriptor < 0) continue;
    requests[index] = {.aio_data = index,
                       .aio_lio_opcode = IOCB_CMD_PREAD,
                       .aio_fildes = std::uint32_t(descriptor),
                       .aio_buf = reinterpret_cast<std::uintptr_t>(pending.buffer),
                       .aio_nbytes = pending.get_aligned_size(),
                       .aio_offset = std::int64_t(pending.get_aligned_offset())};
    request_pointers[request_count++] = &requests[index];
  }
  if (request_count == 0) return;
  long pending_count = syscall(SYS_io_submit, context.id, request_count, request_pointers.data());
  while (pending_count > 0) {
    std::array<io_event, max_parallel_read_count> events{};
    const long event_count =
        syscall(SYS_io_getevents, context.id, pending_count, pending_count, events.data(), nullptr);
    // The kernel writes to the buffer until each read has ended.
    CHECK(event_count >= 0 || errno == EINTR, "{}",
          make_system_error("io_getevents", "direct reads").message);
    for (long index = 0; index < event_count; ++index, --pending_count) {
      reads[events[index].data].finish_if_complete(events[index].res);
    }
  }
}

// A read that misses the page cache starts the disk read, so these overlap.
void read_cached_extents(std::span<PendingRead> reads) {
  for (PendingRead& pending : reads) {
    const ExtentRead& read = *pending.read;
    if (read.file->read_from_cache(read.offset, {pending.buffer, read.size})) {
      pending.finish(pending.buffer);
    }
  }
}

// Returns the number of bytes read, which is less than target.size() only at the end of the file,
// or -1.
ssize_t read_fully(int descriptor, std::uint64_t offset, std::span<char> target) {
  std::size_t total = 0;
  while (total < target.size()) {
    const ssize_t count = TEMP_FAILURE_RETRY(
        ::pread(descriptor, &target[total], target.size() - total, off_t(offset + total)));
    if (count < 0) return count;
    if (count == 0) break;
    total += count;
  }
  return ssize_t(total);
}

void read_blocking(PendingRead& pending) {
  ExtentRead& read = *pending.read;
  const PosixFile& file = pending.get_file();
  const ssize_t count = read_fully(file.get_descriptor(), read.offset, {pending.buffer, read.size});
  if (count < 0) {
    read.bytes = make_read_error("read", file.get_path());
  } else if (std::size_t(count) < read.size) {
    read.bytes = make_error(ErrorCode::corruption, "{} is damaged: it ends before offset {}",
                            file.get_path(), read.offset + read.size);
  } else {
    pending.finish(pending.buffer);
  }
}

}  // namespace

bool is_damage_error_number(int error_number) {
  return error_number != 0 && std::ranges::count(process_error_numbers, error_number) == 0;
}

Error make_read_error(std::string_view operation, std::string_view target, int error_number) {
  Error error = make_system_error(operation, target, error_number);
  if (is_damage_error_number(error_number)) error.code = ErrorCode::corruption;
  return error;
}

Error make_sync_error(std::string_view operation, std::string_view target) {
  Error error = make_system_error(operation, target);
  if (error.code == ErrorCode::out_of_disk_space) error.code = ErrorCode::io_error;
  return error;
}

void read_posix_extents(std::span<ExtentRead> reads, bool is_direct, AlignedMemory& memory) {
  std::size_t total_bytes = 0;
  for (const ExtentRead& read : reads) total_bytes += get_buffer_bytes(read);
  char* next_buffer = memory.reserve_bytes(total_bytes);
  while (!reads.empty()) {
    std::array<PendingRead, max_parallel_read_count> storage;
    const std::span batch = std::span(storage).first(std::min(reads.size(), storage.size()));
    for (std::size_t index = 0; index < batch.size(); ++index) {
      batch[index] = {&reads[index], next_buffer};
      next_buffer += get_buffer_bytes(reads[index]);
    }
    if (is_direct) {
      read_directly(batch);
    } else if (batch.size() > 1) {
      read_cached_extents(batch);
    }
    for (PendingRead& pending : batch) {
      if (!pending.is_finished) read_blocking(pending);
    }
    reads = reads.subspan(batch.size());
  }
}

int PosixFile::get_direct_descriptor() {
  std::call_once(direct_descriptor_opened_, [&] {
    // The file may have been renamed or deleted.
    const std::string path = fmt::format("/proc/self/fd/{}", descriptor_.get());
    direct_descriptor_ = FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_DIRECT));
    struct statx status{};
    statx(descriptor_.get(), "", AT_EMPTY_PATH, STATX_DIOALIGN, &status);
    const std::uint64_t alignment = status.stx_dio_offset_align;
    direct_alignment_ =
        alignment == 0 ? direct_io_alignment : std::min(alignment, direct_io_alignment);
  });
  return direct_descriptor_.get();
}

bool PosixFile::read_from_cache(std::uint64_t offset, std::span<char> target) {
  const iovec buffer{target.data(), target.size()};
  return ::preadv2(descriptor_.get(), &buffer, 1, off_t(offset), RWF_NOWAIT) ==
         ssize_t(target.size());
}

void PosixFile::start_read(std::uint64_t offset, std::size_t size) {
  ::posix_fadvise(descriptor_.get(), off_t(offset), off_t(size), POSIX_FADV_WILLNEED);
}

Status PosixFile::start_sync() {
  constexpr unsigned flags = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE;
  if (::sync_file_range(descriptor_.get(), 0, 0, flags) == 0 || errno == ENOSYS) return {};
  return make_sync_error("sync", path_);
}

Result<std::string> PosixFile::read_at(std::uint64_t offset, std::size_t size) {
  // A caller that reads large pieces sets the pace itself. The kernel's readahead would queue up
  // to 8 MiB on the device at once, ahead of requests.
  if (size >= 128 * kibibyte) ::posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_RANDOM);
  std::string bytes(size, '\0');
  const ssize_t count = read_fully(descriptor_.get(), offset, bytes);
  if (count < 0) return make_system_error("read", path_);
  bytes.resize(count);
  return bytes;
}

Status PosixFile::write_at(std::uint64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(
        ::pwrite(descriptor_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)));
    if (count < 0) return make_system_error("write", path_);
    bytes.remove_prefix(count);
    offset += count;
  }
  return {};
}

Status PosixFile::sync() {
  if (::fdatasync(descriptor_.get()) != 0) return make_sync_error("sync", path_);
  return {};
}

Status PosixFile::truncate(std::uint64_t size) {
  if (::ftruncate(descriptor_.get(), static_cast<off_t>(size)) == 0) return {};
  return make_system_error("truncate", path_);
}

Result<std::uint64_t> PosixFile::get_size() {
  struct stat attributes{};
  if (::fstat(descriptor_.get(), &attributes) != 0) return make_system_error("stat", path_);
  return static_cast<std::uint64_t>(attributes.st_size);
}

}  // namespace waybill
