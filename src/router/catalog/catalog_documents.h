#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "messages/config.pb.h"
#include "router/services.h"

// MongoDB's representation of catalog records.
namespace waybill::router {

// Returns 16 bytes that differ between incarnations and between clusters.
std::string make_collection_uuid(const Services& services, std::uint64_t incarnation);
document::ObjectId make_collection_epoch(std::uint64_t incarnation);
// Returns the BSON timestamp whose seconds are the routing version.
inline std::uint64_t make_version_timestamp(RoutingVersion version) {
  return to_underlying(version) << 32U;
}

// Returns the document of listShards and config.shards.
std::string describe_shard(const messages::ShardRecord& shard);

inline std::int64_t count_indexes(const routing::CollectionMetadata& metadata) {
  return metadata.indexes_size() + 1;
}

}  // namespace waybill::router
