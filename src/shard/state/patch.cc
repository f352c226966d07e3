#include "shard/state/patch.h"

#include <algorithm>
#include <cstdint>

#include "base/bytes.h"

namespace waybill::shard {
namespace {

constexpr std::size_t checksum_bytes = 8;
constexpr std::size_t instruction_bytes = 12;

void append_instruction(std::string& patch, std::string_view literal, const CommonSpan& copy) {
  for (const std::size_t field : {literal.size(), copy.predecessor_offset, copy.size}) {
    append_little_endian(patch, static_cast<std::uint32_t>(field));
  }
  patch.append(literal);
}

// Passes each part of the successor to `visit_part`. Returns the malformed end of `instructions`.
template <typename Visitor>
std::string_view visit_parts(std::string_view predecessor, std::string_view instructions,
                             Visitor visit_part) {
  while (instructions.size() >= instruction_bytes) {
    const std::size_t literal_size = load_little_endian<std::uint32_t>(instructions.data());
    const std::size_t copy_offset = load_little_endian<std::uint32_t>(instructions.data() + 4);
    const std::size_t copy_size = load_little_endian<std::uint32_t>(instructions.data() + 8);
    if (instruction_bytes + literal_size > instructions.size() ||
        copy_offset + copy_size > predecessor.size()) {
      break;
    }
    visit_part(instructions.substr(instruction_bytes, literal_size));
    visit_part(predecessor.substr(copy_offset, copy_size));
    instructions.remove_prefix(instruction_bytes + literal_size);
  }
  return instructions;
}

}  // namespace

PatchLayout::PatchLayout(std::string_view successor, CommonSpans spans)
    : successor_(successor), copies_(std::move(spans)) {
  const auto saves_nothing = [](const CommonSpan& span) { return span.size <= instruction_bytes; };
  copies_.erase(std::ranges::remove_if(copies_, saves_nothing).begin(), copies_.end());
  std::ranges::sort(copies_, {}, &CommonSpan::successor_offset);
  for (const CommonSpan& copy : copies_)
    saved_bytes_.push_back(saved_bytes_.back() + copy.size - instruction_bytes);
}

std::size_t PatchLayout::get_patch_size() const {
  return find_literal(successor_.substr(successor_.size()));
}

std::size_t PatchLayout::find_literal(std::string_view part) const {
  const std::size_t successor_offset = part.data() - successor_.data();
  const std::size_t copy_count = std::ranges::lower_bound(copies_, successor_offset + part.size(),
                                                          {}, &CommonSpan::successor_offset) -
                                 copies_.begin();
  if (copy_count > 0) {
    const CommonSpan& copy = copies_[copy_count - 1];
    CHECK(copy.successor_offset + copy.size <= successor_offset,
          "{} bytes at offset={} overlap a copy of {} bytes at offset={}", part.size(),
          successor_offset, copy.size, copy.successor_offset);
  }
  return checksum_bytes + instruction_bytes + successor_offset - saved_bytes_[copy_count];
}

std::string PatchLayout::encode_patch(std::string_view predecessor) const {
  std::string patch;
  patch.reserve(get_patch_size());
  append_little_endian(patch, compute_checksum(predecessor));
  std::size_t offset = 0;
  for (const CommonSpan& copy : copies_) {
    // A wrong copy would give the followers another document than the primary.
    CHECK(
        offset <= copy.successor_offset && predecessor.substr(copy.predecessor_offset, copy.size) ==
                                               successor_.substr(copy.successor_offset, copy.size),
        "{} bytes at successor_offset={} are no copy of predecessor_offset={} after offset={}",
        copy.size, copy.successor_offset, copy.predecessor_offset, offset);
    append_instruction(patch, successor_.substr(offset, copy.successor_offset - offset), copy);
    offset = copy.successor_offset + copy.size;
  }
  append_instruction(patch, successor_.substr(offset), {});
  return patch;
}

Result<std::string> apply_patch(std::string_view predecessor, std::string_view patch) {
  if (patch.size() < checksum_bytes ||
      load_little_endian<std::uint64_t>(patch.data()) != compute_checksum(predecessor)) {
    return make_error(ErrorCode::corruption, "a patch does not name the stored value of {} bytes",
                      predecessor.size());
  }
  patch.remove_prefix(checksum_bytes);
  std::size_t successor_size = 0;
  const std::string_view malformed = visit_parts(
      predecessor, patch, [&](std::string_view part) { successor_size += part.size(); });
  if (!malformed.empty()) {
    return make_error(ErrorCode::corruption, "the last {} bytes of a patch are malformed",
                      malformed.size());
  }
  // The caches charge for a value's capacity.
  std::string successor;
  successor.reserve(successor_size);
  visit_parts(predecessor, patch, [&](std::string_view part) { successor.append(part); });
  return successor;
}

}  // namespace waybill::shard
