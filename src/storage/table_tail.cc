#include "storage/table_tail.h"

#include <rocksdb/table.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <string_view>

#include "base/bytes.h"

namespace waybill::storage {
namespace {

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
  TailReader(int file_descriptor, const std::string& path)
      : file_descriptor_(file_descriptor), path_(path) {}

  Status verify() {
    struct stat attributes{};
    if (fstat(file_descriptor_, &attributes) != 0) return describe_damage(std::strerror(errno));
    if (std::uint64_t(attributes.st_size) < footer_bytes) return describe_damage("it is truncated");
    footer_offset_ = attributes.st_size - footer_bytes;
    ASSIGN_OR_RETURN(const std::string footer, read_bytes(footer_offset_, footer_bytes));
    if (footer[0] != rocksdb::kXXH3 || !footer.ends_with(footer_suffix)) {
      return describe_damage("its footer is invalid");
    }
    std::string_view handles(footer.data() + 1, footer_bytes - 1 - footer_suffix.size());
    ASSIGN_OR_RETURN(const std::string metaindex, read_block(handles));
    RETURN_IF_ERROR(read_block(handles));
    if (handles.find_first_not_of('\0') != std::string_view::npos) {
      return describe_damage("its footer has nonzero padding");
    }
    const std::size_t key_offset = metaindex.find(properties_key);
    if (key_offset == std::string::npos) return describe_damage("it has no properties");
    handles = std::string_view(metaindex).substr(key_offset + properties_key.size());
    RETURN_IF_ERROR(read_block(handles));
    return {};
  }

 private:
  // Removes a handle from `handles`, and returns its verified block.
  Result<std::string> read_block(std::string_view& handles) const {
    const BlockHandle handle{take_varint(handles), take_varint(handles)};
    if (handle.offset > footer_offset_ || handle.size > footer_offset_ - handle.offset) {
      return describe_damage("a block lies outside the file");
    }
    ASSIGN_OR_RETURN(std::string block, read_bytes(handle.offset, handle.size + trailer_bytes));
    const auto checksum = std::uint32_t(compute_checksum({block.data(), handle.size})) ^
                          (static_cast<std::uint8_t>(block[handle.size]) * compression_byte_factor);
    if (checksum != load_little_endian<std::uint32_t>(&block[handle.size + 1])) {
      return describe_damage(fmt::format("block checksum mismatch at offset {}", handle.offset));
    }
    block.resize(handle.size);
    return block;
  }

  Result<std::string> read_bytes(std::uint64_t offset, std::size_t size) const {
    std::string bytes(size, '\0');
    const ssize_t count = pread(file_descriptor_, bytes.data(), size, off_t(offset));
    if (count == ssize_t(size)) return bytes;
    return describe_damage(count < 0 ? std::strerror(errno) : "it is truncated");
  }

  Error describe_damage(std::string_view reason) const {
    return make_error(ErrorCode::corruption, "{} is damaged: {}", path_, reason);
  }

  int file_descriptor_;
  const std::string& path_;
  std::uint64_t footer_offset_ = 0;
};

}  // namespace

Status verify_table_tail(int file_descriptor, const std::string& path) {
  return TailReader(file_descriptor, path).verify();
}

}  // namespace waybill::storage
