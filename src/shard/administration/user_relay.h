#pragma once

#include "messages/config.pb.h"
#include "replication/replica_set_client.h"
#include "shard/state/contexts.h"

namespace waybill::shard {

// Forwards config_methods::list_users for a router that cannot reach the config service, so that
// such a router does not go on serving a dropped user. Any member does this.
class UserRelay {
 public:
  UserRelay(LogContext& context, rpc::Client& client);

  Task<Result<messages::ListUsersReply>> list_users(const messages::ListUsersRequest& request);

 private:
  LogContext& context_;
  replication::ReplicaSetClient config_;
};

}  // namespace waybill::shard
