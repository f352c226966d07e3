#include "shard/index/entry_sorter.h"

#include <algorithm>
#include <array>
#include <tuple>

#include "base/bytes.h"

namespace waybill::shard {
namespace {

constexpr std::size_t abbreviation_bytes = 12;
// Bounds the recursion on long keys that differ at many positions.
constexpr std::size_t max_abbreviated_key_bytes = 256;

}  // namespace

void EntrySorter::add_entry(const Entry& entry) {
  if (empty()) {
    bytes_.clear();
    references_.clear();
    next_index_ = 0;
  }
  references_.push_back({.offset = std::uint32_t(bytes_.size())});
  storage::SortedRun::append_entry(bytes_, entry);
}

void EntrySorter::sort_entries() {
  if (!empty()) sort_references(references_, 0);
}

EntrySorter::Entry EntrySorter::take_entry() { return get_entry(references_[next_index_++]); }

void EntrySorter::sort_references(std::span<Reference> references, std::size_t equal_size) {
  const auto get_key = [this](const Reference& reference) { return get_entry(reference).key; };
  // Also ends the recursion on keys that differ only in trailing zero bytes.
  if (equal_size > max_abbreviated_key_bytes) {
    std::ranges::sort(references, {}, get_key);
    return;
  }
  for (Reference& reference : references) {
    std::array<char, abbreviation_bytes> bytes{};
    const std::string_view key = get_key(reference);
    if (key.size() > equal_size) key.copy(bytes.data(), bytes.size(), equal_size);
    reference.high_bytes = load_big_endian<std::uint64_t>(bytes.data());
    reference.low_bytes = load_big_endian<std::uint32_t>(bytes.data() + sizeof(std::uint64_t));
  }
  // With the offset, ties stay in the order of the scan, which is usually their final order.
  const auto get_order = [](const Reference& reference) {
    return std::tuple(reference.high_bytes,
                      std::uint64_t{reference.low_bytes} << 32 | reference.offset);
  };
  if (!std::ranges::is_sorted(references, {}, get_order)) {
    std::ranges::sort(references, {}, get_order);
  }
  while (!references.empty()) {
    const Reference& first = references.front();
    const auto end = std::ranges::find_if(references, [&](const Reference& other) {
      return other.high_bytes != first.high_bytes || other.low_bytes != first.low_bytes;
    });
    const auto tie_count = std::size_t(end - references.begin());
    if (tie_count > 1)
      sort_references(references.first(tie_count), equal_size + abbreviation_bytes);
    references = references.subspan(tie_count);
  }
}

}  // namespace waybill::shard
