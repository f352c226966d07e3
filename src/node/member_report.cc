#include "node/member_report.h"

#include <algorithm>

#include "messages/failure_domain.h"
#include "messages/node_methods.h"
#include "node/settings.h"
#include "node/version.h"
#include "replication/membership.h"
#include "replication/methods.h"
#include "runtime/network.h"
#include "runtime/task_group.h"

namespace waybill::node {
namespace {

Task<MemberReport> query_member(rpc::Client& client, std::string set_name,
                                replication::Member member, MonotonicTime deadline) {
  rpc::Peer peer = replication::to_peer(member);
  const replication::Empty request;
  auto status = co_await client.call(replication::get_status_method, peer, request, deadline);
  if (status.ok() && (status->name() != peer.name || status->replica_set().name() != set_name)) {
    status =
        make_error(ErrorCode::wrong_peer, "the node at {} is {} of {}, not {} of {}", peer.address,
                   status->name(), status->replica_set().name(), peer.name, set_name);
  }
  MemberReport report{std::move(set_name), std::move(peer), std::move(status)};
  report.logged_domain = member.failure_domain();
  report.is_non_voting = member.is_non_voting();
  if (!report.status.ok()) co_return report;
  auto node = co_await client.call(messages::get_node_status_method, report.peer, {}, deadline);
  if (!node.ok()) co_return report;
  report.node = *std::move(node);
  report.release = report.node.release().empty() ? unreported_release : report.node.release();
  co_return report;
}

bool adopt_newest_members(replication::ReplicaSet& replica_set,
                          const std::vector<MemberReport>& reports) {
  const replication::ReplicaSet* newest = &replica_set;
  for (const MemberReport& report : reports) {
    if (report.set_name == replica_set.name() && report.status.ok() &&
        report.status->replica_set().version() > newest->version()) {
      newest = &report.status->replica_set();
    }
  }
  const auto get_key = [](const replication::Member& member) {
    return std::pair<std::string_view, bool>(member.name(), member.is_non_voting());
  };
  if (std::ranges::equal(newest->members(), replica_set.members(), {}, get_key, get_key)) {
    return false;
  }
  replica_set = *newest;
  return true;
}

}  // namespace

std::string MemberReport::get_failure_domain() const {
  if (!status.ok() && !logged_domain.empty()) return logged_domain;
  return messages::get_failure_domain(node, peer.address);
}

bool MemberReport::awaits_consent() const {
  return status.ok() && replication::awaits_consent(*status);
}

Task<std::vector<MemberReport>> query_members(Runtime& runtime, rpc::Client& client,
                                              std::vector<replication::ReplicaSet> replica_sets,
                                              MonotonicTime deadline) {
  std::vector<Task<MemberReport>> queries;
  for (const replication::ReplicaSet& replica_set : replica_sets) {
    for (const replication::Member& member : replica_set.members()) {
      queries.push_back(query_member(client, replica_set.name(), member, deadline));
    }
  }
  co_return co_await when_all(runtime, std::move(queries));
}

bool adopt_reported_members(std::vector<replication::ReplicaSet>& replica_sets,
                            const std::vector<MemberReport>& reports) {
  bool has_changed = false;
  for (replication::ReplicaSet& replica_set : replica_sets) {
    has_changed |= adopt_newest_members(replica_set, reports);
  }
  return has_changed;
}

void append_cluster_fields(document::Builder& builder, const std::vector<MemberReport>& reports) {
  const replication::ReplicaSet* newest = nullptr;
  for (const MemberReport& report : reports) {
    if (report.set_name != config_set_name || !report.status.ok()) continue;
    const replication::ReplicaSet& config_set = report.status->replica_set();
    if (config_set.id() != 0 &&
        (newest == nullptr || newest->cluster_version() < config_set.cluster_version())) {
      newest = &config_set;
    }
  }
  if (newest == nullptr) return;
  builder.append_string("cluster_version",
                        get_cluster_version_name(replication::get_cluster_version(*newest)));
  if (!newest->cluster_uuid().empty())
    builder.append_string("cluster_uuid", newest->cluster_uuid());
}

void append_member_fields(document::Builder& builder, const MemberReport& report) {
  const bool is_config = report.set_name == config_set_name;
  builder.append_string("name", report.peer.name)
      .append_string("role", get_role_name(is_config ? Role::config : Role::shard));
  if (!is_config) builder.append_string("shard", report.set_name);
  builder.append_string("state", report.status.ok() ? report.status->state() : "unreachable")
      .append_string("address", report.peer.address);
  if (report.is_non_voting) builder.append_boolean("non_voting", true);
  if (const auto address = parse_address(report.peer.address); address.ok()) {
    builder.append_int32("port", address->port);
  }
  if (!report.status.ok()) {
    builder.append_string("error", report.status.error().message);
    if (!report.logged_domain.empty())
      builder.append_string("failure_domain", report.logged_domain);
    return;
  }

  const replication::MemberStatus& status = *report.status;
  const auto append_count = [&](std::string_view name, std::uint64_t count) {
    builder.append_integer(name, static_cast<std::int64_t>(count));
  };
  builder.append_string("failure_domain", report.get_failure_domain());
  if (!report.release.empty()) builder.append_string("release", report.release);
  append_count("term", status.term());
  append_count("applied_index", status.applied_index());
  append_count("last_index", status.last_index());
  append_count("log_bytes", status.log_bytes());
  if (status.state() == "follower") append_count("lag_ms", status.lag_ms());
  if (status.rebuild_total_bytes() > 0) {
    append_count("rebuild_copied_bytes", status.rebuild_copied_bytes());
    append_count("rebuild_total_bytes", status.rebuild_total_bytes());
  }
  if (!status.waiting_for().empty()) builder.append_string("waiting_for", status.waiting_for());
  if (!status.damage().empty()) builder.append_string("damage", status.damage());
}

}  // namespace waybill::node
