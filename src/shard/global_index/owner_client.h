#pragma once

#include <map>
#include <memory>
#include <set>

#include "messages/global_index.pb.h"
#include "routing/routing_cache.h"
#include "runtime/task_group.h"
#include "shard/transaction/shard_peers.h"

namespace waybill::shard {

// Sends each item of a request to the primary that owns its key, as a router does, and returns the
// results in the order of the items. An internal error becomes `unavailable`, and names the shard.
class OwnerClient {
 public:
  // `context` is first used by the methods.
  OwnerClient(Runtime& runtime, LogContext& context, rpc::Client& client);

  // Fails with namespace_not_found if the entry collection has been dropped.
  Task<Result<messages::WriteEntriesReply>> write_entries(std::string collection_name,
                                                          messages::WriteEntriesRequest request,
                                                          MonotonicTime deadline);
  // Fails with namespace_not_found unless the name has request.header.incarnation.
  Task<Result<messages::CheckHoldersReply>> check_holders(std::string collection_name,
                                                          messages::CheckHoldersRequest request,
                                                          MonotonicTime deadline);
  // Returns the name that the config service lists for `incarnation`.
  Task<Result<std::string>> find_collection_name(IncarnationId incarnation, MonotonicTime deadline);

 private:
  template <typename Request, typename Reply>
  Task<Result<Reply>> call_owners(rpc::Method<Request, Reply> method, std::string name,
                                  Request request, MonotonicTime deadline);
  template <typename Request, typename Reply>
  Task<Result<Reply>> call_owner(rpc::Method<Request, Reply> method, ShardId shard,
                                 const Request& request, MonotonicTime deadline);
  // Succeeds if the request may be sent again.
  Task<Status> recover_from_failure(const std::string& name, routing::RoutingPosition position,
                                    Error error, MonotonicTime deadline);
  Task<Status> load_shards(MonotonicTime deadline);
  // The shard that did not answer may have been removed, reset or given new members.
  Task<> refresh_after_failure(std::string name);

  Runtime& runtime_;
  ShardPeers peers_;
  routing::RoutingCache tables_;
  const LogContext& context_;
  // As the config service config_set_id_ lists them. Another one's versions are not comparable.
  std::map<ShardId, std::shared_ptr<const messages::ShardRecord>> shards_;
  std::uint64_t config_set_id_ = 0;
  std::uint64_t shards_version_ = 0;
  Mutex load_mutex_;
  std::set<std::string> refreshing_names_;
  TaskGroup tasks_;
};

}  // namespace waybill::shard
