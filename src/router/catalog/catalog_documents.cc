#include "router/catalog/catalog_documents.h"

#include "document/value.h"

namespace waybill::router {

std::string make_collection_uuid(const Services& services, std::uint64_t incarnation) {
  std::string uuid;
  append_big_endian(uuid, compute_checksum(services.rpc_client.get_identity().cluster_id));
  append_big_endian(uuid, incarnation);
  return uuid;
}

document::ObjectId make_collection_epoch(std::uint64_t incarnation) {
  return document::make_object_id(0, incarnation);
}

std::string describe_shard(const messages::ShardRecord& shard) {
  std::string host = shard.name();
  for (const messages::ShardMember& member : shard.members()) {
    host += host.size() == shard.name().size() ? '/' : ',';
    host += member.address();
  }
  document::Builder builder;
  builder.append_string("_id", shard.name()).append_string("host", host).append_int32("state", 1);
  if (shard.is_draining()) builder.append_boolean("draining", true);
  if (!shard.zones().empty()) {
    builder.begin_array("tags");
    for (const std::string& zone : shard.zones()) builder.append_string("", zone);
    builder.end_nested();
  }
  return builder.finish();
}

}  // namespace waybill::router
