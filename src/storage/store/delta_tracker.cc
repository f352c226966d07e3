#include "storage/store/delta_tracker.h"

#include <algorithm>

namespace waybill::storage {
namespace {

// Bounds the memory of a key, and the time of a composition.
constexpr std::size_t max_copy_count = 64;

}  // namespace

void DeltaTracker::record_delta(std::string_view key, const std::optional<Value>& replaced_value,
                                const Value& value, std::string_view delta) {
  CommonSpans copies = list_copies(delta);
  if (replaced_value) {
    const auto previous = versions_.find(absl::string_view(key.data(), key.size()));
    if (previous == versions_.end() || previous->second.value.lock() != *replaced_value) return;
    copies = compose_copies(previous->second.copies, copies);
  }
  if (copies.size() <= max_copy_count) versions_[std::string(key)] = {value, std::move(copies)};
}

void DeltaTracker::add_copies(EngineBatch& batch) const {
  for (const auto& [key, version] : versions_) {
    const auto entry = std::ranges::lower_bound(batch.entries, std::string_view(key), {},
                                                &EngineBatch::Entry::key);
    const Value value = version.value.lock();
    if (value && entry != batch.entries.end() && entry->key == key && entry->value &&
        entry->value->data() == value->data()) {
      batch.copies.push_back({std::size_t(entry - batch.entries.begin()), version.copies});
    }
  }
  std::ranges::sort(batch.copies, {}, &EngineBatch::Copies::entry_index);
}

}  // namespace waybill::storage
