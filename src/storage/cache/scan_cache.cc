#include "storage/cache/scan_cache.h"

#include <algorithm>
#include <span>
#include <string>
#include <utility>

#include "base/identifiers.h"
#include "base/prefetch.h"

namespace waybill::storage {
namespace {

// A full cache replaces a segment for one in this many that scans offer. A scan larger than the
// cache then copies little and does not evict everything, which it would do under plain LRU.
constexpr std::uint64_t full_admission_period = 16;
// The history of read ranges takes at most this part of the capacity.
constexpr std::uint64_t read_ranges_divisor = 256;
// A segment's list node, map node and control block.
constexpr std::size_t segment_overhead_bytes = 320;
constexpr std::size_t prefetch_distance = 6;

}  // namespace

class ScanCache::Segment {
 public:
  using Changes = std::span<const EngineBatch::Entry>;

  explicit Segment(std::string begin) : range_{std::move(begin), {}} {}

  const KeyRange& get_range() const { return range_; }
  std::size_t get_allocated_bytes() const {
    return segment_overhead_bytes + range_.begin.size() + range_.end.size() + keys_.capacity() +
           values_.capacity() + entries_.capacity() * sizeof(Entry);
  }

  void reserve_values(std::size_t byte_count) { values_.reserve(byte_count); }
  void append_entry(std::string_view key, std::string_view value) {
    entries_.push_back({std::uint32_t(keys_.size()), std::uint32_t(key.size()),
                        std::uint32_t(values_.size()), std::uint32_t(value.size())});
    keys_.append(key);
    values_.insert(values_.end(), value.begin(), value.end());
  }
  void finish_range(std::string end) {
    range_.end = std::move(end);
    keys_.shrink_to_fit();
    entries_.shrink_to_fit();
    if (values_.size() < values_.capacity() / 8 * 7) values_.shrink_to_fit();
  }

  // Returns false if the visitor ended the iteration.
  bool visit_entries(const KeyRange& range, const Visitor& visitor) const {
    const auto is_before = [&](const Entry& entry) { return get_key(entry) < range.begin; };
    const auto is_below_end = [&](const Entry& entry) {
      return range.is_below_end(get_key(entry));
    };
    const auto first = std::partition_point(entries_.begin(), entries_.end(), is_before);
    const auto last = std::partition_point(first, entries_.end(), is_below_end);
    for (auto entry = first; entry != last; ++entry) {
      if (std::cmp_greater(last - entry, prefetch_distance)) {
        prefetch_value(values_.data() + entry[prefetch_distance].value_offset);
      }
      if (!visitor(get_key(*entry), get_value(*entry))) return false;
    }
    return true;
  }

  bool overlaps_any(std::span<const KeyRange> ranges) const {
    return std::ranges::any_of(ranges, [&](const KeyRange& other) {
      return range_.is_below_end(other.begin) && other.is_below_end(range_.begin);
    });
  }

  // Returns the entries of `batch` in this segment's range.
  Changes find_changes(const EngineBatch& batch) const {
    const auto first =
        std::ranges::lower_bound(batch.entries, range_.begin, {}, &EngineBatch::Entry::key);
    const auto is_below_end = [&](const auto& entry) { return range_.is_below_end(entry.key); };
    return {first, std::partition_point(first, batch.entries.end(), is_below_end)};
  }

  // Returns a copy with `changes` applied, or null if it might exceed `max_bytes` or a change is
  // compressed.
  std::shared_ptr<Segment> apply_changes(Changes changes, std::size_t max_bytes) const {
    std::size_t value_bytes = values_.size();
    for (const EngineBatch::Entry& change : changes) {
      if (change.compression.is_compressed()) return nullptr;
      value_bytes += change.get_byte_count();
    }
    if (value_bytes + keys_.size() > max_bytes) return nullptr;
    auto result = std::make_shared<Segment>(range_.begin);
    result->reserve_values(value_bytes);
    auto next = entries_.begin();
    const auto copy_next = [&] { result->append_entry(get_key(*next), get_value(*next)); };
    for (const auto& [key, value, compression] : changes) {
      for (; next != entries_.end() && get_key(*next) <= key; ++next) {
        if (get_key(*next) != key) copy_next();
      }
      if (value) result->append_entry(key, *value);
    }
    for (; next != entries_.end(); ++next) copy_next();
    result->finish_range(range_.end);
    return result;
  }

 private:
  struct Entry {
    std::uint32_t key_offset;
    std::uint32_t key_size;
    std::uint32_t value_offset;
    std::uint32_t value_size;
  };

  std::string_view get_key(const Entry& entry) const {
    return {keys_.data() + entry.key_offset, entry.key_size};
  }

  std::string_view get_value(const Entry& entry) const {
    return {values_.data() + entry.value_offset, entry.value_size};
  }

  KeyRange range_;
  std::vector<Entry> entries_;
  std::string keys_;
  std::vector<char> values_;
};

// Reads a range that no segment covers from the engine. Copies it into segments if it was read
// before, and otherwise records that it has been.
class ScanCache::Loader {
 public:
  // The first entries are copied only if `adjoins_segment`: each gap between segments costs a seek.
  Loader(ScanCache& cache, const Request& request, bool adjoins_segment)
      : cache_(cache),
        request_(request),
        uncopied_count_(adjoins_segment ? 0 : cache.min_scan_entries_) {}

  // Returns false if the visitor ended the iteration.
  Result<bool> visit_range(const KeyRange& range, const Visitor& visitor) {
    std::optional<std::string> stop_key;
    const auto visit = [&](std::string_view key, std::string_view value) {
      if (request_.policy == CachePolicy::keep) copy_entry(key, value);
      if (visitor(key, value)) return true;
      stop_key.emplace(key).push_back('\0');
      return false;
    };
    if (request_.policy == CachePolicy::keep && uncopied_count_ == 0) begin_segment(range.begin);
    RETURN_IF_ERROR(
        request_.base.visit_range(range, Direction::ascending, request_.mode, std::cref(visit)));
    if (has_begun_) {
      const std::string& end = stop_key ? *stop_key : range.end;
      finish_segment(end);
      const std::scoped_lock lock(cache_.mutex_);
      cache_.read_ranges_.add_range({range.begin, end});
    }
    return !stop_key;
  }

 private:
  void begin_segment(std::string_view begin) {
    has_begun_ = true;
    segment_bytes_ = 0;
    if (cache_.admit_segment(begin, request_.version)) {
      segment_ = std::make_shared<Segment>(std::string(begin));
    }
  }

  void copy_entry(std::string_view key, std::string_view value) {
    if (!has_begun_ && uncopied_count_-- > 0) return;
    const std::size_t entry_bytes = key.size() + value.size();
    const bool is_full = segment_bytes_ > 0 && segment_bytes_ + entry_bytes > cache_.segment_bytes_;
    if (!has_begun_ || is_full) {
      finish_segment(key);
      begin_segment(key);
    }
    segment_bytes_ += entry_bytes;
    if (!segment_) return;
    // Small values, such as those of an index, take a small part of a segment.
    if (value.size() > key.size()) segment_->reserve_values(cache_.segment_bytes_);
    segment_->append_entry(key, value);
  }

  void finish_segment(std::string_view end) {
    if (!segment_) return;
    segment_->finish_range(std::string(end));
    cache_.insert_segment({std::exchange(segment_, nullptr), request_.version, request_.version});
  }

  ScanCache& cache_;
  const Request& request_;
  std::size_t uncopied_count_;
  bool has_begun_ = false;
  // Null while the entries of a segment that was not admitted pass.
  std::shared_ptr<Segment> segment_;
  std::size_t segment_bytes_ = 0;
};

ScanCache::ScanCache(std::uint64_t capacity_bytes, const Options& options)
    : capacity_bytes_(capacity_bytes),
      segment_bytes_(options.scan_segment_bytes),
      min_scan_entries_(options.min_cached_scan_entries),
      read_ranges_(capacity_bytes / read_ranges_divisor) {}

ScanCache::~ScanCache() = default;

Status ScanCache::visit_range(const Request& request, const Visitor& visitor) {
  KeyRange rest = request.range;
  while (!rest.is_empty()) {
    const auto [segment, follows_segment] = find_segment(rest.begin, request.version);
    if (segment && segment->get_range().begin <= rest.begin) {
      const std::string& end = segment->get_range().end;
      if (!segment->visit_entries(rest, visitor) || end.empty()) return {};
      rest.begin = end;
      continue;
    }
    const bool is_last = !segment || !rest.is_below_end(segment->get_range().begin);
    const KeyRange gap{std::move(rest.begin), is_last ? rest.end : segment->get_range().begin};
    Loader loader(*this, request, follows_segment || !is_last);
    ASSIGN_OR_RETURN(const bool is_continuing, loader.visit_range(gap, visitor));
    if (!is_continuing || is_last) return {};
    rest.begin = gap.end;
  }
  return {};
}

ScanCache::Version ScanCache::apply_batch(const EngineBatch& batch) {
  Slots removed;
  Slots changed;
  std::unique_lock lock(mutex_);
  for (auto next = slots_.begin(); next != slots_.end();) {
    const auto slot = next++;
    if (slot->last_read_version < version_ || slot->segment->overlaps_any(batch.removed_ranges)) {
      remove_slot(slot, removed);
    } else if (!slot->segment->find_changes(batch).empty()) {
      remove_slot(slot, changed);
    }
  }
  const Version version = version_ = Version{to_underlying(version_) + 1};
  lock.unlock();
  removed.clear();
  for (; !changed.empty(); changed.pop_front()) {
    const Segment& segment = *changed.front().segment;
    if (auto copy = segment.apply_changes(segment.find_changes(batch), 2 * segment_bytes_)) {
      insert_segment({std::move(copy), version, changed.front().last_read_version});
    }
  }
  return version;
}

ScanCache::Version ScanCache::invalidate_all() {
  return apply_batch({.removed_ranges = {KeyRange()}});
}

ScanCache::Lookup ScanCache::find_segment(std::string_view key, Version version) {
  const std::scoped_lock lock(mutex_);
  Lookup lookup;
  auto found = slots_by_key_.upper_bound(key);
  if (found != slots_by_key_.begin()) {
    const KeyRange& previous = std::prev(found)->second->segment->get_range();
    lookup.follows_segment = previous.end == key;
    if (previous.is_below_end(key)) --found;
  }
  // A scan of an older state reads the rest of its range from the engine.
  if (found == slots_by_key_.end() || found->second->first_version > version) return lookup;
  lookup.segment = found->second->segment;
  if (found->first <= key) {
    found->second->last_read_version = version_;
    slots_.splice(slots_.end(), slots_, found->second);
  }
  return lookup;
}

bool ScanCache::admit_segment(std::string_view begin, Version version) {
  const std::scoped_lock lock(mutex_);
  if (version != version_ || !read_ranges_.contains(begin)) return false;
  return get_byte_count() + segment_bytes_ <= capacity_bytes_ ||
         ++full_admission_count_ % full_admission_period == 0;
}

void ScanCache::insert_segment(Slot slot) {
  const KeyRange& range = slot.segment->get_range();
  const std::size_t byte_count = slot.segment->get_allocated_bytes();
  Slots removed;
  const std::scoped_lock lock(mutex_);
  if (slot.first_version != version_ || byte_count > capacity_bytes_) return;
  // A concurrent scan may have copied part of the range.
  const auto next = slots_by_key_.upper_bound(range.begin);
  if (next != slots_by_key_.end() && range.is_below_end(next->first)) return;
  if (next != slots_by_key_.begin() &&
      std::prev(next)->second->segment->get_range().is_below_end(range.begin)) {
    return;
  }
  while (get_byte_count() + byte_count > capacity_bytes_) remove_slot(slots_.begin(), removed);
  slots_.push_back(std::move(slot));
  slots_by_key_.emplace(range.begin, std::prev(slots_.end()));
  byte_count_ += byte_count;
}

void ScanCache::remove_slot(Slots::iterator slot, Slots& removed) {
  byte_count_ -= slot->segment->get_allocated_bytes();
  slots_by_key_.erase(slot->segment->get_range().begin);
  removed.splice(removed.end(), slots_, slot);
}

}  // namespace waybill::storage
