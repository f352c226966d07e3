#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "runtime/real/posix_file.h"

namespace waybill::storage {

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
  void add_block(std::shared_ptr<PosixFile> file, std::uint64_t offset, std::size_t size);
  // Waits for all blocks. With `is_direct`, one system call submits them and they bypass the page
  // cache, where the system allows that. A block whose read fails is just not found afterwards.
  void read_blocks(bool is_direct);
  std::optional<std::string_view> find_block(const PosixFile& file, std::uint64_t offset,
                                             std::size_t size) const;

 private:
  std::vector<ExtentRead> reads_;
  // Keeps the files of reads_ open.
  std::vector<std::shared_ptr<PosixFile>> files_;
  bool has_read_blocks_ = false;
};

}  // namespace waybill::storage
