#include "storage/rocksdb/file_extents.h"

#include <unistd.h>

#include "storage/rocksdb/rocksdb_status.h"

namespace waybill::storage {

rocksdb::IOStatus FileExtents::load_extent(int file_descriptor, const std::string& path,
                                           std::uint64_t offset, std::size_t size) {
  if (find_bytes(offset, size)) return rocksdb::IOStatus::OK();
  std::string bytes(size, '\0');
  for (std::size_t total = 0; total < size;) {
    const ssize_t count = TEMP_FAILURE_RETRY(
        pread(file_descriptor, &bytes[total], size - total, off_t(offset + total)));
    if (count < 0) return make_read_status("read", path, errno);
    if (count == 0) return rocksdb::IOStatus::Corruption(path + " is damaged: it is truncated");
    total += count;
  }
  extents_.push_back({offset, std::move(bytes)});
  return rocksdb::IOStatus::OK();
}

std::optional<std::string_view> FileExtents::find_bytes(std::uint64_t offset,
                                                        std::size_t size) const {
  for (const Extent& extent : extents_) {
    if (offset >= extent.offset && offset + size <= extent.offset + extent.bytes.size()) {
      return std::string_view(extent.bytes).substr(offset - extent.offset, size);
    }
  }
  return std::nullopt;
}

}  // namespace waybill::storage
