#pragma once

// What the commands on a collection's indexes share.

#include <span>

#include "messages/config.pb.h"
#include "query/index_specification.h"
#include "router/context.h"

namespace waybill::router {

// A command that may answer from the list alone passes `waits_for_index_change`, so that it
// confirms no change that some owner lacks. Fails with namespace_not_found.
Task<Result<messages::CollectionSummary>> read_summary(Context& context,
                                                       bool waits_for_index_change,
                                                       bool allows_view = false);

struct IndexCreation {
  std::int64_t previous_count = 0;
  std::int64_t new_count = 0;
  bool has_created_collection = false;
};

// Builds those of `indexes` that the request's collection lacks, which it creates if necessary.
Task<Result<IndexCreation>> create_indexes(Context& context,
                                           const std::vector<query::IndexSpecification>& indexes);

// Returns the one index that stands for the shard key and cannot be dropped, or null. Of several on
// its fields, that is the one which is unique exactly if the shard key is.
const query::IndexSpecification* find_shard_key_index(
    const routing::CollectionMetadata& metadata,
    std::span<const query::IndexSpecification> indexes);

}  // namespace waybill::router
