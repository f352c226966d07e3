#pragma once

#include <memory>
#include <optional>
#include <string>

#include "messages/cluster.pb.h"
#include "node/cluster_observer.h"
#include "node/cluster_problems.h"
#include "node/settings.h"
#include "runtime/real/real_runtime.h"
#include "security/certificates.h"

namespace waybill::cluster {

// An operator's connection to the config and shard members of a cluster on any hosts. Every
// operation blocks.
class Administrator {
 public:
  // Uses cluster_id, cluster_uuid, config_members and credentials_directory of any node's
  // `settings`.
  static Result<std::unique_ptr<Administrator>> connect(const node::Settings& settings);

  RealRuntime& get_runtime() { return runtime_; }
  // Fails if no TLS connection can succeed at this host's time.
  Status check_certificates() { return check_validity(validity_, runtime_.read_host_clock()); }
  // Reads the credentials again, for the connections that are opened from now on.
  Status reload_credentials();
  // Empty without credentials.
  const std::string& get_monitoring_token() const { return monitoring_token_; }
  // False for a read-only credential without client.pem, as release 0.3.0 issued them.
  bool can_serve_clients() const { return can_serve_clients_; }
  rpc::Client& get_client() { return client_; }
  node::ClusterObserver& get_observer() { return observer_; }

  std::vector<node::MemberReport> query_members(std::vector<replication::ReplicaSet> replica_sets);
  // Asks the members of the config service and of every shard that its primary lists.
  Result<std::vector<node::MemberReport>> query_cluster();
  // Compares `reports` with the catalog of a config member that has answered.
  std::vector<node::Problem> find_problems(const std::vector<node::MemberReport>& reports);
  // Returns the config set or the registered shard that has this name or a member with this name.
  // With `may_use_settings`, the shard of the settings counts if the config service does not
  // list it.
  Result<replication::ReplicaSet> find_replica_set(const std::string& name,
                                                   bool may_use_settings = false);

  // See messages/cluster.proto for these two. The first refuses settings that have a cluster_uuid.
  Result<messages::ClusterDescription> initialize_cluster();
  Result<messages::ClusterDescription> finalize_upgrade(
      const std::vector<std::string>& lost_shard_names);
  // See AcceptEmptyCatalogRequest.
  Status accept_empty_catalog(bool is_check);

  Status register_shard(const replication::ReplicaSet& shard);
  // Replaces the registered set of that name. See AddShardRequest.accepts_data_loss.
  Status reset_shard(const replication::ReplicaSet& successor, bool are_former_members_stopped);
  // Waits until the set has a primary, and then returns nullopt, or until only an operator's
  // consent to a loss prevents its election. Returns the status of the member that would win then.
  Result<std::optional<replication::MemberStatus>> find_pending_loss(
      const replication::ReplicaSet& replica_set);
  // `member_name` is a member of `replica_set`. Refuses a member on which it would have no effect,
  // and waits for the election if enough members can then vote.
  Status trust_disk(const replication::ReplicaSet& replica_set, const std::string& member_name);
  // Makes the set's primary hand its leadership to `successor_name`, or if that is empty to any
  // follower.
  Status step_down(const replication::ReplicaSet& replica_set, const std::string& successor_name);
  // Fails unless `name` is the only member of the set that runs.
  Result<replication::MemberStatus> query_sole_survivor(const replication::ReplicaSet& replica_set,
                                                        const std::string& name);
  // Makes that survivor and the running, empty members `added` the set, and retires the others.
  Status force_members(const replication::ReplicaSet& replica_set, const std::string& kept_name,
                       const replication::ReplicaSet& added);
  // Adds the running member `added`, waits until it has caught up, and removes `removed_name`.
  // Unless `allows_shared_domain`, refuses a member in the failure domain of one that remains.
  // If `removed_name` is the name of the set, which must lack a voter, it removes no member.
  Status replace_member(const replication::ReplicaSet& replica_set, const std::string& removed_name,
                        const replication::Member& added, bool allows_shared_domain = false);
  // Adds the running member `added`, and waits until it has caught up.
  Status add_non_voting_member(const replication::ReplicaSet& replica_set,
                               replication::Member added);
  // Precedes every command that may give up entries. Fails if a running non-voting member holds
  // one that all running members of `voters` lack.
  Status require_no_later_copy(const replication::ReplicaSet& voters);
  // Refuses a voter.
  Status remove_non_voting_member(const replication::ReplicaSet& replica_set,
                                  const std::string& name);

 private:
  // As query_members, but waits for members that are reading their logs.
  std::vector<node::MemberReport> query_started_members(const replication::ReplicaSet& members);
  explicit Administrator(const node::Settings& settings);

  // Repeats the request while the config primary is late.
  template <typename Request>
  Result<messages::ClusterDescription> call_lifecycle_method(
      rpc::Method<Request, messages::ClusterDescription> method, const Request& request);
  Result<messages::ListShardsReply> list_current_shards();
  // Returns the set's committed members after a `request` that waits for no member to catch up.
  Result<replication::ReplicaSet> change_non_voting_member(
      const replication::ReplicaSet& replica_set, replication::ChangeMembersRequest request);
  // Makes the config service tell the removed members of `committed` that they are retired.
  Status retire_removed_members(const replication::ReplicaSet& committed);
  // Tells the config service the members of `shard`. Never registers one that it does not list.
  Status update_registration(const replication::ReplicaSet& shard);
  // `list` is from the start of the command.
  Status send_registration(const replication::ReplicaSet& shard,
                           const messages::ListShardsReply& list,
                           messages::AddShardRequest request);
  // Fails if the election that force_members has begun cannot finish.
  Status print_forced_progress(const replication::ReplicaSet& members);
  Status wait_for_election(const replication::ReplicaSet& replica_set);
  // Fails unless `added` runs as a member of `replica_set`, or with an empty disk for it.
  Result<node::MemberReport> query_successor(const replication::ReplicaSet& replica_set,
                                             const replication::Member& added);

  node::Settings settings_;
  RealRuntime runtime_;
  security::Validity validity_;
  std::string monitoring_token_;
  bool can_serve_clients_ = true;
  rpc::Client client_;
  node::ClusterObserver observer_;
};

}  // namespace waybill::cluster
