#pragma once

#include <string>

#include "base/result.h"

namespace waybill::cli {

// Runs the clusterStatus command on a router of `uri_text`, and returns its BSON reply. Blocks.
Result<std::string> fetch_router_status(const std::string& uri_text);

}  // namespace waybill::cli
