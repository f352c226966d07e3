#include "node/cluster_observer.h"

#include "messages/config_methods.h"
#include "messages/shard_record.h"

namespace waybill::node {
namespace {

// The first query of each member needs a TLS handshake, and one thread performs them all.
constexpr Duration handshake_time_per_set = 30ms;

}  // namespace

ClusterObserver::ClusterObserver(Runtime& runtime, rpc::Client& client,
                                 replication::ReplicaSet config_set)
    : runtime_(runtime), client_(client), config_client_(runtime, client, std::move(config_set)) {}

Task<Result<messages::ListShardsReply>> ClusterObserver::list_shards() {
  const messages::ListShardsRequest request;
  // Long enough to get past two paused members.
  const MonotonicTime deadline = runtime_.get_deadline_after(3 * status_timeout);
  auto reply = co_await config_client_.call_any_member(messages::config_methods::list_shards,
                                                       request, deadline);
  if (!reply.ok()) co_return reply;
  config_client_.expect_set_id(reply->config_set_id());
  known_shards_ = *reply;
  co_return reply;
}

Task<std::string> ClusterObserver::describe_members() {
  const auto shards = co_await list_shards();
  std::vector<replication::ReplicaSet> replica_sets;
  replica_sets.push_back(config_client_.get_replica_set());
  for (const auto& shard : known_shards_.shards())
    replica_sets.push_back(messages::make_replica_set(shard));
  const Duration timeout = status_timeout + std::ssize(replica_sets) * handshake_time_per_set;
  std::vector<MemberReport> reports =
      co_await query_members(runtime_, client_, replica_sets, runtime_.get_deadline_after(timeout));

  // After a member was replaced, the set's own members know it before the settings or the catalog.
  if (adopt_reported_members(replica_sets, reports)) {
    reports = co_await query_members(runtime_, client_, std::move(replica_sets),
                                     runtime_.get_deadline_after(timeout));
  }

  document::Builder builder;
  builder.append_string("cluster_id", client_.get_identity().cluster_id);
  if (!shards.ok()) {
    builder.append_string("error",
                          "the config service did not list the shards: " + shards.error().message);
  }
  builder.begin_array("nodes");
  for (const MemberReport& report : reports) {
    append_member_fields(builder.begin_document(""), report);
    builder.end_nested();
  }
  co_return builder.end_nested().finish();
}

}  // namespace waybill::node
