#pragma once

// Decides which dead members to replace, and with which spares.

#include <map>
#include <set>
#include <string>
#include <vector>

#include "messages/spares.pb.h"

namespace waybill::config {

struct SurveyedMember {
  messages::ShardMember node;
  // It did not answer the config primary.
  bool is_absent = false;
  // It has also been silent to its set's primary, for dead_member_timeout.
  bool is_dead = false;
};

struct SurveyedSet {
  std::string name;
  std::vector<SurveyedMember> members;
  // It has a primary, and no Replacement.
  bool accepts_replacement = false;
  // If an operator or a lost config service has begun a change of the members: how to finish it.
  std::string unfinished_change;
  // Spares that have these names cannot join it.
  std::set<std::string> removed_names;
};

struct ReplacementPlan {
  // Without set_id.
  std::vector<messages::Replacement> replacements;
  // The absent members that are part of an outage, and so may return. Their timeouts start again.
  std::set<std::string> outage_member_names;
  // See ListSparesReply.
  std::vector<std::string> obstacles;
};

// True if plan_replacements could choose one of `spares` for that member of `set`.
bool can_replace(const SurveyedSet& set, const std::string& dead_name,
                 std::vector<messages::ShardMember> spares);

// Starts at most `max_count` replacements, one per set and in the order of `sets`. `spares` have
// answered and have no assignment.
ReplacementPlan plan_replacements(const std::vector<SurveyedSet>& sets,
                                  std::vector<messages::ShardMember> spares, std::size_t max_count);

}  // namespace waybill::config
