#include "storage/store/memtable.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/bytes.h"
#include "base/prefetch.h"
#include "storage/periodic_yield.h"
#include "storage/rocksdb/tombstone_limit.h"

namespace waybill::storage {
namespace {

// The control blocks, string headers and page slot of one record.
constexpr std::size_t record_overhead_bytes = 200;
// A scan loads this many records into the CPU's cache at a time.
constexpr std::size_t prefetch_count = 16;
// A scan that ends within this many records loads no others.
constexpr std::size_t unprefetched_count = 2;
// The parts into which each step of a search divides the pages.
constexpr std::size_t search_fanout = 8;

std::size_t get_record_bytes(std::string_view key, const Value& value) {
  return record_overhead_bytes + key.size() + (value ? value->capacity() : 0);
}

}  // namespace

// Iterates over the records in a key range.
class Memtable::Cursor {
 public:
  Cursor(const Memtable& memtable, const KeyRange& range, Direction direction)
      : pages_(memtable.root_->pages),
        is_ascending_(direction == Direction::ascending),
        first_(memtable.find_lower_bound(range.begin)),
        last_(range.end.empty() ? Position{pages_.size(), 0}
                                : memtable.find_lower_bound(range.end)) {}

  // Returns null at the end.
  const Record* get_record() const {
    if (first_ >= last_) return nullptr;
    const Position position = is_ascending_ ? first_ : get_previous(last_);
    return &(*pages_[position.page].page)[position.offset];
  }

  void advance() {
    if (advance_position()) prefetch_records(true);
  }
  // For a caller that does not read the values' bytes.
  void advance_without_values() {
    if (advance_position()) prefetch_records(false);
  }

  bool is_before(std::string_view key, std::string_view other) const {
    return is_ascending_ ? key < other : key > other;
  }

  // Visits the values that come before `limit`, or all if it is nullopt. Returns false if the
  // visitor ended the iteration.
  bool visit_until(std::optional<std::string_view> limit, const Visitor& visitor) {
    for (const Record* record = get_record(); record != nullptr; record = get_record()) {
      if (limit && !is_before(record->get_key(), *limit)) break;
      const bool is_continuing = record->value ? visitor(record->get_key(), *record->value)
                                               : TombstoneLimit::count_skipped_keys();
      if (!is_continuing) return false;
      advance();
    }
    return true;
  }

 private:
  // Returns true if the next records are due to be prefetched.
  bool advance_position() {
    if (!is_ascending_) {
      last_ = get_previous(last_);
      return false;
    }
    first_ = get_next(first_);
    return ++advance_count_ % prefetch_count == unprefetched_count;
  }

  // A value is three pointers away from its slot, and each may miss the TLB. A prefetch stalls
  // until its page walk ends, so only adjacent prefetches overlap. See journal/large_messages.md.
  void prefetch_records(bool includes_values) const {
    absl::InlinedVector<const Record*, prefetch_count> records;
    for (Position position = first_; position < last_ && records.size() < prefetch_count;
         position = get_next(position)) {
      records.push_back(&(*pages_[position.page].page)[position.offset]);
    }
    for (const Record* record : records) prefetch_bytes(record, sizeof(Record));
    for (const Record* record : records) prefetch_line(record->value.get());
    if (!includes_values) return;
    for (const Record* record : records) {
      if (record->value) prefetch_value(record->value->data());
    }
  }

  Position get_next(Position position) const {
    if (++position.offset < pages_[position.page].page->size()) return position;
    return {position.page + 1, 0};
  }

  Position get_previous(Position position) const {
    if (position.offset > 0) return {position.page, position.offset - 1};
    return {position.page - 1, pages_[position.page - 1].page->size() - 1};
  }

  const std::vector<PageReference>& pages_;
  bool is_ascending_;
  Position first_;
  Position last_;
  std::size_t advance_count_ = 0;
};

Memtable::Hint Memtable::put(std::string_view key, Value value, Hint hint) {
  auto& pages = get_mutable_root().pages;
  byte_count_ += get_record_bytes(key, value);
  if (hint.generation == generation_) {
    byte_count_ -= get_record_bytes(key, hint.record->value);
    hint.record->value = std::move(value);
    ++overwrite_count_;
    return hint;
  }

  std::size_t index = find_page(key);
  if (index == pages.size()) {
    if (pages.empty()) pages.push_back({{}, std::make_shared<Page>()});
    index = pages.size() - 1;
    pages.back().last_prefix = make_prefix(key);
  }
  pages[index].page->prefetch_slots();
  auto record = std::make_shared<Record>();
  record->key.assign(key.begin(), key.end());
  record->value = std::move(value);
  hint = {record.get(), generation_};
  Page& page = get_mutable_page(index);
  const auto [offset, is_equal] = page.find_lower_bound(key);
  if (is_equal) {
    byte_count_ -= get_record_bytes(key, page[offset].value);
    page.replace_record(offset, std::move(record));
    ++overwrite_count_;
  } else {
    page.insert_record(offset, std::move(record));
    if (page.size() >= page_entries_) split_page(index);
  }
  return hint;
}

void Memtable::prefetch_page(std::string_view key) const {
  if (!root_) return;
  const std::size_t index = find_page(key);
  if (index < root_->pages.size()) root_->pages[index].page->prefetch_slots();
}

void Memtable::put_run(const std::shared_ptr<const SortedRun>& run) {
  const KeyRange range = run->get_range();
  const auto overlaps_run = [&](const KeyRange& removed) {
    return removed.begin < range.end && range.begin < removed.end;
  };
  const auto put_entry = [&](std::size_t index) {
    put((*run)[index].key, (*run)[index].copy_value(), {});
  };
  Root& root = get_mutable_root();
  if (std::ranges::any_of(root.removed_ranges, overlaps_run) || !root.runs.add_run(run)) {
    for (std::size_t index = 0; index < run->size(); ++index) put_entry(index);
    return;
  }
  byte_count_ += run->get_allocated_bytes();
  // Records override runs, so those with a key of this run take its value.
  std::vector<std::size_t> hidden_indexes;
  for (Cursor cursor(*this, range, Direction::ascending); cursor.get_record(); cursor.advance()) {
    const std::string_view key = cursor.get_record()->get_key();
    const std::size_t index = run->find_lower_bound(key);
    if ((*run)[index].key == key) hidden_indexes.push_back(index);
  }
  std::ranges::for_each(hidden_indexes, put_entry);
}

Memtable Memtable::take_content() {
  Memtable content = *this;
  root_.reset();
  byte_count_ = 0;
  first_generation_ = ++generation_;
  return content;
}

void Memtable::remove_range(const KeyRange& range) {
  CHECK(!range.end.empty(), "a removed range requires an upper bound");
  if (range.is_empty()) return;
  Root& root = get_mutable_root();
  const Position first = find_lower_bound(range.begin);
  const Position last = find_lower_bound(range.end);
  for (std::size_t index = first.page; first < last && Position{index, 0} < last; ++index) {
    if (first.page < index && index < last.page) {
      root.removed_pages.push_back(std::move(root.pages[index].page));
      continue;
    }
    Page& page = get_mutable_page(index);
    const Page removed = page.extract_records(index == first.page ? first.offset : 0,
                                              index == last.page ? last.offset : page.size());
    for (std::size_t offset = 0; offset < removed.size(); ++offset) {
      byte_count_ -= get_record_bytes(removed[offset].get_key(), removed[offset].value);
    }
    if (!page.empty()) root.pages[index].last_prefix = make_prefix(page.back().get_key());
  }
  std::erase_if(root.pages, [](const PageReference& reference) {
    return !reference.page || reference.page->empty();
  });
  ++generation_;
  byte_count_ += record_overhead_bytes + range.begin.size() + range.end.size();
  add_removed_range(range);
}

std::optional<Value> Memtable::find(std::string_view key) const {
  if (!root_) return std::nullopt;
  if (const std::size_t index = find_page(key); index < root_->pages.size()) {
    const Page& page = *root_->pages[index].page;
    const auto [offset, is_equal] = page.find_lower_bound(key);
    if (is_equal) return page[offset].value;
  }
  if (is_in_removed_range(key)) return Value();
  if (const auto entry = root_->runs.find(key)) return entry->copy_value();
  return std::nullopt;
}

Status Memtable::visit_merged(const KeyRange& range, Direction direction, const Source& older,
                              const Visitor& visitor) const {
  if (!root_) return older(range, visitor);
  if (root_->runs.empty()) return visit_above_runs(range, direction, older, visitor);
  const auto visit_older = [&](const KeyRange& part, const Visitor& next) {
    return root_->runs.visit_merged(part, direction, older, next);
  };
  return visit_above_runs(range, direction, std::cref(visit_older), visitor);
}

Status Memtable::visit_above_runs(const KeyRange& range, Direction direction, const Source& older,
                                  const Visitor& visitor) const {
  Cursor cursor(*this, range, direction);
  if (cursor.get_record() == nullptr && root_->removed_ranges.empty()) return older(range, visitor);
  bool is_continuing = true;
  const Record* record = cursor.get_record();
  const auto merge_entry = [&](std::string_view key, std::string_view value) {
    if (record == nullptr || cursor.is_before(key, record->get_key()))
      return is_continuing = visitor(key, value);
    is_continuing = cursor.visit_until(key, visitor);
    record = cursor.get_record();
    const bool is_overridden = record != nullptr && record->get_key() == key;
    if (is_continuing && !is_overridden) is_continuing = visitor(key, value);
    return is_continuing;
  };

  std::vector<KeyRange> parts = subtract_removed_ranges(range);
  if (direction == Direction::descending) std::ranges::reverse(parts);
  for (const KeyRange& part : parts) {
    RETURN_IF_ERROR(older(part, std::cref(merge_entry)));
    if (!is_continuing) return {};
  }
  cursor.visit_until(std::nullopt, visitor);
  return {};
}

EngineBatch Memtable::to_engine_batch(const WriteHints& hints,
                                      std::size_t max_compressed_value_bytes) const {
  EngineBatch batch{.hints = hints};
  if (!root_) return batch;
  batch.removed_ranges = root_->removed_ranges;
  batch.entries.reserve(root_->pages.size() * page_entries_);
  Cursor cursor(*this, {}, Direction::ascending);
  PeriodicYield periodic_yield(hints.is_paced);
  for (; const Record* record = cursor.get_record(); cursor.advance_without_values()) {
    periodic_yield.count_records(1);
    batch.entries.push_back({record->get_key()});
    if (record->value) batch.entries.back().value = *record->value;
  }
  if (root_->runs.empty()) return batch;
  const std::vector<EngineBatch::Entry> records = std::exchange(batch.entries, {});
  std::size_t run_entry_count = 0;
  visit_runs([&](const SortedRun::Entry& /*entry*/) { return ++run_entry_count > 0; });
  // The Store adds one entry.
  batch.entries.reserve(records.size() + run_entry_count + 1);
  auto record = records.begin();
  visit_runs([&](const SortedRun::Entry& entry) {
    const auto& [key, value, compression] = entry;
    while (record != records.end() && record->key < key) batch.entries.push_back(*record++);
    if (record != records.end() && record->key == key) return true;
    if (entry.is_removal()) {
      batch.entries.push_back({key});
    } else if (compression.value_bytes <= max_compressed_value_bytes) {
      batch.entries.push_back({key, value, compression});
    } else {
      batch.entries.push_back({key, compression.decode_value(value, batch.buffers.emplace_back())});
    }
    return true;
  });
  batch.entries.insert(batch.entries.end(), record, records.end());
  return batch;
}

void Memtable::free_content(const WriteHints& hints) {
  if (!root_) return;
  // A copy of the memtable may still read the root.
  std::vector<std::shared_ptr<Page>> pages = root_->removed_pages;
  for (const PageReference& reference : root_->pages) pages.push_back(reference.page);
  take_content();
  PeriodicYield periodic_yield(hints.is_paced);
  for (std::shared_ptr<Page>& page : pages) {
    periodic_yield.count_records(page->size());
    page.reset();
  }
}

void Memtable::visit_runs(RunStack::EntryVisitor visitor) const {
  for (const KeyRange& part : subtract_removed_ranges({})) root_->runs.visit_entries(part, visitor);
}

Memtable::Prefix Memtable::make_prefix(std::string_view key) {
  Prefix prefix{};
  key.copy(reinterpret_cast<char*>(prefix.data()), sizeof(prefix));
  for (std::uint64_t& word : prefix) word = boost::endian::big_to_native(word);
  return prefix;
}

std::size_t Memtable::find_page(std::string_view key) const {
  const Prefix prefix = make_prefix(key);
  const auto is_below_key = [&](const PageReference& candidate) {
    const auto order = candidate.last_prefix <=> prefix;
    return std::is_eq(order) ? candidate.page->back().get_key() < key : std::is_lt(order);
  };
  const auto& pages = root_->pages;
  std::size_t first = 0;
  std::size_t last = pages.size();
  // The probes of one step are loaded together, so it waits for memory once, not three times.
  while (first < last) {
    const std::size_t stride = (last - first + search_fanout - 1) / search_fanout;
    for (std::size_t probe = first + stride - 1; probe < last; probe += stride) {
      prefetch_line(&pages[probe]);
    }
    while (first + stride <= last && is_below_key(pages[first + stride - 1])) first += stride;
    last = std::min(last, first + stride - 1);
  }
  return first;
}

Memtable::Position Memtable::find_lower_bound(std::string_view key) const {
  const std::size_t index = find_page(key);
  if (index == root_->pages.size()) return {index, 0};
  return {index, root_->pages[index].page->find_lower_bound(key).offset};
}

bool Memtable::is_in_removed_range(std::string_view key) const {
  const auto range = std::ranges::partition_point(
      root_->removed_ranges, [key](const KeyRange& candidate) { return candidate.end <= key; });
  return range != root_->removed_ranges.end() && range->begin <= key;
}

std::vector<KeyRange> Memtable::subtract_removed_ranges(const KeyRange& range) const {
  std::vector<KeyRange> parts;
  KeyRange rest = range;
  for (const KeyRange& removed : root_->removed_ranges) {
    if (removed.end <= rest.begin) continue;
    if (!rest.is_below_end(removed.begin)) break;
    if (rest.begin < removed.begin) parts.push_back({rest.begin, removed.begin});
    rest.begin = removed.end;
  }
  if (!rest.is_empty()) parts.push_back(std::move(rest));
  return parts;
}

void Memtable::add_removed_range(KeyRange range) {
  auto& ranges = root_->removed_ranges;
  const auto first = std::ranges::partition_point(
      ranges, [&](const KeyRange& other) { return other.end < range.begin; });
  const auto last = std::ranges::partition_point(
      ranges, [&](const KeyRange& other) { return other.begin <= range.end; });
  if (first != last) {
    range.begin = std::min(range.begin, first->begin);
    range.end = std::max(range.end, std::prev(last)->end);
  }
  ranges.insert(ranges.erase(first, last), std::move(range));
}

void Memtable::split_page(std::size_t index) {
  auto& pages = root_->pages;
  Page& page = *pages[index].page;
  PageReference upper_half{pages[index].last_prefix, std::make_shared<Page>(page.extract_records(
                                                         page.size() / 2, page.size()))};
  pages[index].last_prefix = make_prefix(page.back().get_key());
  pages.insert(pages.begin() + std::ptrdiff_t(index + 1), std::move(upper_half));
}

Memtable::Root& Memtable::get_mutable_root() {
  if (!root_) {
    root_ = std::make_shared<Root>();
  } else if (root_.use_count() > 1) {
    root_ = std::make_shared<Root>(*root_);
    ++generation_;
  }
  return *root_;
}

Memtable::Page& Memtable::get_mutable_page(std::size_t index) {
  std::shared_ptr<Page>& page = root_->pages[index].page;
  if (page.use_count() > 1) page = std::make_shared<Page>(*page);
  return *page;
}

}  // namespace waybill::storage
