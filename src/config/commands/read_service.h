#pragma once

#include "config/catalog/large_delta_encoder.h"
#include "config/context.h"
#include "messages/change_tail.h"
#include "rpc/server.h"

namespace waybill::config {

// Answers the requests that only read the catalog. Their contracts are in config.proto.
class ReadService {
 public:
  ReadService(const Context& context, rpc::Server& server);

 private:
  Task<Result<routing::RoutingReply>> get_routing(const routing::RoutingRequest& request);
  Task<Result<messages::ListCollectionsReply>> list_collections(
      const messages::ListCollectionsRequest& request);
  Task<Result<messages::ListShardsReply>> list_shards(const messages::ListShardsRequest& request);
  Task<Result<messages::UserList>> list_users(const messages::ListUsersRequest& request);

  Task<Result<messages::ListMigrationsReply>> list_migrations();
  Task<Result<messages::ChangesReply>> read_changes(const messages::ChangesRequest& request);
  Task<Status> wait_until_verified(bool is_for_users = false);
  Task<Status> prepare_read(bool is_linearizable, bool skips_verification = false);
  // Keeps readers from finding no collection between the drop of a rename's target and the rename.
  // The caller must read the catalog before it suspends again.
  Task<Status> wait_until_readable(std::string_view name, bool waits_for_index_change = false);
  Task<> wait_for_minimum_position(const routing::RoutingRequest& request);
  HybridTime get_catalog_time() const;
  const routing::RoutingTable* find_table(std::string_view name) const;

  const Context& context_;
  Counter& delta_request_count_;
  Counter& full_request_count_;
  Counter& reply_bytes_;
  // Lets one large reply through per turn of the loop, so that heartbeats pass between them.
  Mutex large_reply_mutex_;
  LargeDeltaEncoder large_deltas_;
  messages::ChangeTail change_tail_;
};

}  // namespace waybill::config
