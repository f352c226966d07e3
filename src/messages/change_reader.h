#pragma once

#include <string_view>

#include "messages/changes.pb.h"
#include "replication/replica.h"
#include "replication/replica_set_client.h"

namespace waybill::messages {

// Served by shards and by the config service.
inline constexpr rpc::Method<ChangesRequest, ChangesReply> read_changes_method{
    180, WorkClass::bulk, rpc::Cancellation::at_any_time};

// Whether ChangesRequest.scope selects the collection `name`.
inline bool is_in_scope(std::string_view scope, std::string_view name) {
  const bool is_database = scope.find('.') + 1 == scope.size();
  return is_database ? name.starts_with(scope) : name == scope;
}

struct ChangeSource {
  Runtime& runtime;
  replication::Replica& replica;
  const ChangesRequest& request;
};

// Appends the selected changes of one command to the reply, with their ordinals but without times.
using ChangeDecoder = Task<Status> (*)(const ChangeSource& source, std::string_view payload,
                                       ChangesReply& reply);

Task<Result<ChangesReply>> read_changes(ChangeSource source, ChangeDecoder decode);

// Calls the primary, and the followers if its log no longer reaches back far enough.
Task<Result<ChangesReply>> fetch_changes(replication::ReplicaSetClient& client,
                                         ChangesRequest request, MonotonicTime deadline);

}  // namespace waybill::messages
