#pragma once

#include <string>
#include <vector>

#include "document/builder.h"
#include "messages/node.pb.h"
#include "replication/administration.pb.h"
#include "rpc/client.h"

namespace waybill::node {

// One member's answer to a status request.
struct MemberReport {
  std::string set_name;
  rpc::Peer peer;
  Result<replication::MemberStatus> status;
  // Empty if the member did not answer.
  messages::NodeStatus node;
  // Likewise.
  std::string release;
  // From the catalog, for a member that does not answer. May be empty.
  std::string logged_domain;
  bool is_non_voting = false;

  std::string get_failure_domain() const;
  // Only an operator's consent to a loss prevents the member's election.
  bool awaits_consent() const;
};

// Asks all members of `replica_sets` at once. The reports are in the order of the members.
Task<std::vector<MemberReport>> query_members(Runtime& runtime, rpc::Client& client,
                                              std::vector<replication::ReplicaSet> replica_sets,
                                              MonotonicTime deadline);

// Updates each set to the newest membership in `reports`. Returns whether any member changed.
bool adopt_reported_members(std::vector<replication::ReplicaSet>& replica_sets,
                            const std::vector<MemberReport>& reports);

// Appends `cluster_version` and `cluster_uuid`, as far as the config members in `reports` know
// them.
void append_cluster_fields(document::Builder& builder, const std::vector<MemberReport>& reports);

// Appends the fields of one element of `nodes` in `waybill cluster status --json`.
void append_member_fields(document::Builder& builder, const MemberReport& report);

}  // namespace waybill::node
