#include "node/cluster_observer.h"

#include "messages/config_methods.h"
#include "messages/router_relay_methods.h"
#include "messages/settings_methods.h"
#include "messages/shard_record.h"
#include "messages/spare_methods.h"
#include "node/cluster_problems.h"
#include "node/settings.h"
#include "node/settings_report.h"
#include "node/spare_report.h"

namespace waybill::node {
namespace {

// The first query of each member needs a TLS handshake, and one thread performs them all.
constexpr Duration handshake_time_per_set = 30ms;

}  // namespace

ClusterObserver::ClusterObserver(Runtime& runtime, rpc::Client& client,
                                 replication::ReplicaSet config_set)
    : runtime_(runtime), client_(client), config_client_(runtime, client, std::move(config_set)) {
  config_client_.follow_members();
}

Task<Result<messages::ListShardsReply>> ClusterObserver::list_shards() {
  messages::ListShardsRequest request;
  // Long enough to get past two paused members.
  const MonotonicTime deadline = runtime_.get_deadline_after(3 * status_timeout);
  auto reply = co_await config_client_.call_any_member(messages::config_methods::list_shards,
                                                       request, deadline);
  if (!reply.ok()) co_return reply;
  // An empty list is a critical problem, and a follower may only lag behind the first addShard.
  if (reply->shards().empty()) {
    request.set_is_linearizable(true);
    request.set_skips_verification(true);
    auto current = co_await config_client_.call_primary_idempotent(
        messages::config_methods::list_shards, request,
        runtime_.get_deadline_after(status_timeout));
    if (current.ok()) reply = std::move(current);
  }
  // The client must not expect that identifier, because the node's other parts use it too, and
  // recover-config replaces the config service.
  if (reply->shards().empty() && !known_shards_.shards().empty() &&
      reply->config_set_id() != known_shards_.config_set_id()) {
    co_return make_error(ErrorCode::wrong_peer, "config has id={:016x}, expected id={:016x}",
                         reply->config_set_id(), known_shards_.config_set_id());
  }
  known_shards_ = *reply;
  co_return reply;
}

replication::ReplicaSet ClusterObserver::get_config_set() const {
  replication::ReplicaSet config_set = config_client_.get_replica_set();
  if (!known_shards_.shards().empty()) config_set.set_id(known_shards_.config_set_id());
  return config_set;
}

template <typename Request, typename Reply>
Task<Reply> ClusterObserver::ask_config_primary(rpc::Method<Request, Reply> method,
                                                const std::vector<MemberReport>& reports) {
  const Request request;
  for (const MemberReport& report : reports) {
    if (report.set_name != config_set_name || !report.status.ok() ||
        report.status->state() != "primary") {
      continue;
    }
    auto reply = co_await client_.call(method, report.peer, request,
                                       runtime_.get_deadline_after(status_timeout));
    if (reply.ok()) co_return *std::move(reply);
  }
  co_return Reply();
}

Task<messages::ListSparesReply> ClusterObserver::list_spares(
    const std::vector<MemberReport>& reports) {
  return ask_config_primary(messages::spare_methods::list_spares, reports);
}

Task<messages::ListSettingsReply> ClusterObserver::list_settings(
    const std::vector<MemberReport>& reports) {
  return ask_config_primary(messages::settings_methods::list_settings, reports);
}

Task<std::string> ClusterObserver::describe_members() {
  const auto shards = co_await list_shards();
  std::vector<replication::ReplicaSet> replica_sets;
  replica_sets.push_back(get_config_set());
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

  // Only the primary knows that the catalog awaits a confirmation.
  const messages::ListShardsReply primary_list =
      co_await ask_config_primary(messages::config_methods::list_shards, reports);
  if (!primary_list.refusal().empty()) known_shards_.set_refusal(primary_list.refusal());
  const messages::ListSparesReply spares = co_await list_spares(reports);
  const messages::ListSettingsReply settings = co_await list_settings(reports);

  document::Builder builder;
  builder.append_string("cluster_id", client_.get_identity().cluster_id);
  append_cluster_fields(builder, reports);
  append_settings(builder, settings);
  std::vector<Problem> problems =
      find_problems(reports, known_shards_.config_set_id() != 0 ? &known_shards_ : nullptr);
  if (!shards.ok()) {
    const std::string error =
        "the config service did not list the shards: " + shards.error().message;
    builder.append_string("error", error);
    problems.insert(problems.begin(), {true, error});
  }
  append_replacements(builder, spares, problems);
  append_problems(builder, problems);
  builder.begin_array("nodes");
  for (const MemberReport& report : reports) {
    append_member_fields(builder.begin_document(""), report);
    builder.end_nested();
  }
  for (const messages::ShardMember& spare : spares.spares()) {
    append_spare_fields(builder.begin_document(""), spare, "running");
    builder.end_nested();
  }
  co_return builder.end_nested().finish();
}

Task<Result<std::map<std::string, bool>>> ClusterObserver::list_routers() {
  namespace relay = messages::router_relay;
  messages::BroadcastRequest request;
  request.mutable_instruction()->set_id(runtime_.generate_random() | 1);
  const MonotonicTime deadline =
      runtime_.get_deadline_after(relay::answer_timeout + status_timeout);
  CO_ASSIGN_OR_RETURN(const messages::BroadcastReply reply,
                      co_await config_client_.call_any_member(relay::broadcast, request, deadline));
  // The former process of a restarted router stays listed for a while, without answering.
  std::map<std::string, bool> answers;
  for (const auto& answer : reply.answers()) answers[answer.router_name()] |= answer.has_answered();
  co_return answers;
}

Task<Result<std::string>> ClusterObserver::describe_routers() {
  CO_ASSIGN_OR_RETURN(const auto answers, co_await list_routers());
  document::Builder builder;
  builder.begin_array("routers");
  for (const auto& [name, has_answered] : answers) {
    builder.begin_document("")
        .append_string("name", name)
        .append_string("state", has_answered ? "running" : "unreachable")
        .end_nested();
  }
  co_return builder.end_nested().finish();
}

}  // namespace waybill::node
