#pragma once

#include <rocksdb/io_status.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace waybill::storage {

// Copies of parts of one file, which serve reads in place of the disk. RocksDB 7.8 ignores a failed
// read, or aborts on wrong bytes, in some places, so those reads get bytes that were verified.
class FileExtents {
 public:
  // Copies `size` bytes at `offset`. Fails with Corruption if the file ends before them.
  rocksdb::IOStatus load_extent(int file_descriptor, const std::string& path, std::uint64_t offset,
                                std::size_t size);
  // Returns nullopt unless one extent holds all the bytes.
  std::optional<std::string_view> find_bytes(std::uint64_t offset, std::size_t size) const;

 private:
  struct Extent {
    std::uint64_t offset = 0;
    std::string bytes;
  };

  std::vector<Extent> extents_;
};

}  // namespace waybill::storage
