#include "storage/rocksdb/table_tail.h"

#include <fmt/core.h>
#include <rocksdb/table.h>

#include <string_view>

#include "base/bytes.h"

namespace waybill::storage {
namespace {

using rocksdb::IOStatus;

// RocksDB's format version 5. The footer is: checksum_type:1, the handles of the metaindex and the
// index, zero padding, format_version:4, magic:8. Each block is followed by compression:1
// checksum:4.
constexpr std::size_t footer_bytes = 53;
constexpr std::string_view footer_suffix("\x05\0\0\0\xf7\xcf\xf4\x85\xb7\x41\xe2\x88", 12);
constexpr std::size_t trailer_bytes = 5;
constexpr std::uint32_t compression_byte_factor = 0x6b9083d9;
// In the metaindex, no key shares a prefix, and a handle follows its key.
constexpr std::string_view properties_key = "rocksdb.properties";

struct BlockHandle {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

std::uint64_t take_varint(std::string_view& bytes) {
  std::uint64_t value = 0;
  for (int shift = 0; shift < 64 && !bytes.empty(); shift += 7) {
    const auto byte = static_cast<std::uint8_t>(bytes.front());
    bytes.remove_prefix(1);
    value |= std::uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) break;
  }
  return value;
}

class TailReader {
 public:
  TailReader(int file_descriptor, const std::string& path, FileExtents& extents)
      : file_descriptor_(file_descriptor), path_(path), extents_(extents) {}

  IOStatus verify(std::uint64_t file_bytes) {
    if (file_bytes < footer_bytes) return describe_damage("it is truncated");
    footer_offset_ = file_bytes - footer_bytes;
    const std::string footer = read_bytes(footer_offset_, footer_bytes, extents_);
    if (!footer.ends_with(footer_suffix) || footer[0] != rocksdb::kXXH3) {
      return describe_damage("its footer is invalid");
    }
    std::string_view handles(footer.data() + 1, footer_bytes - 1 - footer_suffix.size());
    const std::string metaindex = read_block(handles, extents_);
    // RocksDB verifies the index itself, so it need not stay in memory.
    FileExtents index_extents = extents_;
    read_block(handles, index_extents);
    if (handles.find_first_not_of('\0') != std::string_view::npos) {
      return describe_damage("its footer has nonzero padding");
    }
    const std::size_t key_offset = metaindex.find(properties_key);
    if (key_offset == std::string::npos) return describe_damage("it has no properties");
    handles = std::string_view(metaindex).substr(key_offset + properties_key.size());
    read_block(handles, extents_);
    return status_;
  }

 private:
  // Removes a handle from `handles`, and returns its verified block, or nothing after a failure.
  std::string read_block(std::string_view& handles, FileExtents& extents) {
    const BlockHandle handle{take_varint(handles), take_varint(handles)};
    if (handle.offset > footer_offset_ || handle.size > footer_offset_ - handle.offset) {
      describe_damage("a block lies outside the file");
    }
    std::string block = read_bytes(handle.offset, handle.size + trailer_bytes, extents);
    if (!status_.ok()) return {};
    const auto checksum = std::uint32_t(compute_checksum({block.data(), handle.size})) ^
                          (static_cast<std::uint8_t>(block[handle.size]) * compression_byte_factor);
    if (checksum != load_little_endian<std::uint32_t>(&block[handle.size + 1])) {
      describe_damage(fmt::format("block checksum mismatch at offset {}", handle.offset));
      return {};
    }
    block.resize(handle.size);
    return block;
  }

  // Returns nothing after a failure.
  std::string read_bytes(std::uint64_t offset, std::size_t size, FileExtents& extents) {
    if (status_.ok()) status_ = extents.load_extent(file_descriptor_, path_, offset, size);
    return std::string(status_.ok() ? extents.find_bytes(offset, size).value_or("") : "");
  }

  // Returns the first failure.
  IOStatus describe_damage(std::string_view reason) {
    if (status_.ok())
      status_ = IOStatus::Corruption(fmt::format("{} is damaged: {}", path_, reason));
    return status_;
  }

  int file_descriptor_;
  const std::string& path_;
  FileExtents& extents_;
  std::uint64_t footer_offset_ = 0;
  IOStatus status_;
};

}  // namespace

IOStatus verify_table_tail(int file_descriptor, const std::string& path, std::uint64_t file_bytes,
                           FileExtents& extents) {
  return TailReader(file_descriptor, path, extents).verify(file_bytes);
}

}  // namespace waybill::storage
