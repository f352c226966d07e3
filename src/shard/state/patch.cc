#include "shard/state/patch.h"

#include <algorithm>
#include <cstdint>

#include "base/bytes.h"

namespace waybill::shard {
namespace {

constexpr std::size_t checksum_bytes = 8;
constexpr std::size_t instruction_bytes = storage::delta_instruction_bytes;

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
  for (const CommonSpan& copy : copies_) {
    // A wrong copy would give the followers another document than the primary.
    CHECK(predecessor.substr(copy.predecessor_offset, copy.size) ==
              successor_.substr(copy.successor_offset, copy.size),
          "{} bytes at successor_offset={} are no copy of predecessor_offset={}", copy.size,
          copy.successor_offset, copy.predecessor_offset);
  }
  storage::append_delta(patch, successor_, copies_);
  return patch;
}

std::string_view get_delta(std::string_view patch) {
  return patch.substr(std::min(patch.size(), checksum_bytes));
}

Result<std::string> apply_patch(std::string_view predecessor, std::string_view patch) {
  if (patch.size() < checksum_bytes ||
      load_little_endian<std::uint64_t>(patch.data()) != compute_checksum(predecessor)) {
    return make_error(ErrorCode::corruption, "a patch does not name the stored value of {} bytes",
                      predecessor.size());
  }
  return storage::apply_delta(predecessor, get_delta(patch));
}

}  // namespace waybill::shard
