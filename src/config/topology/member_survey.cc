#include "config/topology/member_survey.h"

#include <algorithm>

#include "messages/shard_record.h"
#include "replication/membership.h"

namespace waybill::config {
namespace {

using replication::Member;
using replication::ReplicaSet;
using DomainsByName = std::map<std::string, std::string>;

Task<> survey_member(const Context& context, rpc::Peer peer, SetSurvey& survey,
                     DomainsByName& domains) {
  Result<replication::MemberStatus> status = co_await context.shards.get_member_status(peer);
  if (!status.ok() || status->replica_set().name() != survey.replica_set.name()) co_return;
  survey.answering_names.insert(peer.name);
  if (status->state() == "primary" && (!survey.primary || survey.primary->term() < status->term()))
    survey.primary = *std::move(status);
  const Result<messages::NodeStatus> node = co_await context.shards.get_node_status(peer);
  if (node.ok()) domains[peer.name] = node->failure_domain();
}

Task<> survey_set(const Context& context, SetSurvey& survey) {
  DomainsByName domains;
  // The primary may list members that the catalog does not list yet.
  for (bool has_new_member = true; std::exchange(has_new_member, false);) {
    TaskGroup polls(context.runtime);
    for (const Member& member : survey.replica_set.members()) {
      if (!domains.try_emplace(member.name(), member.failure_domain()).second) continue;
      has_new_member = true;
      const rpc::Peer peer{member.name(), member.address(), survey.replica_set.id()};
      polls.spawn(survey_member(context, peer, survey, domains));
    }
    co_await polls.wait_until_empty();
    if (survey.primary && survey.primary->replica_set().id() == survey.replica_set.id())
      survey.replica_set = survey.primary->replica_set();
  }
  for (Member& member : *survey.replica_set.mutable_members())
    member.set_failure_domain(domains.at(member.name()));
}

// Returns whether any of `records` has changed.
bool update_domains(const ReplicaSet& surveyed,
                    google::protobuf::RepeatedPtrField<messages::ShardMember>& records) {
  bool has_changed = false;
  for (messages::ShardMember& record : records) {
    const Member* member = replication::find_member(surveyed, record.name());
    if (member == nullptr || member->failure_domain() == record.failure_domain()) continue;
    record.set_failure_domain(member->failure_domain());
    has_changed = true;
  }
  return has_changed;
}

}  // namespace

std::vector<ReplicaSet> list_replica_sets(const Context& context) {
  std::vector<ReplicaSet> sets{context.log.get_replica().get_replica_set()};
  const auto& records = context.catalog.cluster.config_members();
  for (Member& member : *sets.front().mutable_members()) {
    const auto record = std::ranges::find(records, member.name(), &messages::ShardMember::name);
    member.set_failure_domain(record == records.end() ? "" : record->failure_domain());
  }
  for (const auto& [id, shard] : context.catalog.shards)
    sets.push_back(messages::make_replica_set(shard));
  return sets;
}

Task<ClusterSurvey> survey_members(const Context& context) {
  ClusterSurvey survey;
  TaskGroup polls(context.runtime);
  for (ReplicaSet& set : list_replica_sets(context)) {
    SetSurvey& added = survey[set.name()];
    added.replica_set = std::move(set);
    polls.spawn(survey_set(context, added));
  }
  co_await polls.wait_until_empty();
  co_return survey;
}

Plan plan_domain_records(const Context& context, const ClusterSurvey& survey) {
  const Catalog& catalog = context.catalog;
  CatalogChange change;
  for (const auto& [id, shard] : catalog.shards) {
    const auto surveyed = survey.find(shard.name());
    messages::ShardRecord record = shard;
    if (surveyed == survey.end() ||
        !update_domains(surveyed->second.replica_set, *record.mutable_members())) {
      continue;
    }
    *change.add_shards() = std::move(record);
    edit_cluster(catalog, change).set_shards_version(catalog.cluster.shards_version() + 1);
  }
  messages::ShardRecord config_set =
      messages::make_shard_record(list_replica_sets(context).front());
  if (update_domains(survey.at(config_set.name()).replica_set, *config_set.mutable_members()))
    *edit_cluster(catalog, change).mutable_config_members() = config_set.members();
  return change;
}

}  // namespace waybill::config
