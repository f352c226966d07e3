#include "storage/delta.h"

#include <algorithm>
#include <cstdint>

#include "base/bytes.h"
#include "base/prefetch.h"

namespace waybill::storage {
namespace {

void append_instruction(std::string& delta, std::string_view literal, const CommonSpan& copy) {
  for (const std::size_t field : {literal.size(), copy.predecessor_offset, copy.size}) {
    append_little_endian(delta, static_cast<std::uint32_t>(field));
  }
  delta.append(literal);
}

// Passes the literal and the copy of each instruction to `visit_instruction`. Returns the malformed
// end of `delta`.
template <typename Visitor>
std::string_view visit_instructions(std::string_view delta, std::size_t predecessor_bytes,
                                    Visitor visit_instruction) {
  for (CommonSpan copy; delta.size() >= delta_instruction_bytes;) {
    const std::size_t literal_size = load_little_endian<std::uint32_t>(delta.data());
    copy = {load_little_endian<std::uint32_t>(delta.data() + 4),
            copy.successor_offset + copy.size + literal_size,
            load_little_endian<std::uint32_t>(delta.data() + 8)};
    if (delta_instruction_bytes + literal_size > delta.size() ||
        copy.predecessor_offset + copy.size > predecessor_bytes) {
      break;
    }
    visit_instruction(delta.substr(delta_instruction_bytes, literal_size), copy);
    delta.remove_prefix(delta_instruction_bytes + literal_size);
  }
  return delta;
}

}  // namespace

std::size_t measure_delta(std::size_t successor_bytes, std::span<const CommonSpan> copies) {
  std::size_t byte_count = successor_bytes + (copies.size() + 1) * delta_instruction_bytes;
  for (const CommonSpan& copy : copies) byte_count -= copy.size;
  return byte_count;
}

void append_delta(std::string& target, std::string_view successor,
                  std::span<const CommonSpan> copies) {
  std::size_t offset = 0;
  for (const CommonSpan& copy : copies) {
    CHECK(offset <= copy.successor_offset && copy.successor_offset + copy.size <= successor.size(),
          "a copy of {} bytes to successor_offset={} is not between offset={} and {}", copy.size,
          copy.successor_offset, offset, successor.size());
    append_instruction(target, successor.substr(offset, copy.successor_offset - offset), copy);
    offset = copy.successor_offset + copy.size;
  }
  append_instruction(target, successor.substr(offset), {});
}

CommonSpans list_copies(std::string_view delta) {
  CommonSpans copies;
  visit_instructions(delta, SIZE_MAX, [&](std::string_view /*literal*/, const CommonSpan& copy) {
    if (copy.size > 0) copies.push_back(copy);
  });
  return copies;
}

CommonSpans compose_copies(std::span<const CommonSpan> first, std::span<const CommonSpan> second) {
  CommonSpans copies;
  for (const CommonSpan& later : second) {
    const std::size_t later_end = later.predecessor_offset + later.size;
    auto earlier = std::ranges::partition_point(first, [&](const CommonSpan& span) {
      return span.successor_offset + span.size <= later.predecessor_offset;
    });
    for (; earlier != first.end() && earlier->successor_offset < later_end; ++earlier) {
      const std::size_t begin = std::max(earlier->successor_offset, later.predecessor_offset);
      const std::size_t end = std::min(earlier->successor_offset + earlier->size, later_end);
      if (end - begin <= delta_instruction_bytes) continue;
      copies.push_back({earlier->predecessor_offset + (begin - earlier->successor_offset),
                        later.successor_offset + (begin - later.predecessor_offset), end - begin});
    }
  }
  return copies;
}

Result<std::string> apply_delta(std::string_view predecessor, std::string_view delta) {
  std::size_t successor_bytes = 0;
  const std::string_view malformed = visit_instructions(
      delta, predecessor.size(), [&](std::string_view /*literal*/, const CommonSpan& copy) {
        successor_bytes = copy.successor_offset + copy.size;
      });
  if (!malformed.empty()) {
    return make_error(ErrorCode::corruption, "the last {} bytes of a delta are malformed",
                      malformed.size());
  }
  // The caches charge for a value's capacity.
  std::string successor;
  reserve_prefetched(successor, successor_bytes);
  visit_instructions(
      delta, predecessor.size(), [&](std::string_view literal, const CommonSpan& copy) {
        successor.append(literal).append(predecessor, copy.predecessor_offset, copy.size);
      });
  return successor;
}

}  // namespace waybill::storage
