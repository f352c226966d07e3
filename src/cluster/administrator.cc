#include "cluster/administrator.h"

#include <algorithm>

#include "cluster/node_process.h"
#include "messages/catalog_command.h"
#include "messages/config_methods.h"
#include "messages/shard_record.h"
#include "replication/membership.h"
#include "replication/methods.h"

namespace waybill::cluster {
namespace {

constexpr Duration operation_timeout = 30s;
constexpr Duration progress_interval = 5s;

Result<rpc::Peer> find_peer(const replication::ReplicaSet& replica_set, const std::string& name) {
  const replication::Member* member = replication::find_member(replica_set, name);
  if (member != nullptr) return rpc::Peer{name, member->address()};
  return make_error(ErrorCode::node_not_found, "'{}' is not a member of {}", name,
                    replica_set.name());
}

template <typename T>
Status discard_value(Result<T> result) {
  return result.ok() ? Status() : std::move(result).error();
}

Status check_failure_domain(std::vector<node::MemberReport> members,
                            const std::string& removed_name, const node::MemberReport& added) {
  std::erase_if(members, [&](const node::MemberReport& member) {
    return member.peer.name == removed_name || member.peer.name == added.peer.name;
  });
  const std::string domain = added.get_failure_domain();
  const auto is_in_domain = [&](const auto& member) {
    return member.get_failure_domain() == domain;
  };
  const auto neighbour = std::ranges::find_if(members, is_in_domain);
  // A set that is in one domain anyway loses nothing. The caller reports an unreachable member.
  if (neighbour == members.end() || std::ranges::all_of(members, is_in_domain) ||
      !added.status.ok())
    return {};
  return make_error(ErrorCode::invalid_replica_set_config,
                    "{} and {} would both be in the failure domain {}, whose loss would stop {}; "
                    "choose another host, or pass --allow-shared-domain",
                    added.peer.name, neighbour->peer.name, domain, neighbour->set_name);
}

}  // namespace

Result<std::unique_ptr<Administrator>> Administrator::connect(const node::Settings& settings) {
  if (settings.cluster_id.empty() || settings.config_members.members().empty()) {
    return make_error(ErrorCode::invalid_options,
                      "the settings 'cluster_id' and 'config_members' are required");
  }
  std::unique_ptr<Administrator> administrator(new Administrator(settings));
  RETURN_IF_ERROR(administrator->reload_credentials());
  return administrator;
}

Status Administrator::reload_credentials() {
  ASSIGN_OR_RETURN(const auto credentials, enable_credentials(runtime_, settings_));
  if (credentials) {
    validity_ = credentials->validity;
    monitoring_token_ = credentials->monitoring_token;
  }
  return {};
}

Administrator::Administrator(const node::Settings& settings)
    : settings_(settings),
      runtime_({.log_level = LogLevel::off}),
      client_(runtime_, {settings.cluster_id, "operator"}),
      observer_(runtime_, client_, node::make_config_set(settings)) {}

std::vector<node::MemberReport> Administrator::query_members(
    std::vector<replication::ReplicaSet> replica_sets) {
  return runtime_.run_task(node::query_members(runtime_, client_, std::move(replica_sets),
                                               runtime_.get_deadline_after(node::status_timeout)));
}

std::vector<node::Problem> Administrator::find_problems(
    const std::vector<node::MemberReport>& reports) {
  for (const node::MemberReport& report : reports) {
    if (report.set_name != node::config_set_name || !report.status.ok()) continue;
    const auto catalog =
        runtime_.run_task(client_.call(messages::config_methods::list_shards, report.peer, {},
                                       runtime_.get_deadline_after(node::status_timeout)));
    // A follower may not have applied the first shard's record yet.
    if (catalog.ok() && (!catalog->shards().empty() || report.status->state() == "primary")) {
      return node::find_problems(reports, &*catalog);
    }
  }
  return node::find_problems(reports, nullptr);
}

Result<replication::ReplicaSet> Administrator::find_replica_set(const std::string& name) {
  const auto shards = runtime_.run_task(observer_.list_shards());
  std::vector replica_sets{observer_.get_config_client().get_replica_set()};
  if (shards.ok()) {
    std::ranges::transform(shards->shards(), std::back_inserter(replica_sets),
                           messages::make_replica_set);
  }
  node::adopt_reported_members(replica_sets, query_members(replica_sets));
  for (replication::ReplicaSet& replica_set : replica_sets) {
    if (replica_set.name() == name || replication::find_member(replica_set, name) != nullptr)
      return replica_set;
  }
  RETURN_IF_ERROR(shards);
  return make_error(ErrorCode::node_not_found, "the cluster has no replica set or member '{}'",
                    name);
}

Status Administrator::register_shard(const replication::ReplicaSet& shard, bool accepts_data_loss) {
  messages::ListShardsRequest list_request;
  list_request.set_is_linearizable(true);
  ASSIGN_OR_RETURN(const messages::ListShardsReply list,
                   runtime_.run_task(observer_.get_config_client().call_primary_idempotent(
                       messages::config_methods::list_shards, list_request,
                       runtime_.get_deadline_after(operation_timeout))));
  messages::AddShardRequest request;
  request.set_min_shard_id(messages::get_min_shard_id(list, shard.name()));
  request.set_accepts_data_loss(accepts_data_loss);
  request.set_name(shard.name());
  for (const auto& member : shard.members()) request.add_addresses(member.address());
  messages::CatalogCommand command(runtime_, observer_.get_config_client(),
                                   messages::config_methods::add_shard, std::move(request));
  const auto added =
      runtime_.run_task(command.call_primary(runtime_.get_deadline_after(operation_timeout)));
  if (added.ok()) return {};
  if (added.error().code != ErrorCode::timeout) return added.error();
  std::vector<std::string> problems;
  for (node::Problem& problem : node::find_problems(query_members({shard}), nullptr)) {
    problems.push_back(std::move(problem.message));
  }
  if (problems.empty()) return added.error();
  return make_error(ErrorCode::timeout, "{}{}", fmt::join(problems, "\n  "),
                    accepts_data_loss ? "\nTo discard the shard's former data, stop its members, "
                                        "delete their restart markers and start them; see 'A lost "
                                        "replica set' in operations.md"
                                      : "");
}

Status Administrator::trust_disk(const replication::ReplicaSet& replica_set,
                                 const std::string& member_name) {
  ASSIGN_OR_RETURN(const rpc::Peer member, find_peer(replica_set, member_name));
  return discard_value(
      runtime_.run_task(client_.call(replication::trust_disk_method, member, replication::Empty(),
                                     runtime_.get_deadline_after(operation_timeout))));
}

Status Administrator::step_down(const replication::ReplicaSet& replica_set) {
  replication::ReplicaSetClient members(runtime_, client_, replica_set);
  return discard_value(
      runtime_.run_task(members.call_primary(replication::step_down_method, replication::Empty(),
                                             runtime_.get_deadline_after(operation_timeout))));
}

Status Administrator::replace_member(const replication::ReplicaSet& replica_set,
                                     const std::string& removed_name,
                                     const replication::Member& added, bool allows_shared_domain) {
  // After an interruption the set may have finished, while the config service has yet to learn it.
  if (!replication::is_voter(replica_set, added.name())) {
    RETURN_IF_ERROR(find_peer(replica_set, removed_name));
  }
  replication::ReplicaSet added_set;
  *added_set.add_members() = added;
  if (!allows_shared_domain) {
    RETURN_IF_ERROR(check_failure_domain(query_members({replica_set}), removed_name,
                                         query_members({added_set}).front()));
  }
  replication::ChangeMembersRequest request;
  *request.mutable_added() = added;
  request.set_removed_name(removed_name);
  request.set_timeout_ms(to_milliseconds(progress_interval));
  replication::ReplicaSetClient members(runtime_, client_, replica_set);
  while (true) {
    const node::MemberReport report = query_members({added_set}).front();
    if (!report.status.ok()) {
      return make_error(ErrorCode::unavailable, "the new member {} must be running at {}: {}",
                        added.name(), added.address(), report.status.error().message);
    }
    if (report.status->rebuild_total_bytes() > 0) {
      fmt::print(stderr, "{} has copied {} of {} MiB\n", added.name(),
                 report.status->rebuild_copied_bytes() / mebibyte,
                 report.status->rebuild_total_bytes() / mebibyte);
    }
    const MonotonicTime deadline = runtime_.get_deadline_after(operation_timeout);
    auto changed = runtime_.run_task(
        members.call_primary_idempotent(replication::change_members_method, request, deadline));
    // The primary's own timeout means that the new member is still catching up.
    const bool is_in_progress = !changed.ok() && changed.error().code == ErrorCode::timeout &&
                                runtime_.get_monotonic_time() < deadline;
    if (is_in_progress) continue;
    RETURN_IF_ERROR(changed);
    return changed->name() == node::config_set_name ? Status() : register_shard(*changed);
  }
}

}  // namespace waybill::cluster
