#include "storage/cache/value_cache.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/bytes.h"
#include "base/prefetch.h"

namespace waybill::storage {
namespace {

// The entry, its table slot, the value's control block and the allocator's rounding of these.
constexpr std::size_t entry_overhead_bytes = 224;
// Bounds the work of one eviction when nearly every entry was referenced.
constexpr std::size_t max_second_chances = 64;
constexpr std::size_t entries_checked_per_insert = 2;
// An entry that reaches it between two passes through a queue is not compressed.
constexpr std::uint8_t max_use_count = 15;
// Entries on probation are evicted first while they take more than this part of the capacity.
constexpr std::uint64_t probation_divisor = 10;
constexpr std::uint64_t cache_bytes_per_eviction_record = kibibyte;

// The CPU's own prefetcher continues from here.
constexpr std::size_t max_prefetched_value_bytes = 2560;

void record_use(std::uint8_t& use_count) {
  if (use_count < max_use_count) ++use_count;
}

std::uint16_t get_fingerprint(std::uint64_t hash) { return std::uint16_t(hash >> 40) | 1U; }

// The allocator has four size classes between two powers of two.
std::size_t round_to_size_class(std::size_t byte_count) {
  const std::size_t step = std::max<std::size_t>(std::bit_floor(byte_count) / 4, 16);
  return (byte_count + step - 1) & ~(step - 1);
}

std::size_t get_entry_bytes(std::string_view key, const Value& value) {
  return entry_overhead_bytes + key.size() +
         (value ? round_to_size_class(value->capacity() + 1) : 0);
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
  return cache_->get_value(*entry);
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
  Entry* entry = get_table(hash).find_entry({key, hash});
  if (entry == nullptr || !revalidate_entry(*entry)) return std::nullopt;
  record_use(entry->use_count);
  return get_value(*entry);
}

Value ValueCache::get_value(const Entry& entry) const {
  if (entry.original_size == 0) return entry.value;
  return decompress_value(entry.value, entry.original_size);
}

bool ValueCache::contains(std::string_view key) const {
  const std::uint64_t hash = compute_checksum(key);
  return get_table(hash).find_entry({key, hash}) != nullptr;
}

Memtable::Hint ValueCache::find_hint(std::string_view key) const {
  const std::uint64_t hash = compute_checksum(key);
  const Entry* entry = get_table(hash).find_entry({key, hash});
  return entry == nullptr || invalidations_->cover_entry(*entry) ? Memtable::Hint() : entry->hint;
}

Memtable::Hint& ValueCache::put(std::string_view key, Value value, bool awaits_block) {
  evict_entries(get_entry_bytes(key, value));
  const std::uint64_t hash = compute_checksum(key);
  Table& table = get_table(hash);
  Entry* entry = table.find_entry({key, hash});
  if (entry == nullptr) reclaim_invalidated_entries();
  const std::scoped_lock lock(table.mutex);
  if (entry == nullptr) {
    auto owner = std::make_unique<Entry>();
    entry = owner.get();
    entry->hash = hash;
    entry->key.resize(key.size());
    key.copy(entry->key.data(), key.size());
    table.entries.insert({hash, std::move(owner)});
    entry->is_on_probation = true;
    probation_queue_.push_back(*entry);
    if (has_evicted() && get_eviction_record(hash) == get_fingerprint(hash)) entry->use_count = 1;
    ++get_entry_count(key);
  } else {
    // The caller passes the hint to Memtable::put next. A prefetch of a freed record is harmless.
    if (entry->hint.record != nullptr) prefetch_bytes(entry->hint.record, sizeof(MemtableRecord));
    if (std::exchange(entry->original_size, 0) > 0 && !awaits_block) {
      // The end of its probation compresses the new value, long before the main queue would.
      move_to_queue(*entry, true);
      entry->use_count = 1;
    }
    subtract_entry_bytes(*entry);
  }
  entry->value.swap(value);
  entry->was_compression_tried = awaits_block;
  add_entry_bytes(*entry);
  entry->epoch = invalidations_->epoch;
  entry->put_number = ++put_count_;
  return entry->hint;
}

void ValueCache::adopt_block(std::string_view key, std::string_view original, Value compressed) {
  const std::uint64_t hash = compute_checksum(key);
  Entry* entry = get_table(hash).find_entry({key, hash});
  if (entry == nullptr || !entry->value || entry->value->data() != original.data()) return;
  entry->was_compression_tried = entry->use_count < max_use_count;
  if (entry->was_compression_tried) set_compressed_value(*entry, std::move(compressed));
}

void ValueCache::queue_prefetch(std::string_view key, PrefetchTarget target) {
  if (prefetches_.size() == max_prefetch_count || get_entry_count(key) == 0) return;
  const std::uint64_t hash = compute_checksum(key);
  prefetches_.emplace_back(hash, target);
  prefetch_line(&get_table(hash).entries);
}

void ValueCache::run_prefetches() {
  if (prefetches_.empty()) return;
  for (const auto& [hash, target] : prefetches_) get_table(hash).prefetch_slot(hash);
  absl::InlinedVector<std::pair<const Entry*, PrefetchTarget>, max_prefetch_count> entries;
  for (const auto& [hash, target] : prefetches_) {
    const Table& table = get_table(hash);
    const auto slot = table.entries.find(ApproximateKey{hash});
    if (slot != table.entries.end()) entries.emplace_back(slot->entry.get(), target);
  }
  prefetches_.clear();
  for (const auto& [entry, target] : entries) prefetch_bytes(entry, sizeof(Entry));
  for (const auto& [entry, target] : entries) {
    if (const auto* value = reinterpret_cast<const char*>(entry->value.get())) {
      // The reference count precedes the string.
      prefetch_line(value - sizeof(std::uint64_t));
      prefetch_line(value);
    }
    if (target == PrefetchTarget::entry && entry->hint.record != nullptr) {
      prefetch_bytes(entry->hint.record, sizeof(MemtableRecord));
    }
  }
  for (const auto& [entry, target] : entries) {
    if (target != PrefetchTarget::value || !entry->value) continue;
    prefetch_bytes_early(entry->value->data(),
                         std::min(entry->value->size(), max_prefetched_value_bytes));
  }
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
  unchecked_entry_count_ = std::reduce(entry_counts_.begin(), entry_counts_.end());
}

// Abseil's prefetch must be inlined next to a side effect; see prefetch_line.
[[gnu::flatten]] void ValueCache::Table::prefetch_slot(std::uint64_t hash) const {
  entries.prefetch(ApproximateKey{hash});
  asm volatile("");
}

ValueCache::Entry* ValueCache::Table::find_entry(const HashedKey& key) const {
  const auto slot = entries.find(key);
  return slot == entries.end() ? nullptr : slot->entry.get();
}

bool ValueCache::Invalidations::cover_entry(const Entry& entry) const {
  if (entry.epoch >= epoch) return false;
  const std::uint64_t unchecked_count = epoch - entry.epoch;
  if (unchecked_count > ranges.size()) return true;
  return std::any_of(ranges.end() - std::ptrdiff_t(unchecked_count), ranges.end(),
                     [&](const KeyRange& range) { return range.contains(entry.get_key()); });
}

void ValueCache::add_entry_bytes(const Entry& entry) {
  const std::size_t entry_bytes = get_entry_bytes(entry.get_key(), entry.value);
  byte_count_ += entry_bytes;
  if (entry.is_on_probation) probation_bytes_ += entry_bytes;
}

void ValueCache::subtract_entry_bytes(const Entry& entry) {
  const std::size_t entry_bytes = get_entry_bytes(entry.get_key(), entry.value);
  byte_count_ -= entry_bytes;
  if (entry.is_on_probation) probation_bytes_ -= entry_bytes;
}

std::uint16_t& ValueCache::get_eviction_record(std::uint64_t hash) {
  // About one record for each entry of a full cache.
  if (eviction_records_.empty()) {
    eviction_records_.resize(1 + capacity_bytes_ / cache_bytes_per_eviction_record);
  }
  return eviction_records_[hash % eviction_records_.size()];
}

bool ValueCache::revalidate_entry(Entry& entry) {
  if (entry.epoch == invalidations_->epoch) return true;
  if (invalidations_->cover_entry(entry)) {
    erase_entry(entry);
    return false;
  }
  const std::scoped_lock lock(get_table(entry.hash).mutex);
  entry.epoch = invalidations_->epoch;
  return true;
}

// A cache that has never been full evicts nothing, so it would grow while it holds the values of
// dropped collections. All its entries are on probation, where their order does not matter yet.
void ValueCache::reclaim_invalidated_entries() {
  if (has_evicted()) return;
  const std::size_t check_count = std::min(unchecked_entry_count_, entries_checked_per_insert);
  unchecked_entry_count_ -= check_count;
  for (std::size_t count = 0; count < check_count && !probation_queue_.empty(); ++count) {
    Entry& entry = probation_queue_.front();
    if (!revalidate_entry(entry)) continue;
    entry.unlink();
    probation_queue_.push_back(entry);
  }
}

void ValueCache::erase_entry(Entry& entry) {
  subtract_entry_bytes(entry);
  --get_entry_count(entry.get_key());
  Table& table = get_table(entry.hash);
  const auto slot = table.entries.find(HashedKey{entry.get_key(), entry.hash});
  const std::scoped_lock lock(table.mutex);
  table.entries.erase(slot);
}

void ValueCache::evict_entries(std::uint64_t required_bytes) {
  std::size_t second_chance_count = 0;
  while (byte_count_ > 0 && byte_count_ + required_bytes > capacity_bytes_) {
    const bool is_probation_full =
        main_queue_.empty() || probation_bytes_ > capacity_bytes_ / probation_divisor;
    Entry& entry = (is_probation_full ? probation_queue_ : main_queue_).front();
    if (entry.use_count == 0 || second_chance_count++ >= max_second_chances) {
      if (entry.is_on_probation) get_eviction_record(entry.hash) = get_fingerprint(entry.hash);
      erase_entry(entry);
      continue;
    }
    if (entry.use_count < max_use_count) compress_entry(entry);
    --entry.use_count;
    move_to_queue(entry, false);
  }
}

void ValueCache::move_to_queue(Entry& entry, bool is_on_probation) {
  subtract_entry_bytes(entry);
  entry.is_on_probation = is_on_probation;
  add_entry_bytes(entry);
  entry.unlink();
  (is_on_probation ? probation_queue_ : main_queue_).push_back(entry);
}

void ValueCache::compress_entry(Entry& entry) {
  if (!entry.value || std::exchange(entry.was_compression_tried, true)) return;
  if (Value value = compressor_.compress(*entry.value))
    set_compressed_value(entry, std::move(value));
}

void ValueCache::set_compressed_value(Entry& entry, Value compressed) {
  subtract_entry_bytes(entry);
  {
    const std::scoped_lock lock(get_table(entry.hash).mutex);
    entry.original_size = std::uint16_t(entry.value->size());
    entry.value.swap(compressed);
  }
  add_entry_bytes(entry);
}

}  // namespace waybill::storage
