#include "storage/snapshot.h"

namespace waybill::storage {

Result<Value> Snapshot::get(std::string_view key, ReadMode mode) const {
  if (auto value = cached_values_.find(key)) return *std::move(value);
  if (auto value = active_.find(key)) return *std::move(value);
  if (auto value = frozen_.find(key)) return *std::move(value);
  return base_->get(key, mode, CachePolicy::keep);
}

Status Snapshot::visit_range(const KeyRange& range, Direction direction, const Visitor& visitor,
                             ReadMode mode, CachePolicy policy) const {
  // The empty key holds the store's metadata.
  if (range.begin.empty()) {
    return visit_range({std::string(1, '\0'), range.end}, direction, visitor, mode, policy);
  }
  if (range.is_empty()) return {};
  const auto visit_base = [&](const KeyRange& part, const Visitor& next) {
    if (direction == Direction::descending) return base_->visit_range(part, direction, mode, next);
    return scan_cache_->visit_range({*base_, base_version_, part, mode, policy}, next);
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
