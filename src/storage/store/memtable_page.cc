#include "storage/store/memtable_page.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/bytes.h"
#include "base/prefetch.h"

namespace waybill::storage {

void MemtablePage::prefetch_slots() const {
  // The reference count precedes the page.
  prefetch_line(reinterpret_cast<const char*>(this) - sizeof(std::uint64_t));
  prefetch_line(this);
  for (std::size_t offset = 0; offset < capacity; offset += 8) prefetch_line(&slots_[offset]);
}

MemtablePage::SearchResult MemtablePage::find_lower_bound(std::string_view key) const {
  prefetch_slots();
  if (!key.starts_with(get_prefix())) return {key < get_prefix() ? 0 : size_, false};
  const std::uint64_t head = make_head(key);
  const std::span slots(slots_.data(), size_);
  const auto get_key = [this](std::uint64_t slot) {
    return records_[slot & index_mask]->get_key();
  };
  const auto slot = std::ranges::partition_point(slots, [&](std::uint64_t candidate) {
    return (candidate & ~index_mask) == head ? get_key(candidate) < key : candidate < head;
  });
  return {std::size_t(slot - slots.begin()),
          slot != slots.end() && (*slot & ~index_mask) == head && get_key(*slot) == key};
}

void MemtablePage::insert_record(std::size_t offset, RecordPointer record) {
  const std::string_view key = record->get_key();
  const bool has_prefix = size_ > 0 && key.starts_with(get_prefix());
  std::shift_right(slots_.begin() + offset, slots_.begin() + size_ + 1, 1);
  slots_[offset] = (has_prefix ? make_head(key) : 0) | size_;
  // Unlike an assignment, this does not wait for the cache line of the null pointer.
  std::construct_at(&records_[size_++], std::move(record));
  if (!has_prefix) recompute_prefix();
}

MemtablePage MemtablePage::extract_records(std::size_t first, std::size_t last) {
  MemtablePage extracted;
  MemtablePage kept;
  for (std::size_t offset = 0; offset < size_; ++offset) {
    MemtablePage& target = first <= offset && offset < last ? extracted : kept;
    RecordPointer& record = records_[slots_[offset] & index_mask];
    prefetch_line(record.get());
    target.slots_[target.size_] = target.size_;
    target.records_[target.size_++] = std::move(record);
  }
  *this = std::move(kept);
  recompute_prefix();
  extracted.recompute_prefix();
  return extracted;
}

std::uint64_t MemtablePage::make_head(std::string_view key) const {
  std::array<char, sizeof(std::uint64_t)> bytes{};
  key.copy(bytes.data(), bytes.size() - 1, prefix_.size());
  return load_big_endian<std::uint64_t>(bytes.data());
}

void MemtablePage::recompute_prefix() {
  if (empty()) return;
  const std::string_view first_key = (*this)[0].get_key();
  prefix_.assign(first_key.begin(), std::ranges::mismatch(first_key, back().get_key()).in1);
  for (std::size_t offset = 0; offset < size_; ++offset) {
    slots_[offset] = make_head((*this)[offset].get_key()) | (slots_[offset] & index_mask);
  }
}

}  // namespace waybill::storage
