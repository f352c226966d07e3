#pragma once

#include <map>
#include <optional>
#include <set>

#include "messages/key_conversion.pb.h"
#include "replication/replica_set_client.h"
#include "routing/routing_table.h"
#include "shard/ownership/catalog.h"
#include "shard/state/contexts.h"

namespace waybill::shard {

// The owners of one collection, for its key conversion. No migration starts meanwhile.
class ConversionPeers {
 public:
  ConversionPeers(LogContext& context, rpc::Client& client, std::shared_ptr<const Schema> schema)
      : context_(context), client_(client), schema_(std::move(schema)) {}

  // See AdoptDocumentRequest.
  Task<Status> send_document(std::string key, storage::Value document);
  // Suspends until no owner holds a document for another one.
  Task<Status> wait_for_owners();

 private:
  Task<Status> load_owners();
  Task<Status> send_marks(ShardId owner);
  Task<Status> send_request(ShardId owner, messages::AdoptDocumentRequest request);
  MonotonicTime get_call_deadline() const;

  LogContext& context_;
  rpc::Client& client_;
  std::shared_ptr<const Schema> schema_;
  std::optional<routing::RoutingTable> table_;
  std::map<ShardId, std::unique_ptr<replication::ReplicaSetClient>> shards_;
  std::set<ShardId> owners_with_marks_;
};

// True if a document's key can cross a bound of the shard's ranges when it is converted.
bool has_crossable_bound(const Collection& collection);

}  // namespace waybill::shard
