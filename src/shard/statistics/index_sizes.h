#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "messages/shard_administration.pb.h"
#include "shard/ownership/schema.h"
#include "shard/state/contexts.h"

namespace waybill::shard {

// Returns the uncompressed bytes of the entries of each index that has entries, by its name. They
// are extrapolated from a sample of the documents in the segments of `statistics`.
Task<Result<std::map<std::string, std::uint64_t>>> estimate_index_sizes(
    LogContext& context, std::shared_ptr<const Schema> schema,
    const messages::CollectionStatistics& statistics);

}  // namespace waybill::shard
