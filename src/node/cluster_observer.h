#pragma once

#include <map>
#include <string>
#include <vector>

#include "messages/config.pb.h"
#include "messages/settings.pb.h"
#include "messages/spares.pb.h"
#include "node/member_report.h"
#include "replication/replica_set_client.h"

namespace waybill::node {

// How long a status request waits for a node before it reports the node as unreachable.
inline constexpr Duration status_timeout = 500ms;

// Reads the state of a whole cluster, starting from the addresses of its config service.
class ClusterObserver {
 public:
  ClusterObserver(Runtime& runtime, rpc::Client& client, replication::ReplicaSet config_set);

  Task<Result<messages::ListShardsReply>> list_shards();
  // Returns a BSON document whose `nodes` lists every member and spare, and whose
  // `problems` says what is wrong with them. If the config service does not answer, it has an
  // `error` and lists the shards that were last known.
  Task<std::string> describe_members();
  // Asks the config primary among `reports`. Returns an empty list if none answers.
  Task<messages::ListSparesReply> list_spares(const std::vector<MemberReport>& reports);
  // Likewise.
  Task<messages::ListSettingsReply> list_settings(const std::vector<MemberReport>& reports);
  // Returns the routers that have lately polled a config member, and whether each answers.
  Task<Result<std::map<std::string, bool>>> list_routers();
  // Returns them as `routers` in a BSON document.
  Task<Result<std::string>> describe_routers();

  // The config members, with the identifier of the config service that has last listed shards.
  replication::ReplicaSet get_config_set() const;
  replication::ReplicaSetClient& get_config_client() { return config_client_; }

 private:
  template <typename Request, typename Reply>
  Task<Reply> ask_config_primary(rpc::Method<Request, Reply> method,
                                 const std::vector<MemberReport>& reports);

  Runtime& runtime_;
  rpc::Client& client_;
  replication::ReplicaSetClient config_client_;
  messages::ListShardsReply known_shards_;
};

}  // namespace waybill::node
