#include "storage/values/delta_pointer.h"

#include <algorithm>

namespace waybill::storage {
namespace {

// Half of a block of the key engine.
constexpr std::size_t max_delta_bytes = 8 * kibibyte;
// A value that has shrunk by more than this factor frees its old record.
constexpr std::size_t max_record_to_value_ratio = 2;

}  // namespace

std::optional<std::string> make_delta_pointer(const ValueState& state, std::string_view key,
                                              std::string_view value,
                                              std::span<const CommonSpan> copies,
                                              std::span<const FileNumber> excluded_numbers) {
  const std::size_t limit_bytes = std::min(
      max_delta_bytes, value.size() / state.directory.get_options().min_value_to_delta_ratio);
  if (measure_delta(value.size(), copies) > limit_bytes) return std::nullopt;
  const Result<Value> stored = state.keys->get(key, ReadMode::blocking, CachePolicy::keep);
  if (!stored.ok() || !*stored) return std::nullopt;
  std::optional<ValuePointer> pointer = state.decode_pointer(**stored);
  if (!pointer || pointer->size > max_record_to_value_ratio * value.size() ||
      std::ranges::binary_search(excluded_numbers, pointer->file_number)) {
    return std::nullopt;
  }
  for (const CommonSpan& copy : copies) {
    CHECK(copy.predecessor_offset + copy.size <= pointer->value_bytes,
          "0x{} copies {} bytes at offset={} of a stored value of {} bytes", to_hex(key), copy.size,
          copy.predecessor_offset, pointer->value_bytes);
  }
  const std::string_view stored_delta = ValuePointer::get_delta(**stored);
  const CommonSpans record_copies = stored_delta.empty()
                                        ? CommonSpans(copies.begin(), copies.end())
                                        : compose_copies(list_copies(stored_delta), copies);
  if (measure_delta(value.size(), record_copies) > limit_bytes) return std::nullopt;
  pointer->value_bytes = std::uint32_t(value.size());
  const ValuePointer::Bytes encoded = pointer->encode(state.catalog.pointer_tag);
  std::string bytes(encoded.begin(), encoded.end());
  append_delta(bytes, value, record_copies);
  return bytes;
}

}  // namespace waybill::storage
