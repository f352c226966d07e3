#include "shard/state/patch.h"

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/bytes.h"

namespace waybill::shard {
namespace {

constexpr std::size_t checksum_bytes = 8;
constexpr std::size_t instruction_bytes = 12;
// The predecessor is indexed by blocks of this size; a shorter copy would save nothing.
constexpr std::size_t block_bytes = 16;

// Finds where a block of the successor occurs in the predecessor. `$push` with `$slice` shifts and
// renumbers every element, so a common prefix and suffix alone would cover little.
class BlockIndex {
 public:
  explicit BlockIndex(std::string_view bytes)
      : offsets_(std::bit_ceil(bytes.size() / block_bytes * 4 + 1)) {
    for (std::size_t offset = 0; offset + block_bytes <= bytes.size(); offset += block_bytes) {
      offsets_[get_slot(bytes.data() + offset)] = static_cast<std::uint32_t>(offset);
    }
  }

  // The caller must compare the bytes at the returned offset.
  std::size_t find_candidate(const char* block) const { return offsets_[get_slot(block)]; }

 private:
  std::size_t get_slot(const char* block) const {
    constexpr std::uint64_t multiplier = 0x9e3779b97f4a7c15;
    const std::uint64_t mixed = load_little_endian<std::uint64_t>(block) * multiplier +
                                load_little_endian<std::uint64_t>(block + 8);
    return (std::rotl(mixed, 32) * multiplier >> 32) & (offsets_.size() - 1);
  }

  std::vector<std::uint32_t> offsets_;
};

std::size_t count_common_bytes(std::string_view left, std::string_view right) {
  const std::size_t size = std::min(left.size(), right.size());
  std::size_t count = 0;
  while (count + 8 <= size && std::memcmp(left.data() + count, right.data() + count, 8) == 0)
    count += 8;
  while (count < size && left[count] == right[count]) ++count;
  return count;
}

void append_instruction(std::string& patch, std::string_view literal, std::size_t copy_offset,
                        std::size_t copy_size) {
  for (const std::size_t field : {literal.size(), copy_offset, copy_size}) {
    append_little_endian(patch, static_cast<std::uint32_t>(field));
  }
  patch.append(literal);
}

}  // namespace

std::optional<std::string> compute_patch(std::string_view predecessor, std::string_view successor,
                                         std::size_t max_bytes) {
  std::string patch(checksum_bytes, '\0');
  const BlockIndex index(predecessor);
  std::size_t literal_start = 0;
  for (std::size_t position = 0; position + block_bytes <= successor.size();) {
    std::size_t offset = index.find_candidate(successor.data() + position);
    const std::size_t size =
        count_common_bytes(predecessor.substr(offset), successor.substr(position));
    if (size < block_bytes) {
      const std::size_t literal_size = position - literal_start;
      if (patch.size() + literal_size > max_bytes) return std::nullopt;
      // Each probe misses the CPU's cache, so the stride grows with the literal. It stays 1
      // modulo block_bytes, so that consecutive probes have every alignment.
      position += 1 + literal_size / (block_bytes * block_bytes * block_bytes) * block_bytes;
      continue;
    }
    const std::size_t end = position + size;
    while (position > literal_start && offset > 0 &&
           successor[position - 1] == predecessor[offset - 1]) {
      --position;
      --offset;
    }
    append_instruction(patch, successor.substr(literal_start, position - literal_start), offset,
                       end - position);
    position = literal_start = end;
  }
  append_instruction(patch, successor.substr(literal_start), 0, 0);
  if (patch.size() > max_bytes) return std::nullopt;
  store_little_endian(patch.data(), compute_checksum(predecessor));
  return patch;
}

Result<std::string> apply_patch(std::string_view predecessor, std::string_view patch) {
  if (patch.size() < checksum_bytes ||
      load_little_endian<std::uint64_t>(patch.data()) != compute_checksum(predecessor)) {
    return make_error(ErrorCode::corruption, "a patch does not name the stored value of {} bytes",
                      predecessor.size());
  }
  patch.remove_prefix(checksum_bytes);
  std::string successor;
  successor.reserve(predecessor.size() + patch.size() / 2);
  while (patch.size() >= instruction_bytes) {
    const std::size_t literal_size = load_little_endian<std::uint32_t>(patch.data());
    const std::size_t copy_offset = load_little_endian<std::uint32_t>(patch.data() + 4);
    const std::size_t copy_size = load_little_endian<std::uint32_t>(patch.data() + 8);
    if (instruction_bytes + literal_size > patch.size() ||
        copy_offset + copy_size > predecessor.size())
      break;
    successor.append(patch.substr(instruction_bytes, literal_size));
    successor.append(predecessor.substr(copy_offset, copy_size));
    patch.remove_prefix(instruction_bytes + literal_size);
  }
  if (!patch.empty()) {
    return make_error(ErrorCode::corruption, "the last {} bytes of a patch are malformed",
                      patch.size());
  }
  return successor;
}

}  // namespace waybill::shard
