#pragma once

#include <optional>
#include <set>
#include <string>

#include "config/catalog/catalog_log.h"

namespace waybill::config {

// Visits collections across suspensions: first each existing name in order, and then each name
// whose collection has been created, changed or removed since its visit. So whenever take_next_name
// returns nothing, the caller has seen the catalog's current state. Valid within one term as
// primary.
class CollectionScan : CatalogLog::Listener {
 public:
  // Selects the names that start with `prefix`.
  explicit CollectionScan(CatalogLog& log, std::string prefix = {});

  // The collection of that name may not exist.
  std::optional<std::string> take_next_name();

 private:
  void observe_change(const CatalogChange& change) override;
  void add_changed_name(const std::string& name);

  const Catalog& catalog_;
  std::string prefix_;
  // The lowest name that the first pass has not visited, until that pass ends.
  std::optional<std::string> position_;
  std::set<std::string> changed_names_;
};

}  // namespace waybill::config
