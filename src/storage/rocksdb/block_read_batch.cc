#include "storage/rocksdb/block_read_batch.h"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <boost/align/align_up.hpp>
#include <boost/align/aligned_allocator.hpp>

#include "runtime/file_system.h"

namespace waybill::storage {
namespace {

using boost::alignment::align_up;

// Linux's native asynchronous I/O. Unlike io_uring, container runtimes allow it by default.
struct AsynchronousContext {
  AsynchronousContext() {
    if (syscall(SYS_io_setup, BlockReadBatch::max_block_count, &id) != 0) id = 0;
  }
  AsynchronousContext(const AsynchronousContext&) = delete;
  AsynchronousContext& operator=(const AsynchronousContext&) = delete;
  ~AsynchronousContext() {
    if (id != 0) syscall(SYS_io_destroy, id);
  }

  // Zero if the system has refused it.
  aio_context_t id = 0;
};

thread_local BlockReadBatch* current_batch = nullptr;

std::size_t get_buffer_bytes(std::uint64_t offset, std::size_t size) {
  return align_up(offset % direct_io_alignment + size, direct_io_alignment);
}

}  // namespace

int ReadableFile::get_direct_descriptor() const {
  std::call_once(direct_file_opened_, [&] {
    // The file may have been renamed or deleted.
    const std::string path = fmt::format("/proc/self/fd/{}", file_.get());
    direct_file_ = FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_DIRECT));
    struct statx status{};
    statx(file_.get(), "", AT_EMPTY_PATH, STATX_DIOALIGN, &status);
    const std::uint64_t alignment = status.stx_dio_offset_align;
    direct_alignment_ =
        alignment == 0 ? direct_io_alignment : std::min(alignment, direct_io_alignment);
  });
  return direct_file_.get();
}

BlockReadBatch::BlockReadBatch() {
  CHECK(current_batch == nullptr, "the thread already has a batch of block reads");
  current_batch = this;
}

BlockReadBatch::~BlockReadBatch() { current_batch = nullptr; }

BlockReadBatch* BlockReadBatch::find_current() { return current_batch; }

void BlockReadBatch::add_block(std::shared_ptr<const ReadableFile> file, std::uint64_t offset,
                               std::size_t size) {
  const auto is_same = [&](const Block& block) {
    return block.file == file && block.offset == offset;
  };
  if (has_read_blocks_ || blocks_.size() == max_block_count) return;
  if (std::ranges::none_of(blocks_, is_same)) blocks_.push_back({std::move(file), offset, size});
}

void BlockReadBatch::read_blocks(bool is_direct) {
  has_read_blocks_ = true;
  thread_local std::vector<char, boost::alignment::aligned_allocator<char, direct_io_alignment>>
      buffer;
  std::size_t total_bytes = 0;
  for (const Block& block : blocks_) total_bytes += get_buffer_bytes(block.offset, block.size);
  if (buffer.size() < total_bytes) buffer.resize(total_bytes);
  char* next_buffer = buffer.data();
  for (Block& block : blocks_) {
    block.buffer = next_buffer;
    next_buffer += get_buffer_bytes(block.offset, block.size);
  }
  if (is_direct) read_directly();
  for (Block& block : blocks_) {
    if (block.bytes != nullptr) continue;
    const ssize_t count =
        pread(block.file->get_descriptor(), block.buffer, block.size, off_t(block.offset));
    if (count == ssize_t(block.size)) block.bytes = block.buffer;
  }
}

void BlockReadBatch::read_directly() {
  thread_local const AsynchronousContext context;
  if (context.id == 0) return;
  std::array<iocb, max_block_count> requests;
  std::array<iocb*, max_block_count> request_pointers{};
  long request_count = 0;
  for (std::size_t index = 0; index < blocks_.size(); ++index) {
    const Block& block = blocks_[index];
    const int descriptor = block.file->get_direct_descriptor();
    if (descriptor < 0) continue;
    const std::uint64_t alignment = block.file->get_direct_alignment();
    const std::uint64_t padding_bytes = block.offset % alignment;
    requests[index] = {.aio_data = index,
                       .aio_lio_opcode = IOCB_CMD_PREAD,
                       .aio_fildes = std::uint32_t(descriptor),
                       .aio_buf = reinterpret_cast<std::uintptr_t>(block.buffer),
                       .aio_nbytes = align_up(padding_bytes + block.size, alignment),
                       .aio_offset = std::int64_t(block.offset - padding_bytes)};
    request_pointers[request_count++] = &requests[index];
  }
  if (request_count == 0) return;
  long pending_count = syscall(SYS_io_submit, context.id, request_count, request_pointers.data());
  while (pending_count > 0) {
    std::array<io_event, max_block_count> events{};
    const long event_count =
        syscall(SYS_io_getevents, context.id, pending_count, pending_count, events.data(), nullptr);
    // The kernel writes to the buffer until each read has ended.
    CHECK(event_count >= 0 || errno == EINTR, "{}",
          make_system_error("io_getevents", "table files").message);
    for (long index = 0; index < event_count; ++index, --pending_count) {
      Block& block = blocks_[events[index].data];
      const std::uint64_t padding_bytes = block.offset % block.file->get_direct_alignment();
      if (events[index].res >= std::int64_t(padding_bytes + block.size)) {
        block.bytes = block.buffer + padding_bytes;
      }
    }
  }
}

std::optional<std::string_view> BlockReadBatch::find_block(const ReadableFile& file,
                                                           std::uint64_t offset,
                                                           std::size_t size) const {
  for (const Block& block : blocks_) {
    if (block.file.get() == &file && block.offset == offset && block.size == size &&
        block.bytes != nullptr) {
      return std::string_view(block.bytes, size);
    }
  }
  return std::nullopt;
}

}  // namespace waybill::storage
