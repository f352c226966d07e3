#include "storage/rocksdb/block_read_batch.h"

#include <algorithm>

namespace waybill::storage {
namespace {

thread_local BlockReadBatch* current_batch = nullptr;

}  // namespace

BlockReadBatch::BlockReadBatch() {
  CHECK(current_batch == nullptr, "the thread already has a batch of block reads");
  current_batch = this;
}

BlockReadBatch::~BlockReadBatch() { current_batch = nullptr; }

BlockReadBatch* BlockReadBatch::find_current() { return current_batch; }

void BlockReadBatch::add_block(std::shared_ptr<PosixFile> file, std::uint64_t offset,
                               std::size_t size) {
  const auto is_same = [&](const ExtentRead& read) {
    return read.file == file.get() && read.offset == offset;
  };
  if (has_read_blocks_ || reads_.size() == max_block_count) return;
  if (std::ranges::any_of(reads_, is_same)) return;
  reads_.push_back({file.get(), offset, size});
  files_.push_back(std::move(file));
}

void BlockReadBatch::read_blocks(bool is_direct) {
  has_read_blocks_ = true;
  thread_local AlignedMemory memory;
  read_posix_extents(reads_, is_direct, memory);
}

std::optional<std::string_view> BlockReadBatch::find_block(const PosixFile& file,
                                                           std::uint64_t offset,
                                                           std::size_t size) const {
  if (!has_read_blocks_) return std::nullopt;
  for (const ExtentRead& read : reads_) {
    if (read.file == &file && read.offset == offset && read.size == size && read.bytes.ok()) {
      return *read.bytes;
    }
  }
  return std::nullopt;
}

}  // namespace waybill::storage
