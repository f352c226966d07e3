#pragma once

#include <map>
#include <string>
#include <vector>

#include "config/topology/member_survey.h"
#include "config/topology/replacement_policy.h"
#include "config/topology/spare_progress.h"
#include "messages/spare_methods.h"

namespace waybill::config {

// Replaces the dead members of the shards and of the config service with spares.
//
// 1. The catalog logs a Replacement, which the spare finds with its next poll.
// 2. The spare stores that, and starts as an empty member of the set.
// 3. The set's primary adds it, waits until it has caught up, and removes the dead member.
// 4. One change logs the new members and the retirement, and deletes the Replacement.
//
// A spare that dies or stalls before its promotion is retired, and another one starts.
//
// Every step is idempotent, and follows from the catalog and the set's membership. So a new config
// primary continues a replacement. It needs a primary of the set, and so never gives up a write.
class MemberSupervisor {
 public:
  MemberSupervisor(const Context& context, rpc::Server& server);

  // Runs on the primary and never returns.
  Task<> run_rounds();

 private:
  struct Spare {
    messages::ShardMember node;
    MonotonicTime expiry_time;
  };

  // The rest of a term as primary starts again from this, so that a failover only delays it.
  struct TermState {
    // By name.
    std::map<std::string, Spare> spares;
    // By name: since when a member, or the spare of a Replacement, has answered nobody.
    std::map<std::string, MonotonicTime> absence_times;
    // By the name of a Replacement's spare, while it runs and its set has a primary.
    std::map<std::string, SpareProgress> spare_progress;
    // By the name of the dead member.
    std::map<std::string, int> stalled_spare_counts;
    ClusterSurvey survey;
    std::vector<std::string> obstacles;
  };

  Task<Result<messages::Assignment>> poll_assignment(
      const messages::PollAssignmentRequest& request);
  Task<Result<messages::CheckRetirementReply>> check_retirement(
      const messages::CheckRetirementRequest& request);
  Task<Result<messages::ListSparesReply>> list_spares();
  Task<Result<replication::Empty>> retire_members(const messages::RetireMembersRequest& request);

  Task<> run_round();
  // Returns the registered spares that have no assignment.
  std::vector<messages::ShardMember> list_free_spares();
  Task<> probe_spare(messages::ShardMember spare, std::vector<messages::ShardMember>& answering);
  // Returns whether the node has now been absent for dead_member_timeout.
  bool record_absence(const std::string& name, bool is_absent);
  SurveyedSet assess_set(const SetSurvey& survey);
  Task<> start_replacement(messages::Replacement replacement);
  Task<> advance_replacement(messages::Replacement replacement, bool has_other_spare);
  // Returns whether to retire the replacement's running spare, which has `status`, as stalled.
  bool check_stall(const messages::Replacement& replacement,
                   const replication::MemberStatus& status, bool has_other_spare);
  // Returns the membership without `removed_name`, or fails while that is unfinished.
  Task<Result<replication::ReplicaSet>> change_members(const SetSurvey& survey,
                                                       const messages::ShardMember* added,
                                                       std::string removed_name);
  // `members` is the committed membership that lacks `retired_name`.
  Task<> end_replacement(const messages::Replacement& replacement,
                         const replication::ReplicaSet& members, const std::string& retired_name);
  void publish_metrics(const std::vector<SurveyedSet>& sets);

  const Context& context_;
  TermState term_;
};

}  // namespace waybill::config
