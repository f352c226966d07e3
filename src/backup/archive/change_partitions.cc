#include "backup/archive/change_partitions.h"

#include "base/bytes.h"
#include "document/key_encoding.h"

namespace waybill::backup {
namespace {

constexpr std::size_t max_buffered_bytes = 256 * mebibyte;
constexpr std::size_t header_bytes = 12;

}  // namespace

ChangePartitions::ChangePartitions(FileSystem& file_system, std::string directory,
                                   std::span<const std::uint64_t> file_bytes)
    : file_system_(file_system), directory_(std::move(directory)), partitions_(file_bytes.size()) {
  for (std::size_t index = 0; index < file_bytes.size(); ++index)
    partitions_[index].file_bytes = partitions_[index].synced_bytes = file_bytes[index];
}

std::string ChangePartitions::get_path(std::size_t index) const {
  return fmt::format("{}/partition{}.tmp", directory_, index);
}

Status ChangePartitions::add_change(const messages::Change& change) {
  const auto hash = static_cast<std::uint64_t>(document::hash_value(get_changed_id(change)));
  const std::size_t index = hash % partitions_.size();
  Partition& partition = partitions_[index];
  const std::scoped_lock lock(partition.mutex);
  if (partition.buffer.empty()) partition.buffer.resize(header_bytes);
  append_little_endian(partition.buffer, static_cast<std::uint32_t>(change.ByteSizeLong()));
  change.AppendToString(&partition.buffer);
  if (partition.buffer.size() < std::max(max_buffered_bytes / partitions_.size(), min_block_bytes))
    return {};
  return write_block(index);
}

Status ChangePartitions::write_block(std::size_t index) {
  Partition& partition = partitions_[index];
  std::string& buffer = partition.buffer;
  const std::string_view block = std::string_view(buffer).substr(header_bytes);
  store_little_endian(buffer.data(), compute_checksum(block, partition.file_bytes));
  store_little_endian(&buffer[8], static_cast<std::uint32_t>(block.size()));
  ASSIGN_OR_RETURN(const auto file, file_system_.open_file(get_path(index), OpenMode::read_write));
  RETURN_IF_ERROR(file->write_at(partition.file_bytes, buffer));
  partition.file_bytes += buffer.size();
  buffer.clear();
  return {};
}

Result<std::uint64_t> ChangePartitions::sync_partition(std::size_t index) {
  Partition& partition = partitions_[index];
  const std::scoped_lock lock(partition.mutex);
  if (!partition.buffer.empty()) RETURN_IF_ERROR(write_block(index));
  if (partition.synced_bytes == partition.file_bytes) return partition.file_bytes;
  ASSIGN_OR_RETURN(const auto file, file_system_.open_file(get_path(index), OpenMode::read_write));
  RETURN_IF_ERROR(file->sync());
  partition.synced_bytes = partition.file_bytes;
  return partition.file_bytes;
}

Result<std::string> ChangePartitions::read_block(std::size_t index, std::uint64_t offset) const {
  ASSIGN_OR_RETURN(const auto file, file_system_.open_file(get_path(index), OpenMode::read_only));
  ASSIGN_OR_RETURN(const std::string header, file->read_at(offset, header_bytes));
  if (header.size() == header_bytes) {
    const std::uint64_t size = load_little_endian<std::uint32_t>(&header[8]);
    ASSIGN_OR_RETURN(std::string block,
                     file->read_at(offset + header_bytes,
                                   std::min(size, partitions_[index].file_bytes - offset)));
    if (block.size() == size &&
        compute_checksum(block, offset) == load_little_endian<std::uint64_t>(header.data())) {
      return block;
    }
  }
  return make_error(ErrorCode::corruption,
                    "{} is damaged at offset {}: checksum mismatch. Empty the output directory, "
                    "and start again",
                    get_path(index), offset);
}

Result<messages::Change> ChangePartitions::read_change(std::size_t index, std::uint64_t offset,
                                                       std::size_t size,
                                                       std::uint64_t checksum) const {
  ASSIGN_OR_RETURN(const auto file, file_system_.open_file(get_path(index), OpenMode::read_only));
  ASSIGN_OR_RETURN(const std::string bytes, file->read_at(offset, size));
  messages::Change change;
  if (compute_checksum(bytes) == checksum && change.ParseFromString(bytes)) return change;
  return make_error(ErrorCode::corruption, "{} is damaged at offset {}", get_path(index), offset);
}

Status ChangePartitions::visit_partition(
    std::size_t index, std::uint64_t max_patch_bytes,
    absl::FunctionRef<void(messages::Change, ChangeLoader)> visitor) {
  Partition& partition = partitions_[index];
  const std::scoped_lock lock(partition.mutex);
  std::uint64_t patch_bytes = 0;
  // `end_offset` is absent for the buffer, which is not in the file.
  const auto visit_block = [&](std::string_view block,
                               std::optional<std::uint64_t> end_offset) -> Status {
    while (!block.empty()) {
      const std::size_t size = load_little_endian<std::uint32_t>(block.data());
      messages::Change change;
      if (4 + size > block.size() ||
          !change.ParseFromArray(block.data() + 4, static_cast<int>(size))) {
        return make_error(ErrorCode::corruption, "{} is damaged", get_path(index));
      }
      patch_bytes += change.patch().size();
      ChangeLoader load;
      if (end_offset && !change.patch().empty() && patch_bytes > max_patch_bytes) {
        load = std::bind_front(&ChangePartitions::read_change, this, index,
                               *end_offset - block.size() + 4, size,
                               compute_checksum(block.substr(4, size)));
      }
      visitor(std::move(change), std::move(load));
      block.remove_prefix(4 + size);
    }
    return {};
  };
  for (std::uint64_t offset = 0; offset < partition.file_bytes;) {
    ASSIGN_OR_RETURN(const std::string block, read_block(index, offset));
    offset += header_bytes + block.size();
    RETURN_IF_ERROR(visit_block(block, offset));
  }
  if (partition.buffer.empty()) return {};
  return visit_block(std::string_view(partition.buffer).substr(header_bytes), std::nullopt);
}

Status ChangePartitions::remove_partition(std::size_t index) {
  Partition& partition = partitions_[index];
  const std::scoped_lock lock(partition.mutex);
  if (std::exchange(partition.is_removed, true)) return {};
  std::string().swap(partition.buffer);
  return file_system_.remove_path(get_path(index));
}

}  // namespace waybill::backup
