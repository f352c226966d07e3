#include "storage/value_cache.h"

#include <algorithm>

#include "base/bytes.h"

namespace waybill::storage {
namespace {

// The entry, its table slot, the value's control block and the allocator's rounding of these.
constexpr std::size_t entry_overhead_bytes = 192;
// Bounds the work of one eviction when nearly every entry was referenced.
constexpr std::size_t max_second_chances = 64;

std::size_t get_entry_bytes(std::string_view key, const Value& value) {
  // Size classes are up to 25% apart, so an allocation wastes an eighth on average.
  const std::size_t payload_bytes = key.size() + (value ? value->capacity() : 0);
  return entry_overhead_bytes + payload_bytes + payload_bytes / 8;
}

}  // namespace

std::optional<Value> ValueCache::find(std::string_view key) {
  Entry* entry = find_entry({key, compute_checksum(key)});
  if (entry == nullptr) return std::nullopt;
  if (entry->epoch != epoch_ && is_invalidated(*entry)) {
    erase_entry(*entry);
    return std::nullopt;
  }
  entry->epoch = epoch_;
  entry->was_referenced = true;
  return entry->value;
}

Layer::Hint& ValueCache::put(std::string_view key, Value value) {
  evict_entries(get_entry_bytes(key, value));
  const std::uint64_t hash = compute_checksum(key);
  Entry* entry = find_entry({key, hash});
  if (entry == nullptr) {
    auto owner = std::make_unique<Entry>();
    entry = owner.get();
    entry->hash = hash;
    entry->key.assign(key.begin(), key.end());
    get_table(hash).insert(std::move(owner));
    eviction_queue_.push_back(*entry);
    ++get_entry_count(key);
  } else {
    byte_count_ -= get_entry_bytes(key, entry->value);
  }
  byte_count_ += get_entry_bytes(key, value);
  entry->value = std::move(value);
  entry->epoch = epoch_;
  return entry->hint;
}

void ValueCache::invalidate_key(std::string_view key) {
  if (get_entry_count(key) == 0) return;
  if (Entry* entry = find_entry({key, compute_checksum(key)})) erase_entry(*entry);
}

void ValueCache::invalidate_range(KeyRange range) {
  ++epoch_;
  invalidated_ranges_.push_back(std::move(range));
  if (invalidated_ranges_.size() > tracked_range_removals_) invalidated_ranges_.pop_front();
}

ValueCache::Entry* ValueCache::find_entry(const HashedKey& key) {
  Table& table = get_table(key.hash);
  const auto slot = table.find(key);
  return slot == table.end() ? nullptr : slot->get();
}

bool ValueCache::is_invalidated(const Entry& entry) const {
  const std::uint64_t unchecked_count = epoch_ - entry.epoch;
  if (unchecked_count > invalidated_ranges_.size()) return true;
  return std::any_of(invalidated_ranges_.end() - std::ptrdiff_t(unchecked_count),
                     invalidated_ranges_.end(),
                     [&](const KeyRange& range) { return range.contains(entry.get_key()); });
}

void ValueCache::erase_entry(Entry& entry) {
  byte_count_ -= get_entry_bytes(entry.get_key(), entry.value);
  --get_entry_count(entry.get_key());
  Table& table = get_table(entry.hash);
  table.erase(table.find(HashedKey{entry.get_key(), entry.hash}));
}

void ValueCache::evict_entries(std::uint64_t required_bytes) {
  std::size_t second_chance_count = 0;
  while (byte_count_ > 0 && byte_count_ + required_bytes > capacity_bytes_) {
    Entry& entry = eviction_queue_.front();
    if (entry.was_referenced && second_chance_count++ < max_second_chances) {
      entry.was_referenced = false;
      eviction_queue_.pop_front();
      eviction_queue_.push_back(entry);
    } else {
      erase_entry(entry);
    }
  }
}

}  // namespace waybill::storage
