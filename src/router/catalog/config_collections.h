#pragma once

#include <string>
#include <vector>

#include "router/context.h"

namespace waybill::router {

// Computes the documents of the collection `name` of the config database from the catalog. One that
// Waybill does not have is empty. `filter` only lets it skip documents; the caller applies it.
Task<Result<std::vector<std::string>>> read_config_collection(Context& context,
                                                              std::string_view name,
                                                              DocumentView filter);

}  // namespace waybill::router
