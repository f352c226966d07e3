#include "replication/range_replay.h"

#include <utility>

namespace waybill::replication {
namespace {

// Of the map's node and the shared value.
constexpr std::uint64_t entry_overhead_bytes = 128;

std::uint64_t count_bytes(std::string_view key, const storage::Value& value) {
  return entry_overhead_bytes + key.size() + value->size();
}

}  // namespace

RangeReplay::RangeReplay(storage::KeyRange range, std::vector<storage::KeyValue> entries,
                         std::uint64_t max_bytes, EntryReader read_entry)
    : range_(std::move(range)), max_bytes_(max_bytes), read_entry_(std::move(read_entry)) {
  for (auto& [key, value] : entries) put_value(key, storage::make_value(std::move(value)));
}

storage::Value RangeReplay::find_value(std::string_view key) const {
  const auto found = values_.find(key);
  return found != values_.end() ? found->second : nullptr;
}

void RangeReplay::apply_batch(storage::WriteBatch batch) {
  for (storage::WriteBatch::Mutation& mutation : batch.get_mutations()) {
    if (auto* put = std::get_if<storage::WriteBatch::KeyMutation>(&mutation)) {
      put_value(put->key, std::move(put->value));
    } else if (const auto* removed = std::get_if<storage::KeyRange>(&mutation)) {
      auto entry = values_.lower_bound(removed->begin);
      while (entry != values_.end() && removed->contains(entry->first)) entry = erase_value(entry);
    } else {
      const storage::SortedRun& run =
          *std::get<std::shared_ptr<const storage::SortedRun>>(mutation);
      for (std::size_t index = run.find_lower_bound(range_.begin);
           index < run.size() && range_.contains(run[index].key); ++index) {
        put_value(run[index].key, run[index].copy_value());
      }
    }
  }
}

std::vector<storage::KeyValue> RangeReplay::take_entries() {
  std::vector<storage::KeyValue> entries;
  entries.reserve(values_.size());
  for (auto entry = values_.begin(); entry != values_.end(); entry = erase_value(entry)) {
    entries.push_back({entry->first, *entry->second});
  }
  return entries;
}

void RangeReplay::put_value(std::string_view key, storage::Value value) {
  if (!range_.contains(key)) return;
  if (const auto old = values_.find(key); old != values_.end()) erase_value(old);
  if (!value) return;
  byte_count_ += count_bytes(key, value);
  values_.emplace(key, std::move(value));
  while (byte_count_ > max_bytes_ && values_.size() > 1) {
    range_.end = values_.rbegin()->first;
    erase_value(std::prev(values_.end()));
  }
}

RangeReplay::Values::iterator RangeReplay::erase_value(Values::iterator entry) {
  byte_count_ -= count_bytes(entry->first, entry->second);
  return values_.erase(entry);
}

}  // namespace waybill::replication
