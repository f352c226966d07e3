#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string_view>
#include <vector>

#include "runtime/real/posix.h"

namespace waybill::storage {

// A file that is open for reading, with and without the page cache. Thread-safe.
class ReadableFile {
 public:
  explicit ReadableFile(FileDescriptor file) : file_(std::move(file)) {}

  int get_descriptor() const { return file_.get(); }
  // Opens it at the first call. Returns -1 if the file system has no direct I/O.
  int get_direct_descriptor() const;
  // Of the offsets and sizes of direct reads. Requires a direct descriptor.
  std::uint64_t get_direct_alignment() const { return direct_alignment_; }

 private:
  FileDescriptor file_;
  mutable std::once_flag direct_file_opened_;
  mutable FileDescriptor direct_file_;
  mutable std::uint64_t direct_alignment_ = 0;
};

// The disk reads of several RocksDB look-ups, made side by side. RocksDB has no asynchronous
// look-up, so each runs twice: first its file's Read adds the block here and fails, and after
// read_blocks it finds the block here. See journal/miss_path.md.
//
// While it lives, it is the calling thread's current batch.
class BlockReadBatch {
 public:
  static constexpr std::size_t max_block_count = 32;

  BlockReadBatch();
  BlockReadBatch(const BlockReadBatch&) = delete;
  BlockReadBatch& operator=(const BlockReadBatch&) = delete;
  ~BlockReadBatch();

  // Returns null if the calling thread has no batch.
  static BlockReadBatch* find_current();

  // Does nothing for a block that the batch has, beyond max_block_count, or after read_blocks.
  void add_block(std::shared_ptr<const ReadableFile> file, std::uint64_t offset, std::size_t size);
  // Waits for all blocks. With `is_direct`, one system call submits them and they bypass the page
  // cache, where the system allows that. A block whose read fails is just not found afterwards.
  void read_blocks(bool is_direct);
  std::optional<std::string_view> find_block(const ReadableFile& file, std::uint64_t offset,
                                             std::size_t size) const;

 private:
  struct Block {
    std::shared_ptr<const ReadableFile> file;
    std::uint64_t offset = 0;
    std::size_t size = 0;
    // Whole pages of the thread's buffer that can hold the block at any alignment.
    char* buffer = nullptr;
    // Null until the block has been read.
    const char* bytes = nullptr;
  };

  void read_directly();

  std::vector<Block> blocks_;
  bool has_read_blocks_ = false;
};

}  // namespace waybill::storage
