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
  std::string& buffer = partitions_[hash % partitions_.size()].buffer;
  const std::size_t size = change.ByteSizeLong();
  append_little_endian(buffer, static_cast<std::uint32_t>(size));
  change.AppendToString(&buffer);
  buffered_bytes_ += size;
  return buffered_bytes_ < max_buffered_bytes ? Status() : flush_buffers();
}

Status ChangePartitions::flush_buffers() {
  for (std::size_t index = 0; index < partitions_.size(); ++index) {
    Partition& partition = partitions_[index];
    const std::string block = std::exchange(partition.buffer, {});
    if (block.empty()) continue;
    ASSIGN_OR_RETURN(const auto file,
                     file_system_.open_file(get_path(index), OpenMode::read_write));
    RETURN_IF_ERROR(file->write_at(partition.file_bytes, block));
    partition.blocks.push_back({block.size(), compute_checksum(block)});
    partition.file_bytes += block.size();
  }
  buffered_bytes_ = 0;
  return {};
}

Status ChangePartitions::drain_partition(std::size_t index,
                                         absl::FunctionRef<void(messages::Change)> visitor) {
  const Partition partition = std::exchange(partitions_[index], {});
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
  RETURN_IF_ERROR(visit_block(partition.buffer));
  return file_system_.remove_path(get_path(index));
}

}  // namespace waybill::backup
