#include "backup/archive/frame_file.h"

#include <utility>

#include "backup/compression.h"
#include "base/bytes.h"

namespace waybill::backup {
namespace {

constexpr std::uint32_t format_version = 1;
constexpr std::size_t header_bytes = 16;
constexpr std::size_t search_bytes = mebibyte;
// The first bytes of every frame's body.
constexpr std::string_view zstd_magic = "\x28\xb5\x2f\xfd";

struct FrameReader {
  // Requires offset + size <= file_bytes.
  Result<std::string> read_exactly(std::uint64_t offset, std::size_t size) const {
    ASSIGN_OR_RETURN(std::string bytes, file.read_at(offset, size));
    if (bytes.size() == size) return bytes;
    return make_error(ErrorCode::io_error, "{} returned {} of {} bytes at offset {}", path,
                      bytes.size(), size, offset);
  }

  // Returns nullopt unless an intact frame starts at `offset`, and otherwise advances `offset`.
  Result<std::optional<StoredFrame>> read_frame(std::uint64_t& offset) const {
    const std::uint64_t body_offset = offset + header_bytes;
    if (body_offset > file_bytes) return std::nullopt;
    ASSIGN_OR_RETURN(const std::string header, read_exactly(offset, header_bytes));
    const auto version = load_little_endian<std::uint32_t>(header.data());
    const auto body_bytes = load_little_endian<std::uint32_t>(header.data() + 4);
    if (body_offset + body_bytes > file_bytes || version == 0) return std::nullopt;
    ASSIGN_OR_RETURN(std::string body, read_exactly(body_offset, body_bytes));
    if (compute_checksum(body, version) != load_little_endian<std::uint64_t>(header.data() + 8)) {
      return std::nullopt;
    }
    if (version != format_version) {
      return make_error(ErrorCode::unsupported_format,
                        "{} has format version {}, but this release reads {}", path, version,
                        format_version);
    }
    return StoredFrame{path, std::exchange(offset, body_offset + body_bytes), std::move(body)};
  }

  // As read_frame, for the first intact frame at or after `offset`.
  Result<std::optional<StoredFrame>> find_frame(std::uint64_t& offset) const {
    for (std::uint64_t start = offset + header_bytes; start < file_bytes; start += search_bytes) {
      ASSIGN_OR_RETURN(
          const std::string bytes,
          read_exactly(start, std::min(search_bytes + zstd_magic.size() - 1, file_bytes - start)));
      for (std::size_t index = bytes.find(zstd_magic); index != std::string::npos;
           index = bytes.find(zstd_magic, index + 1)) {
        offset = start + index - header_bytes;
        ASSIGN_OR_RETURN(std::optional<StoredFrame> frame, read_frame(offset));
        if (frame) return frame;
      }
    }
    return std::nullopt;
  }

  File& file;
  const std::string& path;
  std::uint64_t file_bytes;
};

}  // namespace

std::string encode_frame(const ArchiveFrame& frame) {
  std::string bytes = std::string(header_bytes, '\0') + compress_frame(frame.SerializeAsString());
  store_little_endian(bytes.data(), format_version);
  store_little_endian(bytes.data() + 4, static_cast<std::uint32_t>(bytes.size() - header_bytes));
  store_little_endian(
      bytes.data() + 8,
      compute_checksum(std::string_view(bytes).substr(header_bytes), format_version));
  return bytes;
}

Result<ArchiveFrame> StoredFrame::decode() const {
  const std::optional<std::string> bytes = decompress_frame(body, INT32_MAX);
  ArchiveFrame frame;
  if (bytes && frame.ParseFromString(*bytes)) return frame;
  return make_error(ErrorCode::io_error, "{} has a malformed frame at offset {}", path, offset);
}

Status visit_frames(FileSystem& file_system, const std::string& path,
                    absl::FunctionRef<bool(ArchiveFrame& frame)> visitor) {
  return visit_stored_frames(file_system, path, [&](const StoredFrame& stored) -> Result<bool> {
    ASSIGN_OR_RETURN(ArchiveFrame frame, stored.decode());
    return visitor(frame);
  });
}

Status visit_stored_frames(FileSystem& file_system, const std::string& path,
                           absl::FunctionRef<Result<bool>(StoredFrame frame)> visitor) {
  const Result<std::unique_ptr<File>> file = file_system.open_file(path, OpenMode::read_only);
  if (!file.ok()) return file.error().code == ErrorCode::not_found ? Status() : file.error();
  ASSIGN_OR_RETURN(const std::uint64_t file_bytes, (*file)->get_size());
  const FrameReader reader{**file, path, file_bytes};
  Status damage;
  for (std::uint64_t offset = 0; offset < file_bytes;) {
    const std::uint64_t expected_offset = offset;
    ASSIGN_OR_RETURN(std::optional<StoredFrame> frame, reader.read_frame(offset));
    if (!frame) {
      ASSIGN_OR_RETURN(frame, reader.find_frame(offset));
    }
    if (!frame) break;
    if (frame->offset != expected_offset) {
      damage = make_error(ErrorCode::corruption, "{} is damaged from offset {} to {}", path,
                          expected_offset, frame->offset);
    }
    ASSIGN_OR_RETURN(const bool is_continued, visitor(*std::move(frame)));
    if (!is_continued) break;
  }
  return damage;
}

}  // namespace waybill::backup
