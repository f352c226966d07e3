#pragma once

#include "router/read/query_plan.h"

namespace waybill::router {

// Returns the scan of a plan that asks for a few nearest documents, or null for any other plan. It
// repeats the scan with a growing $maxDistance until that has enough matches, and returns only
// those of the last one. So a document that moves meanwhile is returned once, as by any other scan.
std::unique_ptr<DocumentSource> make_near_scan(const QueryPlan& plan);

// Returns the field for a $geoNear without `key`: that of the collection's one geospatial index.
Task<Result<std::string>> find_near_path(Context& context, std::string collection_name);

}  // namespace waybill::router
