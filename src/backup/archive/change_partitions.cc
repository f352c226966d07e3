#include "backup/archive/change_partitions.h"

#include "backup/archive/document_replay.h"
#include "base/bytes.h"
#include "document/key_encoding.h"

namespace waybill::backup {
namespace {

constexpr std::size_t max_buffered_bytes = 256 * mebibyte;

}  // namespace

std::string ChangePartitions::get_path(std::size_t index) const {
  return fmt::format("{}/partition{}.tmp", directory_, index);
}

Status ChangePartitions::add_change(const messages::Change& change) {
  const auto hash = static_cast<std::uint64_t>(document::hash_value(get_changed_id(change)));
  const std::size_t index = hash % partitions_.size();
  Partition& partition = partitions_[index];
  const std::scoped_lock lock(partition.mutex);
  append_little_endian(partition.buffer, static_cast<std::uint32_t>(change.ByteSizeLong()));
  change.AppendToString(&partition.buffer);
  if (partition.buffer.size() < std::max(max_buffered_bytes / partitions_.size(), min_block_bytes))
    return {};
  ASSIGN_OR_RETURN(const auto file, file_system_.open_file(get_path(index), OpenMode::read_write));
  RETURN_IF_ERROR(file->write_at(partition.file_bytes, partition.buffer));
  partition.blocks.push_back({partition.buffer.size(), compute_checksum(partition.buffer)});
  partition.file_bytes += partition.buffer.size();
  partition.buffer.clear();
  return {};
}

Status ChangePartitions::drain_partition(std::size_t index,
                                         absl::FunctionRef<void(messages::Change)> visitor) {
  Partition& partition = partitions_[index];
  const auto visit_block = [&](std::string_view block) -> Status {
    while (!block.empty()) {
      const std::size_t size = load_little_endian<std::uint32_t>(block.data());
      messages::Change change;
      if (4 + size > block.size() ||
          !change.ParseFromArray(block.data() + 4, static_cast<int>(size))) {
        return make_error(ErrorCode::corruption, "{} is damaged", get_path(index));
      }
      visitor(std::move(change));
      block.remove_prefix(4 + size);
    }
    return {};
  };
  std::uint64_t offset = 0;
  for (const auto& [block_size, checksum] : partition.blocks) {
    ASSIGN_OR_RETURN(const auto file, file_system_.open_file(get_path(index), OpenMode::read_only));
    ASSIGN_OR_RETURN(const std::string block, file->read_at(offset, block_size));
    if (block.size() != block_size || compute_checksum(block) != checksum) {
      return make_error(ErrorCode::corruption, "{} is damaged at offset {}: checksum mismatch",
                        get_path(index), offset);
    }
    RETURN_IF_ERROR(visit_block(block));
    offset += block_size;
  }
  RETURN_IF_ERROR(visit_block(std::exchange(partition.buffer, {})));
  return file_system_.remove_path(get_path(index));
}

}  // namespace waybill::backup
