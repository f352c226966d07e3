#include "storage/store/snapshot.h"

#include <absl/container/inlined_vector.h>

#include "storage/rocksdb/tombstone_limit.h"
#include "storage/store/store.h"

namespace waybill::storage {

struct Snapshot::Overrides {
  Memtable changes;
  Snapshot state;
};

Snapshot Snapshot::with_overrides(Memtable changes) const {
  Snapshot result = *this;
  result.overrides_ = std::make_shared<const Overrides>(std::move(changes), *this);
  result.position_.term = 0;
  return result;
}

Result<Value> Snapshot::get(std::string_view key, ReadMode mode) const {
  if (overrides_) {
    if (auto value = overrides_->changes.find(key)) return *std::move(value);
    return overrides_->state.get(key, mode);
  }
  if (auto value = find_in_memory(key)) return *std::move(value);
  return base_->get(key, mode, CachePolicy::keep);
}

Result<Value> Snapshot::get_and_record(std::string_view key,
                                       std::vector<BaseValue>& base_values) const {
  constexpr std::size_t max_recorded_bytes = 16 * kibibyte;
  if (overrides_) return get(key);
  if (auto value = find_in_memory(key)) return *std::move(value);
  ASSIGN_OR_RETURN(Value value, base_->get(key, ReadMode::blocking, CachePolicy::keep));
  if (value && value->size() <= max_recorded_bytes)
    base_values.push_back({std::string(key), value});
  return value;
}

std::optional<Value> Snapshot::find_in_memory(std::string_view key) const {
  if (auto value = cached_values_.find(key)) return value;
  if (auto value = active_.find(key)) return value;
  return frozen_.find(key);
}

std::uint64_t Snapshot::estimate_unshared_bytes(const Snapshot& later) const {
  const std::uint64_t byte_count = active_.get_byte_count() + frozen_.get_byte_count();
  if (!has_same_base(later)) return byte_count;
  if (later.mutation_count_ <= mutation_count_) return 0;
  // The first change copies the list of pages. Each one can copy a page, and replace a value.
  const std::uint64_t copied_bytes =
      byte_count / MemtablePage::capacity + (later.mutation_bytes_ - mutation_bytes_) +
      (later.mutation_count_ - mutation_count_) * sizeof(MemtablePage);
  return std::min(active_.get_byte_count(), copied_bytes);
}

Status Snapshot::visit_range(const KeyRange& range, Direction direction, const Visitor& visitor,
                             ReadMode mode, CachePolicy policy) const {
  // The empty key holds the store's metadata.
  if (range.begin.empty()) {
    return visit_range({std::string(1, '\0'), range.end}, direction, visitor, mode, policy);
  }
  CHECK(!needs_only_sizes(mode) || policy == CachePolicy::bypass,
        "a scan of sizes has no values to cache");
  if (range.is_empty()) return {};
  if (overrides_) {
    const auto visit_state = [&](const KeyRange& part, const Visitor& next) {
      return overrides_->state.visit_range(part, direction, next, mode, policy);
    };
    return overrides_->changes.visit_merged(range, direction, std::cref(visit_state), visitor);
  }
  return may_block(mode) ? visit_merged(range, direction, visitor, mode, policy)
                         : visit_inline(range, direction, visitor, mode, policy);
}

Status Snapshot::visit_inline(const KeyRange& range, Direction direction, const Visitor& visitor,
                              ReadMode mode, CachePolicy policy) const {
  TombstoneLimit limit(store_->options_.max_inline_tombstones);
  absl::InlinedVector<char, 64> last_key;
  const auto visit = [&](std::string_view key, std::string_view value) {
    // An older source has ended early, so keys before this one may be missing.
    if (limit.is_reached()) return false;
    limit.restart_count();
    last_key.assign(key.begin(), key.end());
    return visitor(key, value);
  };
  Status status = visit_merged(range, direction, std::cref(visit), mode, policy);
  if (!limit.is_reached()) return status;
  TombstoneSpan span{range, direction};
  if (!last_key.empty()) {
    const std::string key(last_key.data(), last_key.size());
    span.range = direction == Direction::ascending ? KeyRange{key + '\0', range.end}
                                                   : KeyRange{range.begin, key};
  }
  Error error{ErrorCode::unavailable};
  if (store_->report_tombstones(std::move(span))) error.detail = pending_collapse_detail;
  return error;
}

Status Snapshot::visit_merged(const KeyRange& range, Direction direction, const Visitor& visitor,
                              ReadMode mode, CachePolicy policy) const {
  const auto visit_base = [&](const KeyRange& part, const Visitor& next) {
    if (direction == Direction::descending) return base_->visit_range(part, direction, mode, next);
    return caches_->scans.visit_range({*base_, base_version_, part, mode, policy}, next);
  };
  const auto visit_frozen = [&](const KeyRange& part, const Visitor& next) {
    return frozen_.visit_merged(part, direction, std::cref(visit_base), next);
  };
  return active_.visit_merged(range, direction, std::cref(visit_frozen), visitor);
}

Result<std::uint64_t> Snapshot::compute_digest(const KeyRange& range) const {
  std::uint64_t digest = 0;
  RETURN_IF_ERROR(
      visit_range(range, Direction::ascending, [&](std::string_view key, std::string_view value) {
        digest = compute_checksum(value, compute_checksum(key, digest));
        return true;
      }));
  return digest;
}

}  // namespace waybill::storage
