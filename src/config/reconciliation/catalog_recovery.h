#pragma once

#include "config/context.h"

namespace waybill::config {

// Serves a RecoverCatalogRequest. The catalog stays without shards until the last change, so an
// interrupted recovery is simply repeated.
Task<Result<messages::RecoverCatalogReply>> recover_catalog(
    const Context& context, const messages::RecoverCatalogRequest& request);

}  // namespace waybill::config
