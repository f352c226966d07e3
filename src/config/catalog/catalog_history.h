#pragma once

#include "config/catalog/catalog.h"

namespace waybill::config {

// Gives `change` the next version of ClusterRecord.history, in epoch `epoch_id`, if its loss could
// cause a wrong answer.
void add_catalog_version(const Catalog& catalog, std::uint64_t epoch_id, CatalogChange& change);

}  // namespace waybill::config
