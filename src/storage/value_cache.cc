#include "storage/value_cache.h"

#include <algorithm>

#include "base/bytes.h"

namespace waybill::storage {
namespace {

// The entry, its table slot, the value's control block and the allocator's rounding of these.
constexpr std::size_t entry_overhead_bytes = 208;
// Bounds the work of one eviction when nearly every entry was referenced.
constexpr std::size_t max_second_chances = 64;

std::size_t get_entry_bytes(std::string_view key, const Value& value) {
  // Size classes are up to 25% apart, so an allocation wastes an eighth on average.
  const std::size_t payload_bytes = key.size() + (value ? value->capacity() : 0);
  return entry_overhead_bytes + payload_bytes + payload_bytes / 8;
}

}  // namespace

std::optional<Value> ValueCache::View::find(std::string_view key) const {
  if (cache_ == nullptr) return std::nullopt;
  const std::uint64_t hash = compute_checksum(key);
  const Table& table = cache_->get_table(hash);
  const std::scoped_lock lock(table.mutex);
  const Entry* entry = table.find_entry({key, hash});
  if (entry == nullptr || entry->put_number > put_count_ || invalidations_->cover_entry(*entry)) {
    return std::nullopt;
  }
  return entry->value;
}

ValueCache::View ValueCache::create_view() const {
  View view;
  view.cache_ = this;
  view.put_count_ = put_count_;
  view.invalidations_ = invalidations_;
  return view;
}

std::optional<Value> ValueCache::find(std::string_view key) {
  const std::uint64_t hash = compute_checksum(key);
  const Table& table = get_table(hash);
  Entry* entry = table.find_entry({key, hash});
  if (entry == nullptr) return std::nullopt;
  if (entry->epoch != invalidations_->epoch) {
    if (invalidations_->cover_entry(*entry)) {
      erase_entry(*entry);
      return std::nullopt;
    }
    const std::scoped_lock lock(table.mutex);
    entry->epoch = invalidations_->epoch;
  }
  entry->was_referenced = true;
  return entry->value;
}

Layer::Hint& ValueCache::put(std::string_view key, Value value) {
  evict_entries(get_entry_bytes(key, value));
  const std::uint64_t hash = compute_checksum(key);
  Table& table = get_table(hash);
  Entry* entry = table.find_entry({key, hash});
  const std::scoped_lock lock(table.mutex);
  if (entry == nullptr) {
    auto owner = std::make_unique<Entry>();
    entry = owner.get();
    entry->hash = hash;
    entry->key.assign(key.begin(), key.end());
    table.entries.insert(std::move(owner));
    eviction_queue_.push_back(*entry);
    ++get_entry_count(key);
  } else {
    byte_count_ -= get_entry_bytes(key, entry->value);
  }
  byte_count_ += get_entry_bytes(key, value);
  entry->value.swap(value);
  entry->epoch = invalidations_->epoch;
  entry->put_number = ++put_count_;
  return entry->hint;
}

void ValueCache::invalidate_key(std::string_view key) {
  if (get_entry_count(key) == 0) return;
  const std::uint64_t hash = compute_checksum(key);
  if (Entry* entry = get_table(hash).find_entry({key, hash})) erase_entry(*entry);
}

void ValueCache::invalidate_range(KeyRange range) {
  auto changed = std::make_shared<Invalidations>(*invalidations_);
  ++changed->epoch;
  changed->ranges.push_back(std::move(range));
  if (changed->ranges.size() > tracked_range_removals_) changed->ranges.pop_front();
  invalidations_ = std::move(changed);
}

ValueCache::Entry* ValueCache::Table::find_entry(const HashedKey& key) const {
  const auto slot = entries.find(key);
  return slot == entries.end() ? nullptr : slot->get();
}

bool ValueCache::Invalidations::cover_entry(const Entry& entry) const {
  if (entry.epoch >= epoch) return false;
  const std::uint64_t unchecked_count = epoch - entry.epoch;
  if (unchecked_count > ranges.size()) return true;
  return std::any_of(ranges.end() - std::ptrdiff_t(unchecked_count), ranges.end(),
                     [&](const KeyRange& range) { return range.contains(entry.get_key()); });
}

void ValueCache::erase_entry(Entry& entry) {
  byte_count_ -= get_entry_bytes(entry.get_key(), entry.value);
  --get_entry_count(entry.get_key());
  Table& table = get_table(entry.hash);
  const auto slot = table.entries.find(HashedKey{entry.get_key(), entry.hash});
  const std::scoped_lock lock(table.mutex);
  table.entries.erase(slot);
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
