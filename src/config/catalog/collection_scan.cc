#include "config/catalog/collection_scan.h"

namespace waybill::config {

CollectionScan::CollectionScan(CatalogLog& log, std::string prefix)
    : catalog_(log.get_catalog()), prefix_(std::move(prefix)), position_(prefix_) {
  log.add_listener(*this);
}

std::optional<std::string> CollectionScan::take_next_name() {
  if (position_) {
    const auto next = catalog_.collections.lower_bound(*position_);
    if (next != catalog_.collections.end() && next->first.starts_with(prefix_)) {
      position_ = next->first + '\0';
      return next->first;
    }
    position_.reset();
  }
  if (changed_names_.empty()) return std::nullopt;
  return std::move(changed_names_.extract(changed_names_.begin()).value());
}

void CollectionScan::observe_change(const CatalogChange& change) {
  for (const CollectionChange& changed : change.collections())
    add_changed_name(changed.record().metadata().name());
  for (const std::string& name : change.removed_collections()) add_changed_name(name);
}

void CollectionScan::add_changed_name(const std::string& name) {
  if (name.starts_with(prefix_) && (!position_ || name < *position_)) changed_names_.insert(name);
}

}  // namespace waybill::config
