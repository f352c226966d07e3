#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "config/context.h"

namespace waybill::config {

// What the members of one replica set have answered.
struct SetSurvey {
  // The primary's membership, or else the registered one. A member has the failure domain that it
  // has stated, or else the logged one.
  replication::ReplicaSet replica_set;
  std::optional<replication::MemberStatus> primary;
  std::set<std::string> answering_names;
};

// By set name.
using ClusterSurvey = std::map<std::string, SetSurvey>;

// Returns the config set and the registered shards, with their logged failure domains.
std::vector<replication::ReplicaSet> list_replica_sets(const Context& context);

// Asks every member of those sets.
Task<ClusterSurvey> survey_members(const Context& context);

// Logs the failure domains of `survey`, so that they are known while their members are down.
Plan plan_domain_records(const Context& context, const ClusterSurvey& survey);

}  // namespace waybill::config
